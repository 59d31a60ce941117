//! A group of simulated machines, each with a disk and at most one replica process.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use openraft::type_config::TypeConfigExt;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tracing::Instrument;

use super::SharedRng;
use super::disk::{DiskImage, SimulatedDisk, corrupt_image};
use super::history::{SharedHistory, Violation, monitor_replica, run_client};
use super::network::{Network, Process, SimulatedTransport};
use super::schedule::repeat_until_accepted;
use super::value_list::ValueList;
use crate::consensus::continuity::ClockState;
use crate::consensus::floor::FloorMutation;
use crate::consensus::rpc::LeaderRequest;
use crate::consensus::types::TypeConfig;
use crate::consensus::{Consensus, ReplicaConfig, ReplicaId};

pub const GROUP_ID: &str = "simulation";
/// Small, so that most schedules build, send and install snapshots.
const SNAPSHOT_INTERVAL_ENTRIES: u64 = 40;
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Machine {
    pub address: String,
    pub disk: SimulatedDisk,
    /// The disk was emptied or rolled back, and the replica has not been ready since.
    has_lost_data: bool,
    /// The addresses in an outdated group file; `None` if the file lists the current machines.
    pub seed_addresses: Option<Vec<String>>,
    /// Makes the next start a return to a snapshot that includes memory.
    pub resumed_clock: Option<ClockState>,
}

pub struct Cluster {
    pub machines: Vec<Machine>,
    pub network: Network,
    pub history: SharedHistory,
    pub rng: SharedRng,
    /// Applies to replicas started from now on.
    pub floor_mutation: Option<FloorMutation>,
    pub stop_clients: CancellationToken,
}

impl Cluster {
    /// Initializes a group and waits until all its replicas are ready.
    pub async fn start_group(replica_count: usize, seed: u64) -> Self {
        let rng = SharedRng::new(seed);
        let create_machine =
            |index| Machine { address: format!("replica-{index}"), ..Machine::default() };
        let mut cluster = Self {
            machines: (0..replica_count).map(create_machine).collect(),
            network: Network { state: Arc::default(), rng: rng.clone() },
            history: SharedHistory::default(),
            rng,
            floor_mutation: None,
            stop_clients: CancellationToken::new(),
        };
        cluster.machines[0].disk = SimulatedDisk::from_image(cluster.create_initial_image());
        cluster.recover_group().await.expect("a new group forms");
        cluster
    }

    /// Returns the disk of the first replica as `director init` leaves it.
    pub fn create_initial_image(&self) -> DiskImage {
        let disk = SimulatedDisk::default();
        let databases = disk.open_databases(&self.rng);
        databases.store_initial_state(GROUP_ID, ReplicaId(1 << 29), &ValueList::default()).unwrap();
        disk.capture_image(&self.rng)
    }

    pub fn list_addresses(&self) -> Vec<String> {
        self.machines.iter().map(|machine| machine.address.clone()).collect()
    }

    pub fn create_operator_transport(&self) -> SimulatedTransport {
        SimulatedTransport {
            network: self.network.clone(),
            source: "operator".to_owned(),
            exit: CancellationToken::new(),
            refusals: Default::default(),
        }
    }

    /// Adds empty machines as voters until the group has `replica_count`. A group of one grows as
    /// it did before release 0.3.0.
    pub async fn grow_group(&mut self, replica_count: usize) {
        for index in self.machines.len()..replica_count {
            let address = format!("replica-{index}");
            self.machines.push(Machine { address: address.clone(), ..Machine::default() });
            self.start_replica(index);
            if let (1, Some([leader, added])) =
                (index, self.find_replica(0).zip(self.find_replica(1)).map(<[_; 2]>::from))
            {
                let id = added.replica_id();
                while leader.promote_replica(id, &address, BTreeSet::new()).await.is_err() {
                    sleep(Duration::from_millis(100)).await;
                }
            }
            let request = LeaderRequest::AddReplica { address, replaced_address: None };
            repeat_until_accepted(self.create_operator_transport(), request).await;
        }
    }

