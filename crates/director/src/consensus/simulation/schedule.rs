//! One seeded schedule: random faults under client load, then recovery and the final checks.

use std::time::Duration;

use openraft::type_config::TypeConfigExt;
use tokio::time::timeout;

use super::cluster::{Cluster, RECOVERY_TIMEOUT};
use super::disk::{DiskFault, DiskImage};
use super::history::{History, Violation, write_value};
use super::network::SimulatedTransport;
use super::run_with_virtual_time;
use crate::consensus::floor::FloorMutation;
use crate::consensus::rpc::{LeaderRequest, Request, call_replica};
use crate::consensus::types::TypeConfig;

const STEP_COUNT: usize = 30;

#[derive(Clone, Copy, Debug)]
enum Step {
    Crash,
    Restart,
    GracefulRestart,
    StartAll,
    PowerLoss,
    IsolateMinority,
    BlockRandomLinks,
    HealNetwork,
    SaveImage,
    RollBackDisk,
    EmptyDisk,
    FailDisk(DiskFault),
    /// Gives a stale minority the vote of a rolled-back replica, which makes it a majority.
    RollBackIntoMinority,
    /// An operator replaces the replica with an empty one at another address.
    ReplaceMachine,
    RecoverGroup,
    CorruptDisk,
    /// A firewall drops the connections to the replica, but not those that it opens.
    BlockListener,
    BlockRandomConnections,
    /// After a power loss, the first machines return first, two of them with their oldest disks.
    RollBackBeforeGrowth,
    /// Switches between a round trip of 400 ms and a short one, for long enough to change the timeouts.
    ToggleDistance,
    RestartProcesses,
    /// A bare majority saves changes. Its other replicas then die, and this one restarts beside the
    /// outdated ones, perhaps with its disk from before those changes.
    RestartBesideOutdated,
    /// As `RestartBesideOutdated`, after the outdated replicas have been this one's only peers. In
    /// between, this replica may also run as another process.
    RestartAfterMovedPartition,
    /// Switches whether blocked links are silent or refuse connections.
    ToggleRefusals,
    /// Puts each replica in one of three regions, so that leadership moves.
    AssignRegions,
}

const STEPS: &[Step] = &[
    Step::Crash,
    Step::Restart,
    Step::GracefulRestart,
    Step::StartAll,
    Step::StartAll,
    Step::PowerLoss,
    Step::IsolateMinority,
    Step::BlockRandomLinks,
    Step::HealNetwork,
    Step::HealNetwork,
    Step::SaveImage,
    Step::RollBackDisk,
    Step::RollBackDisk,
    Step::EmptyDisk,
    Step::FailDisk(DiskFault::Full),
    Step::FailDisk(DiskFault::SyncFailure),
    Step::RollBackIntoMinority,
    Step::ReplaceMachine,
    Step::RecoverGroup,
    Step::RecoverGroup,
];

/// Added to [`STEPS`] in a group that has grown.
const GROWTH_STEPS: &[Step] = &[
    Step::CorruptDisk,
    Step::CorruptDisk,
    Step::FailDisk(DiskFault::Stall),
    Step::BlockListener,
    Step::BlockRandomConnections,
    Step::RollBackBeforeGrowth,
    Step::RollBackBeforeGrowth,
];

/// Added to [`STEPS`] to test the witness leases.
const RESTART_STEPS: &[Step] = &[
    Step::Crash,
    Step::RestartProcesses,
    Step::RestartProcesses,
    Step::RestartProcesses,
    Step::RollBackDisk,
    Step::RollBackDisk,
    Step::RestartAfterMovedPartition,
    Step::RestartAfterMovedPartition,
    Step::RestartAfterMovedPartition,
    Step::ToggleRefusals,
    Step::RecoverGroup,
    Step::RestartBesideOutdated,
    Step::RestartBesideOutdated,
    Step::RestartBesideOutdated,
    Step::AssignRegions,
    Step::RecoverGroup,
    Step::RecoverGroup,
];

#[derive(Debug, PartialEq)]
pub struct Outcome {
    pub history: History,
    pub max_recovery_time: Duration,
}

struct Schedule {
    cluster: Cluster,
    /// Earlier disk images of each machine.
    saved_images: Vec<Vec<DiskImage>>,
    operator_task: Option<tokio::task::JoinHandle<()>>,
    max_recovery_time: Duration,
}

pub fn run_schedule(
    replica_count: usize,
    seed: u64,
    floor_mutation: Option<FloorMutation>,
) -> Outcome {
    run_steps(STEPS, replica_count, seed, floor_mutation)
}

/// As [`run_schedule`], with more restarts beside replicas that are down.
pub fn run_restart_schedule(
    replica_count: usize,
    seed: u64,
    floor_mutation: Option<FloorMutation>,
) -> Outcome {
    run_steps(&[STEPS, RESTART_STEPS].concat(), replica_count, seed, floor_mutation)
}

