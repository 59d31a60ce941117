use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::TryStreamExt;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::testing::{blank_ent, log_id};
use openraft::{EntryPayload, RaftLogReader, RaftSnapshotBuilder, StorageError};
use trackmesh_protocol::codec::encode_stored;

use super::disk::{FORMAT_VERSION, FORMAT_VERSION_KEY, RECORDS, write_record};
use super::log_database::load_log;
use super::{Disk, LogStore, StateMachine};
use crate::consensus::simulation::disk::SimulatedDisk;
use crate::consensus::simulation::value_list::ValueList;
use crate::consensus::simulation::{SharedRng, run_with_virtual_time};
use crate::consensus::types::{EncodedCommand, Entry, ReplicaId, TypeConfig, Vote};

struct DirectoryStoreBuilder;

impl StoreBuilder<TypeConfig, LogStore, StateMachine<ValueList>, tempfile::TempDir>
    for DirectoryStoreBuilder
{
    async fn build(
        &self,
    ) -> Result<(tempfile::TempDir, LogStore, StateMachine<ValueList>), StorageError<TypeConfig>>
    {
        let directory = tempfile::tempdir().unwrap();
        let disk = Disk::open_directory(directory.path()).unwrap();
        let (log_store, state_machine) = disk.load_stores("group", ReplicaId(0)).unwrap();
        Ok((directory, log_store, state_machine))
    }
}

#[test]
fn storage_passes_the_openraft_suite() {
    run_with_virtual_time(0, Suite::test_all(DirectoryStoreBuilder)).unwrap();
}

#[test]
fn replica_id_vote_and_log_survive_a_power_loss() {
    run_with_virtual_time(0, async {
        let (rng, disk, replica_id) = (SharedRng::new(0), SimulatedDisk::default(), ReplicaId(7));
        let create_log_id = |term, index| log_id::<TypeConfig>(term, replica_id, index);
        let (mut log, _) =
            disk.open_databases(&rng).load_stores::<ValueList>("group", replica_id).unwrap();
        log.save_vote(&Vote::new(2, replica_id)).await.unwrap();
        log.blocking_append((0..200).map(|index| blank_ent::<TypeConfig>(1, replica_id, index)))
            .await
            .unwrap();
        log.purge(create_log_id(1, 149)).await.unwrap();
        log.truncate_after(Some(create_log_id(1, 150))).await.unwrap();
        log.blocking_append([blank_ent::<TypeConfig>(2, replica_id, 151)]).await.unwrap();

        let disk = SimulatedDisk::from_image(disk.capture_image(&rng)).open_databases(&rng);
        let (mut log, _) = disk.load_stores::<ValueList>("group", ReplicaId(8)).unwrap();
        let entries = log.try_get_log_entries(..).await.unwrap();
        let log_ids: Vec<_> = entries.iter().map(|entry| entry.log_id).collect();
        assert_eq!(log_ids, [create_log_id(1, 150), create_log_id(2, 151)]);
        assert_eq!((log.replica_id, log.get_vote()), (replica_id, Some(Vote::new(2, replica_id))));
    });
}

#[test]
fn data_of_another_group_or_format_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let open_disk = || Disk::open_directory(directory.path()).unwrap();
    open_disk().store_initial_state("first", ReplicaId(1), &ValueList::default()).unwrap();
    assert_eq!(
        open_disk().replay_log::<ValueList>("second").unwrap_err().to_string(),
        "the data belongs to group_id=first, but the group file has group_id=second"
    );

    let disk = open_disk();
    let transaction = disk.log_database.begin_write().unwrap();
    write_record(
        &mut transaction.open_table(RECORDS).unwrap(),
        FORMAT_VERSION_KEY,
        &(FORMAT_VERSION + 1),
    )
    .unwrap();
    transaction.commit().unwrap();
    assert_eq!(
        disk.replay_log::<ValueList>("first").unwrap_err().to_string(),
        "the data has format_version=2, but this release reads only 1"
    );
}