    /// Crashes the replica and flips a bit on its disk. If the replica would then refuse to start,
    /// its operator empties the disk. A flip that it accepts does not count as lost data.
    pub fn corrupt_disk(&mut self, index: usize) {
        let mut image = self.machines[index].disk.capture_image(&self.rng);
        corrupt_image(&mut image, &self.rng);
        let disk = SimulatedDisk::from_image(image.clone()).try_open_databases(&self.rng);
        if disk.and_then(|disk| disk.load_stores::<ValueList>(GROUP_ID, ReplicaId(0))).is_ok() {
            self.crash_replica(index);
            self.machines[index].disk = SimulatedDisk::from_image(image);
        } else {
            self.replace_disk(index, DiskImage::default());
        }
    }

    pub fn find_replica(&self, index: usize) -> Option<Consensus<ValueList>> {
        Some(self.network.find_running_process(&self.machines[index].address)?.consensus)
    }

    pub fn find_leader_index(&self) -> Option<usize> {
        (0..self.machines.len()).find(|index| {
            self.find_replica(*index).is_some_and(|replica| replica.get_leadership().is_leader)
        })
    }

    /// Starts the replica unless it is running.
    pub fn start_replica(&mut self, index: usize) {
        if self.find_replica(index).is_some() {
            return;
        }
        let current_addresses = self.list_addresses();
        let Machine { address, disk, seed_addresses, resumed_clock, .. } =
            &mut self.machines[index];
        let seed_addresses = seed_addresses.clone().unwrap_or(current_addresses);
        *disk = SimulatedDisk::from_image(disk.capture_image(&self.rng));
        let config = ReplicaConfig {
            new_replica_id: ReplicaId(self.rng.sample_index(1 << 30) as u64),
            snapshot_interval_entries: SNAPSHOT_INTERVAL_ENTRIES,
            resumed_clock: resumed_clock.take(),
            floor_mutation: self.floor_mutation,
            ..ReplicaConfig::new(GROUP_ID.to_owned(), address.clone(), seed_addresses)
        };
        let exit = CancellationToken::new();
        let transport = SimulatedTransport {
            network: self.network.clone(),
            source: address.clone(),
            exit: exit.clone(),
            refusals: Default::default(),
        };
        let consensus =
            match Consensus::open(config, disk.open_databases(&self.rng), Arc::new(transport)) {
                Ok((consensus, _)) => consensus,
                Err(error) => {
                    return self
                        .history
                        .lock()
                        .record_violation(Violation::UnexpectedExit, error.to_string());
                }
            };
        tracing::warn!(address, replica_id = %consensus.replica_id(), "starting the replica");
        let process = Process { consensus, exit };
        self.network.state.lock().processes.insert(address.clone(), process.clone());
        self.spawn_process(process, &self.machines[index]);
    }

    fn spawn_process(&self, Process { consensus, exit }: Process, machine: &Machine) {
        let (history, disk) = (self.history.clone(), machine.disk.clone());
        let client = run_client(consensus.clone(), history.clone(), self.rng.clone());
        let client = self.stop_clients.clone().run_until_cancelled_owned(client);
        let monitor = monitor_replica(consensus.clone(), history.clone());
        let process = async move {
            tokio::select! {
                biased;
                () = exit.cancelled() => {}
                _ = async { tokio::join!(monitor, client) } => {}
                Err(error) = consensus.run() => if !disk.has_fault() {
                    history.lock().record_violation(Violation::UnexpectedExit, format!("{error:#}"));
                },
            }
            exit.cancel();
            consensus.shut_down().await;
        };
        TypeConfig::spawn(process.instrument(tracing::warn_span!("process", machine.address)));
    }

    /// Cuts the power of the machine.
    pub fn crash_replica(&mut self, index: usize) {
        if let Some(process) = self.network.find_running_process(&self.machines[index].address) {
            self.machines[index].has_lost_data &= !process.consensus.get_leadership().is_ready;
            process.exit.cancel();
        }
    }

    /// Crashes the replica and replaces its disk, unless a majority would then have lost data,
    /// which no protocol survives. Returns whether it did so.
    pub fn replace_disk(&mut self, index: usize, image: DiskImage) -> bool {
        let has_lost_data = |other: &usize| {
            let is_ready =
                self.find_replica(*other).is_some_and(|replica| replica.get_leadership().is_ready);
            *other == index || (self.machines[*other].has_lost_data && !is_ready)
        };
        if 2 * (0..self.machines.len()).filter(has_lost_data).count() > self.machines.len() {
            return false;
        }
        self.crash_replica(index);
        self.machines[index].disk = SimulatedDisk::from_image(image);
        self.machines[index].has_lost_data = true;
        true
    }