fn run_steps(
    steps: &[Step],
    replica_count: usize,
    seed: u64,
    floor_mutation: Option<FloorMutation>,
) -> Outcome {
    run_with_virtual_time(seed, async {
        let mut cluster = Cluster::start_group(replica_count, seed).await;
        cluster.floor_mutation = floor_mutation;
        Schedule::new(cluster).run_steps(steps).await
    })
}

/// As [`run_schedule`], after the group grew from 3 to 5 replicas while one was down.
pub fn run_growth_schedule(seed: u64) -> Outcome {
    run_with_virtual_time(seed, async {
        let mut schedule = Schedule::new(Cluster::start_group(3, seed).await);
        schedule.cluster.crash_replica(2);
        schedule.cluster.grow_group(5).await;
        schedule.saved_images.resize(5, vec![DiskImage::default()]);
        schedule.run_steps(&[STEPS, GROWTH_STEPS].concat()).await
    })
}

/// As [`run_schedule`], while the replicas replace their Raft instances because of their distance.
pub fn run_distance_schedule(seed: u64) -> Outcome {
    run_with_virtual_time(seed, async {
        let schedule = Schedule::new(Cluster::start_group(3, seed).await);
        schedule.run_steps(&[STEPS, &[Step::ToggleDistance; 5]].concat()).await
    })
}

impl Schedule {
    fn new(cluster: Cluster) -> Self {
        let mut saved_images: Vec<_> = cluster
            .machines
            .iter()
            .map(|machine| vec![machine.disk.capture_image(&cluster.rng)])
            .collect();
        saved_images[0].push(cluster.create_initial_image());
        Self { cluster, saved_images, operator_task: None, max_recovery_time: Duration::ZERO }
    }

    async fn run_steps(mut self, steps: &[Step]) -> Outcome {
        let (rng, replica_count) = (self.cluster.rng.clone(), self.cluster.machines.len());
        for _ in 0..STEP_COUNT {
            let leader_index = self.cluster.find_leader_index().filter(|_| rng.sample_event(0.3));
            let index = leader_index.unwrap_or_else(|| rng.sample_index(replica_count));
            self.execute_step(steps[rng.sample_index(steps.len())], index).await;
            rng.sleep_up_to([30, 300, 1500][rng.sample_index(3)]).await;
        }
        self.recover_group().await;
        self.check_final_state().await;
        let history = std::mem::take(&mut *self.cluster.history.lock());
        Outcome { history, max_recovery_time: self.max_recovery_time }
    }

    async fn execute_step(&mut self, step: Step, index: usize) {
        tracing::warn!(?step, index);
        let cluster = &mut self.cluster;
        let (rng, replica_count) = (cluster.rng.clone(), cluster.machines.len());
        let majority: Vec<_> =
            (0..=replica_count / 2).map(|offset| (index + offset) % replica_count).collect();
        match step {
            Step::Crash => cluster.crash_replica(index),
            Step::Restart | Step::GracefulRestart => {
                if let (Step::GracefulRestart, Some(replica)) = (step, cluster.find_replica(index))
                {
                    replica.transfer_leadership().await;
                }
                cluster.crash_replica(index);
                cluster.start_replica(index);
            }
            Step::StartAll => (0..replica_count).for_each(|index| cluster.start_replica(index)),
            Step::PowerLoss => {
                (0..replica_count).for_each(|index| cluster.crash_replica(index));
                let restarted = (0..replica_count).filter(|_| rng.sample_event(0.8));
                restarted.for_each(|index| cluster.start_replica(index));
            }
            Step::IsolateMinority => {
                cluster.network.state.lock().buffers_blocked_messages = rng.sample_event(0.5);
                cluster.isolate_replicas(&majority[..=rng.sample_index(replica_count / 2)]);
            }
            Step::BlockRandomLinks => cluster.block_links(|_, _| rng.sample_event(0.3)),
            Step::HealNetwork => cluster.isolate_replicas(&[]),
            Step::SaveImage => {
                self.saved_images[index].push(cluster.machines[index].disk.capture_image(&rng))
            }
            Step::RollBackDisk => {
                let images = &self.saved_images[index];
                cluster.replace_disk(index, images[rng.sample_index(images.len())].clone());
                cluster.start_replica(index);
            }
            Step::EmptyDisk => {
                cluster.replace_disk(index, DiskImage::default());
                cluster.start_replica(index);
            }
            Step::FailDisk(fault) => cluster.machines[index].disk.inject_fault(fault),
            Step::RollBackIntoMinority => {
                let image = cluster.machines[index].disk.capture_image(&rng);
                cluster.isolate_replicas(&majority[1..]);
                rng.sleep_up_to(2000).await;
                cluster.replace_disk(index, image);
                cluster.start_replica(index);
                // The replica may or may not obtain its floor and catch up before the partition.
                rng.sleep_up_to(80).await;
                cluster.isolate_replicas(&majority);
                rng.sleep_up_to(3000).await;
            }
            Step::ReplaceMachine => self.replace_machine(index),
            Step::RecoverGroup => self.recover_group().await,
            Step::CorruptDisk => {
                cluster.corrupt_disk(index);
                cluster.start_replica(index);
            }
            Step::BlockListener => cluster.block_connections(|_, destination| destination == index),
            Step::BlockRandomConnections => cluster.block_connections(|_, _| rng.sample_event(0.3)),
            Step::ToggleDistance => {
                let latency = cluster.network.state.lock().latency;
                cluster.network.state.lock().latency =
                    latency.xor(Some(Duration::from_millis(195)));
                rng.sleep_up_to(10_000).await;
            }
            Step::RestartProcesses => {
                for index in
                    (0..replica_count).filter(|other| *other == index || rng.sample_event(0.3))
                {
                    cluster.crash_replica(index);
                    cluster.start_replica(index);
                }
            }
            Step::RestartBesideOutdated | Step::RestartAfterMovedPartition => {
                if let Step::RestartAfterMovedPartition = step {
                    cluster.network.state.lock().refuses_blocked_links = true;
                    cluster.isolate_replicas(&majority[1..]);
                    rng.sleep_up_to(3000).await;
                }
                let image = cluster.machines[index].disk.capture_image(&rng);
                if matches!(step, Step::RestartAfterMovedPartition) && rng.sample_event(0.5) {
                    cluster.crash_replica(index);
                    cluster.block_links(|source, destination| {
                        [source, destination].contains(&index)
                            && !(majority.contains(&source) && majority.contains(&destination))
                    });
                    cluster.start_replica(index);
                    rng.sleep_up_to(3000).await;
                }
                cluster.isolate_replicas(&majority);
                rng.sleep_up_to([2000, 15_000][rng.sample_index(2)]).await;
                majority.iter().for_each(|other| cluster.crash_replica(*other));
                if rng.sample_event(0.5) {
                    cluster.replace_disk(index, image);
                }
                cluster.start_replica(index);
                cluster.isolate_replicas(&[]);
                rng.sleep_up_to(5000).await;
            }
            Step::ToggleRefusals => cluster.network.state.lock().refuses_blocked_links ^= true,
            Step::AssignRegions => {
                let positions_ms = Vec::from_iter(
                    (0..replica_count).map(|_| [0u64, 35, 125][rng.sample_index(3)]),
                );
                cluster.set_round_trips(|source, destination| {
                    positions_ms[source].abs_diff(positions_ms[destination])
                });
                rng.sleep_up_to(8000).await;
            }
            Step::RollBackBeforeGrowth => {
                (0..replica_count).for_each(|index| cluster.crash_replica(index));
                for index in 0..2 {
                    cluster.replace_disk(index, self.saved_images[index][0].clone());
                }
                (0..3).for_each(|index| cluster.start_replica(index));
                rng.sleep_up_to(4000).await;
            }
        }
    }