#[test]
fn a_value_that_was_altered_after_a_clean_shutdown_is_refused() {
    const VALUE: u64 = 0x0123_4567_89ab_cdef;
    let directory = tempfile::tempdir().unwrap();
    let disk = Disk::open_directory(directory.path()).unwrap();
    disk.store_initial_state("group", ReplicaId(1), &ValueList(vec![VALUE])).unwrap();

    let path = directory.path().join("snapshot.redb");
    let mut bytes = std::fs::read(&path).unwrap();
    let offset = bytes.windows(8).position(|window| window == VALUE.to_be_bytes()).unwrap();
    bytes[offset] ^= 2;
    std::fs::write(&path, bytes).unwrap();

    let error = Disk::open_directory(directory.path()).err().expect("the checksum differs");
    let message = format!("{error:#}");
    assert!(message.contains("snapshot.redb") && message.contains("corrupt"), "{message}");
}

#[test]
fn a_log_that_starts_after_its_snapshot_is_not_replayed() {
    run_with_virtual_time(0, async {
        let (rng, disk, replica_id) = (SharedRng::new(0), SimulatedDisk::default(), ReplicaId(7));
        let create_entry = |index| blank_ent::<TypeConfig>(1, replica_id, index);
        let (mut log, mut state_machine) =
            disk.open_databases(&rng).load_stores::<ValueList>("group", replica_id).unwrap();
        state_machine.apply_entry(create_entry(0)).unwrap();
        state_machine.build_snapshot().await.unwrap();
        log.purge(log_id::<TypeConfig>(1, replica_id, 4)).await.unwrap();
        log.blocking_append([create_entry(5)]).await.unwrap();

        let disk = SimulatedDisk::from_image(disk.capture_image(&rng)).open_databases(&rng);
        let message = disk.replay_log::<ValueList>("group").unwrap_err().to_string();
        assert!(message.contains("entries from index=1 to index=4 are missing"), "{message}");
    });
}

#[tokio::test]
async fn a_snapshot_of_several_chunks_stays_readable_after_the_next_is_built() {
    let directory = tempfile::tempdir().unwrap();
    let open_disk = || Disk::open_directory(directory.path()).unwrap();
    let states = [200_000, 200_001].map(|length| ValueList((0..length).collect()));
    open_disk().store_initial_state("group", ReplicaId(1), &states[0]).unwrap();
    let (_, mut state_machine) =
        open_disk().load_stores::<ValueList>("group", ReplicaId(1)).unwrap();
    let first = state_machine.get_current_snapshot().await.unwrap().unwrap();

    let payload = EntryPayload::Normal(EncodedCommand::new(&200_000));
    state_machine
        .apply_entry(Entry { payload, ..blank_ent::<TypeConfig>(1, ReplicaId(1), 0) })
        .unwrap();
    state_machine.build_snapshot().await.unwrap();
    let second = state_machine.get_current_snapshot().await.unwrap().unwrap();
    for (stored, state) in [first, second].into_iter().zip(states) {
        let (actual, expected) = (stored.snapshot.await.unwrap(), encode_stored(&state));
        assert_eq!(actual.length, expected.len());
        assert!(actual.collect_bytes().await.unwrap() == expected, "meta={}", stored.meta);
    }
}

/// Occurs in a file only where a test has stored it.
const MARKED_VALUE: u64 = 0x0123_4567_89ab_cdef;

fn create_command_entry(index: u64, value: u64) -> Entry {
    let payload = EntryPayload::Normal(EncodedCommand::new(&value));
    Entry { payload, ..blank_ent::<TypeConfig>(1, ReplicaId(1), index) }
}

fn list_marked_offsets(contents: &[u8]) -> Vec<usize> {
    let windows = contents.windows(8).enumerate();
    windows.filter(|(_, bytes)| *bytes == MARKED_VALUE.to_be_bytes()).map(|row| row.0).collect()
}