    /// Replaces the blocked links with those for which `is_blocked(source, destination)` holds.
    pub fn block_links(&self, is_blocked: impl Fn(usize, usize) -> bool) {
        self.network.state.lock().blocked_links = self.select_address_pairs(is_blocked);
    }

    /// As [`Self::block_links`], but `source` still replies to the requests of `destination`.
    pub fn block_connections(&self, is_blocked: impl Fn(usize, usize) -> bool) {
        let blocked = self.select_address_pairs(is_blocked);
        self.network.state.lock().request_filter = Some(Box::new(move |source, destination, _| {
            !blocked.contains(&(source.to_owned(), destination.to_owned()))
        }));
    }

    fn select_address_pairs(
        &self,
        is_selected: impl Fn(usize, usize) -> bool,
    ) -> BTreeSet<(String, String)> {
        let indexes = 0..self.machines.len();
        let get_address = |index: usize| self.machines[index].address.clone();
        (indexes.clone())
            .flat_map(|source| indexes.clone().map(move |destination| (source, destination)))
            .filter(|(source, destination)| is_selected(*source, *destination))
            .map(|(source, destination)| (get_address(source), get_address(destination)))
            .collect()
    }

    /// Adds half of `get_round_trip_ms(source, destination)` to each message.
    pub fn set_round_trips(&self, get_round_trip_ms: impl Fn(usize, usize) -> u64) {
        let addresses = self.list_addresses();
        let mut state = self.network.state.lock();
        for (source, source_address) in addresses.iter().enumerate() {
            for (destination, address) in addresses.iter().enumerate() {
                let latency = Duration::from_millis(get_round_trip_ms(source, destination) / 2);
                state.link_latencies.insert((source_address.clone(), address.clone()), latency);
            }
        }
    }

    pub fn isolate_replicas(&self, indexes: &[usize]) {
        self.block_links(|source, destination| {
            indexes.contains(&source) != indexes.contains(&destination)
        });
    }

    /// Ends all faults. Returns the time until all replicas were ready and were the only voters.
    pub async fn recover_group(&mut self) -> Result<Duration, String> {
        self.isolate_replicas(&[]);
        for index in 0..self.machines.len() {
            if self.machines[index].disk.has_fault() {
                self.crash_replica(index);
            }
            self.start_replica(index);
        }
        let start_time = Instant::now();
        let replicas: Vec<_> =
            (0..self.machines.len()).filter_map(|index| self.find_replica(index)).collect();
        let expected_voters: BTreeSet<_> = replicas.iter().map(Consensus::replica_id).collect();
        let has_recovered = |replica: &Consensus<ValueList>| {
            let leadership = replica.get_leadership();
            leadership.is_ready
                && leadership.leader.is_some()
                && replica.get_membership().voter_ids().eq(expected_voters.iter().copied())
        };
        while !replicas.iter().all(has_recovered) {
            if start_time.elapsed() > RECOVERY_TIMEOUT {
                return Err(format!(
                    "{:?}",
                    replicas.iter().map(Consensus::get_status).collect::<Vec<_>>()
                ));
            }
            replicas.iter().for_each(|replica| self.waive_destroyed_machines(replica));
            sleep(Duration::from_millis(20)).await;
        }
        Ok(start_time.elapsed())
    }

    /// Runs `trust-disk`, as an operator must, if `replica` waits only for destroyed machines.
    fn waive_destroyed_machines(&self, replica: &Consensus<ValueList>) {
        let missing = replica.get_status().missing_replicas;
        if !missing.is_empty()
            && !self.machines.iter().any(|machine| missing.contains(&machine.address))
        {
            replica.trust_disk().unwrap();
        }
    }
}

impl Drop for Cluster {
    /// Breaks the reference cycle between the network and the replicas.
    fn drop(&mut self) {
        self.network.state.lock().processes.clear();
    }
}
