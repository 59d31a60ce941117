//! Replicas on real sockets and files, driven through the operator client.

mod value_list;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::try_join_all;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Notify, mpsc, oneshot};
use trackmesh_director::backup::{
    Backup, read_backup_file, read_data_directory, write_backup_file,
};
use trackmesh_director::consensus::{Consensus, ReplicaMessage, ReplicatedState};
use trackmesh_director::group::{GroupFile, NewGroup};
use trackmesh_director::operator::OperatorClient;
use trackmesh_director::platform::SystemPlatform;
use trackmesh_director::server::{ReplicaServer, ServerConfig};
use value_list::ValueList;

/// A replica with its own runtime, so that dropping it releases its files and sockets.
struct Replica<S: ReplicatedState = ValueList> {
    consensus: Consensus<S>,
    messages: mpsc::Receiver<ReplicaMessage>,
    application_runtime: tokio::runtime::Handle,
    thread: ServerThread,
}

struct ServerThread(Option<(oneshot::Sender<()>, std::thread::JoinHandle<anyhow::Result<()>>)>);

impl Drop for ServerThread {
    fn drop(&mut self) {
        if let Some((shutdown, thread)) = self.0.take() {
            drop(shutdown);
            thread.join().unwrap().unwrap();
        }
    }
}

struct Group {
    directory: tempfile::TempDir,
    /// Bound but not listening, which keeps other tests off these ports across restarts.
    reserved_ports: Vec<TcpSocket>,
}

impl Group {
    /// Reserves the addresses of 3 replicas and of one replacement.
    fn reserve_addresses() -> Self {
        let reserve_port = |_| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
            socket
        };
        Self {
            directory: tempfile::tempdir().unwrap(),
            reserved_ports: (0..4).map(reserve_port).collect(),
        }
    }

    fn create_files(initial_state: &ValueList) -> Self {
        let group = Self::reserve_addresses();
        group.describe_files().create_files(initial_state).unwrap();
        group
    }

    fn describe_files(&self) -> NewGroup {
        NewGroup {
            group_file: self.directory.path().join("group.toml"),
            token_file: self.directory.path().join("token"),
            data_directory: self.get_data_directory(0),
            replicas: (0..3).map(|index| self.get_address(index).to_string()).collect(),
        }
    }

    fn get_address(&self, index: usize) -> SocketAddr {
        self.reserved_ports[index].local_addr().unwrap()
    }

    fn get_data_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("replica-{index}"))
    }

    fn create_config(&self, index: usize) -> ServerConfig {
        ServerConfig {
            group: GroupFile::read_file(&self.describe_files().group_file).unwrap(),
            data_directory: self.get_data_directory(index),
            listen_address: self.get_address(index),
            advertised_address: None,
            platform: &SystemPlatform,
        }
    }

    fn create_client(&self) -> OperatorClient {
        OperatorClient::new(&self.create_config(0).group).unwrap()
    }

    fn start_replica(&self, index: usize) -> Replica {
        Self::start_with_config(&self.create_config(index))
    }

    fn start_with_config<S: ReplicatedState>(config: &ServerConfig) -> Replica<S> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (server, messages) = {
            let _guard = runtime.enter();
            ReplicaServer::open(config).unwrap()
        };
        let consensus = server.consensus.clone();
        let (shutdown, signal) = oneshot::channel();
        let serve = server.serve(axum::Router::new(), async { signal.await.unwrap_or(()) });
        let application_runtime = runtime.handle().clone();
        let thread = std::thread::spawn(move || runtime.block_on(serve));
        Replica {
            consensus,
            messages,
            application_runtime,
            thread: ServerThread(Some((shutdown, thread))),
        }
    }

    /// Starts the first replica of a restored group at the addresses with `indexes`.
    fn start_restored_group(&self, name: &str, indexes: &[usize]) -> Replica {
        let files = NewGroup {
            group_file: self.directory.path().join(format!("{name}.toml")),
            data_directory: self.directory.path().join(name),
            replicas: indexes.iter().map(|index| self.get_address(*index).to_string()).collect(),
            ..self.describe_files()
        };
        let backup = Backup::new(&self.create_config(0).group, ValueList(vec![1]));
        files.restore_backup(backup).unwrap();
        Group::start_with_config::<ValueList>(&ServerConfig {
            group: GroupFile::read_file(&files.group_file).unwrap(),
            data_directory: files.data_directory,
            ..self.create_config(indexes[0])
        })
    }

    async fn start_replicas(&self) -> Vec<Replica> {
        let replicas: Vec<_> = (0..3).map(|index| self.start_replica(index)).collect();
        for replica in &replicas {
            replica.read_values().await;
        }
        replicas
    }
}