fn corrupt_marked_value(path: &Path) {
    let mut contents = std::fs::read(path).unwrap();
    list_marked_offsets(&contents).into_iter().for_each(|offset| contents[offset] ^= 2);
    std::fs::write(path, contents).unwrap();
}

/// Every page is read from its file, as after an eviction from the cache.
fn open_without_cache(directory: &Path) -> (LogStore, StateMachine<ValueList>) {
    let executor = Disk::open_directory(directory).unwrap().executor;
    let [log_database, snapshot_database] = ["log.redb", "snapshot.redb"].map(|name| {
        redb::Database::builder().set_cache_size(0).create(directory.join(name)).unwrap()
    });
    Disk { log_database, snapshot_database, executor }.load_stores("group", ReplicaId(1)).unwrap()
}

#[tokio::test]
async fn a_snapshot_that_is_corrupted_after_the_start_is_not_sent() {
    let directory = tempfile::tempdir().unwrap();
    let (_, mut state_machine) = open_without_cache(directory.path());
    state_machine.apply_entry(create_command_entry(0, MARKED_VALUE)).unwrap();
    state_machine.build_snapshot().await.unwrap();
    corrupt_marked_value(&directory.path().join("snapshot.redb"));

    let stored = state_machine.get_current_snapshot().await.unwrap().unwrap();
    // The receiver installs a snapshot once it has the last chunk, so that chunk must fail.
    let error = stored.snapshot.await.unwrap().chunks.try_next().await.unwrap_err();
    assert!(error.to_string().contains("snapshot is corrupt"), "{error}");
}