    fn replace_machine(&mut self, index: usize) {
        let cluster = &mut self.cluster;
        let is_operator_idle = self.operator_task.as_ref().is_none_or(|task| task.is_finished());
        if !is_operator_idle || !cluster.replace_disk(index, DiskImage::default()) {
            return;
        }
        let address = format!("{}-new", cluster.machines[index].address);
        let replaced_address =
            std::mem::replace(&mut cluster.machines[index].address, address.clone());
        self.saved_images[index] = vec![DiskImage::default()];
        cluster.start_replica(index);
        let transport = cluster.create_operator_transport();
        let request =
            LeaderRequest::AddReplica { address, replaced_address: Some(replaced_address) };
        self.operator_task = Some(TypeConfig::spawn(repeat_until_accepted(transport, request)));
    }

    async fn recover_group(&mut self) {
        self.cluster.block_connections(|_, _| false);
        self.cluster.network.state.lock().latency = None;
        match self.cluster.recover_group().await {
            Ok(elapsed) => self.max_recovery_time = self.max_recovery_time.max(elapsed),
            Err(statuses) => {
                self.cluster.history.lock().record_violation(Violation::NoRecovery, statuses)
            }
        }
    }

    /// Writes through each replica, and checks its state against the whole history.
    async fn check_final_state(&self) {
        let Cluster { history, machines, stop_clients, rng, .. } = &self.cluster;
        stop_clients.cancel();
        for replica in (0..machines.len()).filter_map(|index| self.cluster.find_replica(index)) {
            let write = async {
                while write_value(&replica, history).await.is_err() {
                    rng.sleep_up_to(100).await;
                }
            };
            match timeout(RECOVERY_TIMEOUT, write).await {
                Ok(()) => replica.read_local(|list| history.lock().check_final_values(&list.0)),
                Err(_) => history
                    .lock()
                    .record_violation(Violation::NoRecovery, format!("{:?}", replica.get_status())),
            }
        }
    }
}

pub async fn repeat_until_accepted(transport: SimulatedTransport, request: LeaderRequest) {
    loop {
        let addresses: Vec<_> = transport.network.state.lock().processes.keys().cloned().collect();
        for address in addresses {
            let request = Request::Leader(request.clone());
            if call_replica::<bool>(&transport, &address, request, Duration::from_secs(2))
                .await
                .is_ok()
            {
                return;
            }
        }
    }
}