/// Repeats `operation`, which an election on a loaded machine can interrupt.
async fn retry_until_ok<T, E: std::fmt::Debug>(operation: impl AsyncFn() -> Result<T, E>) -> T {
    let start_time = std::time::Instant::now();
    loop {
        match operation().await {
            Ok(value) => return value,
            Err(error) => assert!(start_time.elapsed() < Duration::from_secs(60), "{error:?}"),
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

impl Replica {
    async fn write_value(&self, value: u64) {
        retry_until_ok(async || self.consensus.propose(&value).await).await;
    }

    /// Waits until the replica is ready. Omits the repetitions that retried writes can cause.
    async fn read_values(&self) -> Vec<u64> {
        retry_until_ok(async || {
            self.consensus.get_leadership().is_ready.then_some(()).ok_or("not ready")
        })
        .await;
        let mut values =
            retry_until_ok(async || self.consensus.read_linearizable(|list| list.0.clone()).await)
                .await;
        values.dedup();
        values
    }

    fn has_exited(&self) -> bool {
        self.thread.0.as_ref().unwrap().1.is_finished()
    }

    /// Stops the replica unless it has exited.
    fn take_result(mut self) -> anyhow::Result<()> {
        let (shutdown, thread) = self.thread.0.take().unwrap();
        drop(shutdown);
        thread.join().unwrap()
    }

    fn list_member_addresses(&self) -> Vec<SocketAddr> {
        self.consensus
            .get_status()
            .members
            .iter()
            .map(|member| member.address.parse().unwrap())
            .collect()
    }
}

fn assert_error_contains<T>(result: anyhow::Result<T>, expected: &str) {
    let message = format!("{:#}", result.err().expect(expected));
    assert!(message.contains(expected), "message={message:?}, expected={expected:?}");
}

#[tokio::test]
async fn writes_through_every_replica_survive_a_restart_with_one_empty_disk() {
    let group = Group::create_files(&ValueList::default());
    let replicas = group.start_replicas().await;
    for (value, replica) in (1..).zip(&replicas) {
        replica.write_value(value).await;
    }
    let old_id = replicas[0].consensus.replica_id();
    drop(replicas);
    std::fs::remove_dir_all(group.get_data_directory(0)).unwrap();

    for replica in &group.start_replicas().await {
        assert_eq!(replica.read_values().await, [1, 2, 3]);
        let members = replica.consensus.get_status().members;
        assert_eq!(members.len(), 3);
        assert!(members.iter().all(|member| member.is_voter && member.replica_id != old_id));
    }
}

#[tokio::test]
async fn empty_replicas_receive_a_snapshot_of_several_chunks() {
    let values: Vec<u64> = (0..300_000).collect();
    let group = Group::create_files(&ValueList(values.clone()));
    for replica in &group.start_replicas().await {
        assert!(replica.read_values().await == values);
    }
}

#[tokio::test]
async fn writes_commit_while_every_application_thread_is_blocked() {
    let group = Group::create_files(&ValueList::default());
    let replicas = group.start_replicas().await;
    let write_through_all =
        || try_join_all(replicas.iter().map(|replica| replica.consensus.propose(&1)));
    retry_until_ok(async || {
        // The application threads accept the connections that these writes open.
        write_through_all().await?;
        let mut _unblock_senders = Vec::new();
        for replica in &replicas {
            let ((blocked_sender, blocked), (sender, receiver)) =
                (oneshot::channel(), std::sync::mpsc::channel::<()>());
            replica.application_runtime.spawn(async move {
                blocked_sender.send(()).unwrap();
                receiver.recv().ok();
            });
            blocked.await.unwrap();
            _unblock_senders.push(sender);
        }
        write_through_all().await
    })
    .await;
}

#[tokio::test]
async fn messages_arrive_in_order_and_the_leader_answers_calls() {
    let group = Group::create_files(&ValueList::default());
    let mut replicas = group.start_replicas().await;
    let sender = replicas[0].consensus.clone();
    for byte in 0..=u8::MAX {
        sender.send_message(replicas[1].consensus.replica_id(), vec![byte]);
    }
    for byte in 0..=u8::MAX {
        let message = replicas[1].messages.recv().await.unwrap();
        assert_eq!((message.sender, message.body), (sender.replica_id(), vec![byte]));
    }
    let echo_calls = futures_util::future::join_all(replicas.iter_mut().map(async |replica| {
        while let Some(message) = replica.messages.recv().await {
            message.reply.unwrap().send(message.body.repeat(2)).ok();
        }
    }));
    tokio::select! {
        reply = retry_until_ok(async || sender.call_leader(vec![7]).await) => assert_eq!(reply, [7, 7]),
        _ = echo_calls => panic!("the message queues closed"),
    }
}

#[tokio::test]
async fn operator_replaces_and_removes_replicas() {
    let group = Group::create_files(&ValueList(vec![1]));
    let mut replicas = group.start_replicas().await;
    let client = group.create_client();
    let get_address = |index| group.get_address(index).to_string();
    assert_error_contains(client.add_replica(get_address(3), None).await, "cannot connect");
    assert_error_contains(client.remove_replica(get_address(3)).await, "is not a member");
    replicas.pop();
    assert_error_contains(client.remove_replica(get_address(0)).await, "not a majority");

    let replacement = group.start_replica(3);
    retry_until_ok(async || client.add_replica(get_address(3), Some(get_address(2))).await).await;
    assert_eq!(replacement.read_values().await, [1]);
    assert!(!replacement.list_member_addresses().contains(&group.get_address(2)));

    retry_until_ok(async || client.remove_replica(get_address(1)).await).await;
    replicas.pop();
    replacement.write_value(2).await;
    for result in [
        client.remove_replica(get_address(0)).await,
        client.add_replica(get_address(3), Some(get_address(0))).await.map(drop),
    ] {
        assert_error_contains(result, "would leave voter_count=1");
    }
    assert_eq!(replacement.list_member_addresses().len(), 2);
    assert!(!replacement.list_member_addresses().contains(&group.get_address(1)));
}

#[tokio::test]
async fn online_and_offline_backups_restore_the_state() {
    let group = Group::create_files(&ValueList(vec![1]));
    let replicas = group.start_replicas().await;
    replicas[1].write_value(2).await;
    let client = group.create_client();
    let state: ValueList = retry_until_ok(async || client.fetch_state().await).await;
    drop(replicas);
    let mut config = group.create_config(1);
    config.group.console_origins = vec!["https://crew.example".to_owned()];
    assert_eq!(
        read_data_directory::<ValueList>(&config.group, &config.data_directory).unwrap(),
        state
    );

    let backup_file = group.directory.path().join("backup");
    write_backup_file(&backup_file, &Backup::new(&config.group, state)).unwrap();
    let restored = Group::reserve_addresses();
    restored
        .describe_files()
        .restore_backup::<ValueList>(read_backup_file(&backup_file).unwrap())
        .unwrap();
    let restored_group = restored.create_config(0).group;
    assert_eq!(restored_group.tls.compute_pin().unwrap(), config.group.tls.compute_pin().unwrap());
    assert_eq!(restored_group.console_origins, config.group.console_origins);
    assert_ne!(restored_group.group_key, config.group.group_key);
    assert_eq!(restored.start_replicas().await[2].read_values().await, [1, 2]);

    let contents = std::fs::read(&backup_file).unwrap();
    std::fs::write(&backup_file, &contents[..contents.len() - 1]).unwrap();
    assert_error_contains(read_backup_file::<ValueList>(&backup_file), "truncated or corrupt");
}

#[tokio::test]
async fn wrong_key_used_port_locked_directory_and_second_init_are_refused() {
    let group = Group::create_files(&ValueList::default());
    let _replica = group.start_replica(0);
    let mut config = group.create_config(0);
    assert_error_contains(
        ReplicaServer::<ValueList>::open(&config),
        &format!("cannot listen on TCP address {}", group.get_address(0)),
    );
    config.listen_address = group.get_address(3);
    assert_error_contains(
        ReplicaServer::<ValueList>::open(&config),
        "cannot open log.redb in data_directory",
    );

    config.group.group_key = trackmesh_support::generate_secret();
    let client = OperatorClient::new(&config.group).unwrap();
    assert_error_contains(
        client.trust_disk(&group.get_address(0).to_string()).await,
        "different group key",
    );

    let mut files = group.describe_files();
    assert_error_contains(files.create_files(&ValueList::default()), "initialized only once");
    files.group_file.set_extension("new");
    assert_error_contains(files.create_files(&ValueList::default()), "already holds the data");
    for (replicas, expected) in [
        (["a:1", "b"], "\"b\" must have the form HOST:PORT"),
        (["a:1", "0.0.0.0:1"], "\"0.0.0.0:1\" must be one that the other replicas can connect to"),
        (["a:1", " A:1"], "\" A:1\" is listed twice"),
    ] {
        files.replicas = replicas.map(String::from).into();
        assert_error_contains(files.create_files(&ValueList::default()), expected);
    }
    assert!(!files.group_file.exists());
}

#[tokio::test]
async fn a_directory_that_lost_a_file_gives_no_backup() {
    let group = Group::create_files(&ValueList(vec![1]));
    group.start_replicas().await[1].write_value(2).await;
    let config = group.create_config(1);
    let read_state = || read_data_directory::<ValueList>(&config.group, &config.data_directory);
    for name in ["snapshot.redb", "log.redb"] {
        let path = config.data_directory.join(name);
        let contents = std::fs::read(&path).unwrap();
        std::fs::write(&path, []).unwrap();
        assert_error_contains(read_state(), "holds no replicated state");
        std::fs::remove_file(&path).unwrap();
        assert_error_contains(read_state(), "holds no replicated state");
        if name == "log.redb" {
            // A start creates the file, which must not make the directory appear complete.
            assert_error_contains(ReplicaServer::<ValueList>::open(&config), "log.redb was lost");
            assert_error_contains(read_state(), "log.redb was lost");
        }
        std::fs::write(&path, contents).unwrap();
    }
    assert_eq!(read_state().unwrap().0.last(), Some(&2));
}

#[test]
fn a_failed_creation_of_a_group_can_be_repeated() {
    /// Fails while it is stored, as on a full disk.
    #[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
    enum UnwritableState {
        #[default]
        #[serde(skip_serializing)]
        Value,
    }
    impl ReplicatedState for UnwritableState {
        type Command = ();
        type Response = ();
        type Update = ();

        fn apply_command(&mut self, (): ()) -> ((), Vec<()>) {
            ((), Vec::new())
        }
    }
    let group = Group::reserve_addresses();
    group.describe_files().create_files(&UnwritableState::Value).unwrap_err();
    group.describe_files().create_files(&ValueList(vec![1])).unwrap();
}

#[test]
fn the_parent_directory_of_the_group_file_is_created() {
    let group = Group::reserve_addresses();
    let group_file = group.directory.path().join("new/group.toml");
    let files = NewGroup { group_file, ..group.describe_files() };
    files.create_files(&ValueList::default()).unwrap();
    GroupFile::read_file(&files.group_file).unwrap();
}

#[tokio::test]
async fn a_few_entries_that_are_slow_to_apply_cause_a_snapshot() {
    static SNAPSHOT_COUNT: AtomicUsize = AtomicUsize::new(0);
    #[derive(Clone, Default, serde::Deserialize)]
    struct SlowCounter(u64);
    impl serde::Serialize for SlowCounter {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            SNAPSHOT_COUNT.fetch_add(usize::from(self.0 > 0), Ordering::Relaxed);
            self.0.serialize(serializer)
        }
    }
    impl ReplicatedState for SlowCounter {
        type Command = ();
        type Response = ();
        type Update = ();

        fn apply_command(&mut self, (): ()) -> ((), Vec<()>) {
            std::thread::sleep(Duration::from_millis(50));
            self.0 += 1;
            ((), Vec::new())
        }
    }
    let group = Group::reserve_addresses();
    let replicas = vec![group.get_address(0).to_string()];
    NewGroup { replicas, ..group.describe_files() }.create_files(&SlowCounter(0)).unwrap();
    let replica = Group::start_with_config::<SlowCounter>(&group.create_config(0));
    while SNAPSHOT_COUNT.load(Ordering::Relaxed) == 0 {
        retry_until_ok(async || replica.consensus.propose(&()).await).await;
        let entry_count = replica.consensus.read_local(|counter| counter.0);
        assert!(entry_count < 100, "replaying the log would take 5 s");
    }
    drop(replica);
    let (server, _) = ReplicaServer::<SlowCounter>::open(&group.create_config(0)).unwrap();
    assert!(server.consensus.read_local(|counter| counter.0) > 0);
}

/// Each notification of `stall` stops the open connections for good, as TCP's backoff does for long.
async fn run_proxy(listener: TcpListener, target: SocketAddr, stall: Arc<Notify>) {
    while let Ok((mut client, _)) = listener.accept().await {
        let Ok(mut server) = TcpStream::connect(target).await else { continue };
        let stall = stall.clone();
        tokio::spawn(async move {
            tokio::select! {
                _ = tokio::io::copy_bidirectional(&mut client, &mut server) => {}
                () = stall.notified() => std::future::pending().await,
            }
        });
    }
}

#[tokio::test]
async fn a_stalled_connection_that_carries_only_messages_is_replaced() {
    let (group, stall) = (Group::reserve_addresses(), Arc::new(Notify::new()));
    let addresses = [0, 1, 3].map(|index| group.get_address(index).to_string());
    let files = NewGroup { replicas: addresses.to_vec(), ..group.describe_files() };
    files.create_files(&ValueList::default()).unwrap();
    let listener = TcpListener::bind(group.get_address(3)).await.unwrap();
    tokio::spawn(run_proxy(listener, group.get_address(2), stall.clone()));
    let config =
        ServerConfig { advertised_address: Some(addresses[2].clone()), ..group.create_config(2) };
    let senders = [0, 1].map(|index| group.start_replica(index));
    let mut receiver: Replica = Group::start_with_config(&config);
    receiver.read_values().await;
    for round in 0..2 {
        let deliver_message = async {
            while !receiver.messages.try_recv().is_ok_and(|message| message.body == [round]) {
                if receiver.messages.is_empty() {
                    senders[0].consensus.send_message(receiver.consensus.replica_id(), vec![round]);
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            }
        };
        tokio::time::timeout(Duration::from_secs(30), deliver_message).await.unwrap();
        stall.notify_waiters();
    }
}

#[tokio::test]
async fn an_idle_connection_that_has_stalled_is_closed() {
    let group = Group::create_files(&ValueList::default());
    let (_replica, client) = (group.start_replica(0), group.create_client());
    let proxy_address = group.get_address(3).to_string();
    let listener = TcpListener::bind(&proxy_address).await.unwrap();
    let stall = Notify::new();
    let send_request = async {
        // The replica refuses, which leaves the connection open.
        client.trust_disk(&proxy_address).await.ok();
        stall.notify_one();
    };
    let wait_until_closed = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        let mut server =
            retry_until_ok(async || TcpStream::connect(group.get_address(0)).await).await;
        tokio::select! {
            _ = tokio::io::copy_bidirectional(&mut stream, &mut server) => {}
            () = stall.notified() => {}
        }
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.ok();
    };
    let closure = tokio::time::timeout(Duration::from_secs(30), wait_until_closed);
    tokio::join!(send_request, closure).1.expect("the client closes the connection");
}

#[test]
fn a_creation_that_is_killed_before_or_between_its_renames_can_be_repeated() {
    for staged_names in [&["log.redb", "snapshot.redb"][..], &["snapshot.redb"]] {
        let group = Group::reserve_addresses();
        let files = group.describe_files();
        files.create_files(&ValueList(vec![1])).unwrap();
        let read_group_id = || GroupFile::read_file(&files.group_file).unwrap().group_id;
        let killed_id = read_group_id();
        let staging_directory = files.data_directory.join("incomplete").join(&killed_id);
        std::fs::create_dir_all(&staging_directory).unwrap();
        // A kill after the renames leaves a complete group.
        assert_error_contains(files.create_files(&ValueList(vec![2])), "initialized only once");
        for name in staged_names {
            std::fs::rename(files.data_directory.join(name), staging_directory.join(name)).unwrap();
        }
        files.create_files(&ValueList(vec![2])).expect("the repetition is refused");
        assert_ne!(read_group_id(), killed_id);
    }
}

#[cfg(unix)]
#[test]
fn only_the_owner_can_read_the_databases() {
    use std::os::unix::fs::PermissionsExt;

    let group = Group::create_files(&ValueList::default());
    let paths = ["log.redb", "snapshot.redb"].map(|name| group.get_data_directory(0).join(name));
    let read_modes =
        || paths.each_ref().map(|path| path.metadata().unwrap().permissions().mode() & 0o777);
    assert_eq!(read_modes(), [0o600; 2]);
    for path in &paths {
        std::fs::set_permissions(path, PermissionsExt::from_mode(0o644)).unwrap();
    }
    drop(group.start_replica(0));
    assert_eq!(read_modes(), [0o600; 2]);
}

#[tokio::test]
async fn a_group_stops_once_its_restore_has_formed_at_the_address_of_a_voter() {
    let group = Group::create_files(&ValueList(vec![1]));
    let mut replicas = group.start_replicas().await;
    drop(replicas.remove(0));
    // Neither a drill at another address nor a group that cannot form stops the old one.
    let harmless = [
        group.start_restored_group("drill", &[3]),
        group.start_restored_group("unformed", &[0, 1, 2]),
    ];
    harmless[0].read_values().await;
    replicas[0].write_value(2).await;
    drop(harmless);

    let _successor = group.start_restored_group("successor", &[0]);
    // The last replica has no majority.
    let index =
        retry_until_ok(async || replicas.iter().position(Replica::has_exited).ok_or("all run"))
            .await;
    assert_error_contains(
        replicas.remove(index).take_result(),
        "a restore has replaced this group",
    );
    replicas.into_iter().for_each(|replica| drop(replica.take_result()));
}

#[tokio::test]
async fn an_image_of_a_group_of_one_stops_when_its_restored_group_connects_to_it() {
    let group = Group::reserve_addresses();
    let old_files = NewGroup {
        group_file: group.directory.path().join("old.toml"),
        data_directory: group.directory.path().join("old"),
        replicas: vec![group.get_address(0).to_string()],
        ..group.describe_files()
    };
    old_files.create_files(&ValueList(vec![1])).unwrap();
    let old_group = GroupFile::read_file(&old_files.group_file).unwrap();
    group.describe_files().restore_backup(Backup::new(&old_group, ValueList(vec![1]))).unwrap();
    let data_directory = old_files.data_directory;
    let old_config = ServerConfig { group: old_group, data_directory, ..group.create_config(0) };

    // A group that cannot form does not stop the old one.
    let old = Group::start_with_config::<ValueList>(&old_config);
    let unformed = group.start_replica(1);
    old.write_value(2).await;
    assert!(!old.has_exited());
    drop((old, unformed));

    let mut replicas = group.start_replicas().await;
    drop(replicas.remove(0));
    let image = Group::start_with_config::<ValueList>(&old_config);
    retry_until_ok(async || image.has_exited().then_some(()).ok_or("the image runs")).await;
    assert_error_contains(image.take_result(), "a restore has replaced this group of one");
    assert_eq!(replicas[0].read_values().await, [1]);
}

#[tokio::test]
async fn a_drill_on_a_retired_machine_does_not_stop_a_replica_that_missed_its_retirement() {
    let group = Group::create_files(&ValueList(vec![1]));
    let mut replicas = group.start_replicas().await;
    let _replacement = group.start_replica(3);
    drop(replicas.remove(1));
    let (client, get_address) =
        (group.create_client(), |index| group.get_address(index).to_string());
    retry_until_ok(async || client.add_replica(get_address(3), Some(get_address(2))).await).await;
    drop(replicas.pop());
    let drill = group.start_restored_group("drill", &[2]);
    drill.read_values().await;
    // Without a majority, the replica keeps its old membership for a while.
    replicas.clear();
    let lagging = group.start_replica(1);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(!lagging.has_exited());
    let _first = group.start_replica(0);
    assert_eq!(lagging.read_values().await, [1]);
}

#[tokio::test]
async fn an_ended_drill_stops_no_replica_when_its_machine_becomes_a_voter() {
    let group = Group::create_files(&ValueList(vec![1]));
    let mut replicas = group.start_replicas().await;
    let drill = group.start_restored_group("drill", &[3]);
    drill.read_values().await;
    // A starting replica connects to each address in its group file.
    let mut config = group.create_config(1);
    config.group.replicas.push(group.get_address(3).to_string());
    drop(replicas.remove(1));
    let informed = Group::start_with_config::<ValueList>(&config);
    informed.read_values().await;
    drop(drill);
    let added = group.start_replica(3);
    let (client, address) = (group.create_client(), group.get_address(3).to_string());
    retry_until_ok(async || client.add_replica(address.clone(), None).await).await;
    added.write_value(2).await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert_eq!(informed.read_values().await, [1, 2]);
    assert!(!informed.has_exited());
}

/// It can fail only where BBR is the system's default.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn neither_end_of_a_replica_connection_uses_bbr() {
    let group = Group::create_files(&ValueList::default());
    let _replicas = group.start_replicas().await;
    let port = group.get_address(0).port();
    // A connection that is still in its handshake has the default.
    retry_until_ok(async || {
        let filter = format!("sport = :{port} or dport = :{port}");
        let mut command = std::process::Command::new("ss");
        let output = command.args(["-Htni", "state", "established", &filter]).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        if text.contains("rtt:") && !text.contains("bbr") { Ok(()) } else { Err(text) }
    })
    .await;
}