#[tokio::test]
async fn a_corrupt_entry_is_refused_after_its_page_was_rewritten() {
    let [directory, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let path = directory.path().join("log.redb");
    let (mut log, _) = open_without_cache(directory.path());
    log.blocking_append([create_command_entry(0, MARKED_VALUE)]).await.unwrap();
    corrupt_marked_value(&path);
    log.blocking_append([create_command_entry(1, 1)]).await.unwrap();

    std::fs::copy(path, copy.path().join("log.redb")).unwrap();
    let disk = Disk::open_directory(copy.path()).unwrap();
    let error = disk.load_stores::<ValueList>("group", ReplicaId(1)).err().expect("corrupt entry");
    assert!(format!("{error:#}").contains("index=0: the value is corrupt"), "{error:#}");
}

#[tokio::test]
async fn a_flipped_bit_after_a_crash_never_drops_the_last_commit() {
    let [directory, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let disk = Disk::open_directory(directory.path()).unwrap();
    let (mut log, _) = disk.load_stores::<ValueList>("group", ReplicaId(1)).unwrap();
    for (index, value) in (0..).zip((0..29).chain([MARKED_VALUE])) {
        log.blocking_append([create_command_entry(index, value)]).await.unwrap();
    }
    let image = std::fs::read(directory.path().join("log.redb")).unwrap();

    // redb's header has its flags at offset 9, and two commit slots of 128 bytes from offset 64.
    let offsets = (72..320).step_by(32).chain(list_marked_offsets(&image));
    for (offset, mask) in offsets.map(|offset| (offset, 1)).chain([(9, 1), (9, 2), (9, 4)]) {
        let mut contents = image.clone();
        contents[offset] ^= mask;
        std::fs::write(copy.path().join("log.redb"), contents).unwrap();
        if let Ok(disk) = Disk::open_directory(copy.path()) {
            let (_, log) = load_log(&disk.log_database, "group", ReplicaId(1)).unwrap();
            assert_eq!(log.entries.len(), 30, "offset={offset} mask={mask}");
        }
    }
}

#[test]
fn an_interrupted_first_start_can_be_repeated() {
    /// Fails as redb does on a full disk: after it has sized the file, and before its header.
    struct FullDisk;
    impl crate::platform::Platform for FullDisk {
        fn read_unix_time_us(&self) -> i64 {
            0
        }

        fn open_database(&self, _: &redb::Builder, path: &Path) -> anyhow::Result<redb::Database> {
            std::fs::write(path, [0; 4096])?;
            anyhow::bail!("the disk is full")
        }
    }
    let directory = tempfile::tempdir().unwrap();
    assert!(Disk::open_on_platform(directory.path(), &FullDisk).is_err());
    Disk::open_directory(directory.path()).unwrap();
}

#[test]
fn a_move_whose_last_rename_fails_leaves_no_file_that_blocks_its_repetition() {
    let [source, target] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    std::fs::write(source.path().join("log.redb"), "log").unwrap();
    super::Disk::move_files(source.path(), target.path()).unwrap_err();
    assert!(!super::Disk::exists_in(target.path()));
}

#[test]
fn a_command_that_would_panic_is_refused_and_no_trial_changes_the_state() {
    #[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
    struct QuotientSum(u64);
    impl crate::consensus::ReplicatedState for QuotientSum {
        type Command = u64;
        type Response = ();
        type Update = ();

        fn apply_command(&mut self, divisor: u64) -> ((), Vec<()>) {
            self.0 += 12 / divisor;
            ((), Vec::new())
        }
    }
    run_with_virtual_time(0, async {
        let disk = SimulatedDisk::default().open_databases(&SharedRng::new(0));
        let (_, machine) = disk.load_stores::<QuotientSum>("group", ReplicaId(1)).unwrap();
        let error = machine.prepare_command(EncodedCommand::new(&0_u64)).await.unwrap_err();
        let expected = "the command of 1 bytes would stop the replicas: attempt to divide by zero";
        assert_eq!(error.to_string(), expected);
        machine.prepare_command(EncodedCommand::new(&4_u64)).await.unwrap();
        assert_eq!(machine.read_state(|sum| sum.0), 0);
    });
}

#[test]
fn the_result_of_a_trial_is_used_only_for_the_same_command_and_state() {
    static APPLICATION_COUNT: AtomicUsize = AtomicUsize::new(0);
    #[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
    struct Digits(u64);
    impl crate::consensus::ReplicatedState for Digits {
        type Command = u64;
        type Response = u64;
        type Update = ();

        fn apply_command(&mut self, digit: u64) -> (u64, Vec<()>) {
            APPLICATION_COUNT.fetch_add(1, Ordering::Relaxed);
            self.0 = self.0 * 10 + digit;
            (self.0, Vec::new())
        }
    }
    run_with_virtual_time(0, async {
        let disk = SimulatedDisk::default().open_databases(&SharedRng::new(0));
        let (_, machine) = disk.load_stores::<Digits>("group", ReplicaId(1)).unwrap();
        let (mut index, mut expected) = (0, 0);
        // The commands that are tried, those that are then committed, and the applications.
        let cases: [(&[u64], &[u64], usize); 4] =
            [(&[1], &[1], 1), (&[2], &[3, 2], 3), (&[4, 4], &[4, 4], 3), (&[5, 6], &[5, 6], 4)];
        for (tried, committed, expected_count) in cases {
            for digit in tried {
                machine.prepare_command(EncodedCommand::new(digit)).await.unwrap();
            }
            for digit in committed {
                (index, expected) = (index + 1, expected * 10 + digit);
                let log_id = log_id::<TypeConfig>(1, ReplicaId(1), index);
                let payload = EntryPayload::Normal(EncodedCommand::new(digit));
                let response = machine.apply_entry(Entry { log_id, payload }).unwrap();
                assert_eq!(response, encode_stored(&expected));
                assert_eq!(machine.read_state(|digits| digits.0), expected);
            }
            assert_eq!(APPLICATION_COUNT.swap(0, Ordering::Relaxed), expected_count, "{tried:?}");
        }
    });
}
