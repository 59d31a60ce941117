//! Arbitrary control messages from joined hosts to the gateway, the leader and the planner.

#![no_main]

#[expect(dead_code, reason = "the module also serves the tests of director-core")]
#[path = "../../crates/director-core/src/test_harness.rs"]
mod test_harness;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use test_harness::{Replica, SESSION_ID, create_join};
use trackmesh_director_core::*;
use trackmesh_fuzz::{MessageInput, decode_steps, encode_steps, write_seeds};
use trackmesh_protocol::codec;
use trackmesh_protocol::control::{
    Checkpoint, EditObservation, FenceConfirmation, Hello, HelloIntent, HostMessage, HostReport,
};
use trackmesh_protocol::edit::{EditOperation, Verdict};
use trackmesh_protocol::ids::{EditId, HostId, Incarnation, RouteId};
use trackmesh_protocol::measurement::{HostMeasurement, LinkMeasurement};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

const HOST_COUNT: u32 = 4;

#[derive(Serialize, Deserialize)]
enum Step {
    Message { sender: u8, message: MessageInput },
    SubmitEdit,
    ElectLeader,
    Advance { centiseconds: u8 },
}

/// Each uplink carries two copies of the video, so plans need a relay and a backup.
fn create_measurement() -> HostReport {
    let link = LinkMeasurement { reachable: true, round_trip_us: 20_000, loss_permille: 0 };
    HostReport::Measurement(HostMeasurement {
        uplink_limit_bps: 4_000_000,
        uplink_estimate_bps: 4_000_000,
        links: (0..HOST_COUNT).map(|host| (HostId(host), link)).collect(),
        ..HostMeasurement::default()
    })
}

fn build_templates(sender: u32) -> Vec<HostMessage> {
    let verdict = Verdict::Accepted { target: SessionTimestamp(2_000_000) };
    let reports = [
        create_measurement(),
        HostReport::RoutesAdopted { through: RouteId(0) },
        HostReport::EditsObserved(vec![EditObservation {
            edit: EditId(1),
            query_revision: 1,
            verdict: Verdict::Pending,
        }]),
        HostReport::FencesApplied(FenceConfirmation {
            revision: 1,
            delivered_through: None,
            ..Default::default()
        }),
        HostReport::EditsDecided(vec![(EditId(1), verdict)]),
        HostReport::AddressesChanged(vec![([127, 0, 0, 1], 1000).into()]),
        HostReport::Left(Default::default()),
    ];
    let intent = HelloIntent::Resume(Checkpoint {
        incarnation: Incarnation(1),
        revision: 1,
        ..Checkpoint::default()
    });
    let hellos = [create_join(sender, 1), Hello { intent, ..create_join(sender, 0) }];
    let hellos = hellos.map(|hello| HostMessage::Hello(Box::new(hello)));
    let ping = HostMessage::Ping { sent_at: MonotonicTime(0) };
    reports.into_iter().map(HostMessage::Report).chain(hellos).chain([ping]).collect()
}

struct Director {
    now: MonotonicTime,
    replica: Replica,
    leader: Leader,
    connections: Vec<HostConnection>,
}

impl Director {
    fn handle_message(&mut self, sender: u32, message: HostMessage) {
        let connection = &mut self.connections[sender as usize];
        if let HostMessage::Hello(hello) = &message {
            if let Ok(opened) = self.replica.connect_host(hello) {
                *connection = opened;
            }
            self.notify_leader();
        } else if let Some(report) = connection.handle_message(
            Some(self.replica.get_session()),
            message,
            self.replica.timestamp,
        ) {
            self.leader.handle_report(self.now, report);
        }
    }

    fn notify_leader(&mut self) {
        let session = self.replica.state.get_session(SESSION_ID);
        self.leader.handle_session_changed(self.now, SESSION_ID, session);
    }

    fn run_leader(&mut self) {
        self.leader.handle_timeout(self.now);
        while let Some(job) = self.leader.poll_plan_job(self.now) {
            self.leader.handle_plan_outcome(self.now, job.run()).expect("every plan is valid");
        }
        while let Some(output) = self.leader.poll_output() {
            match output {
                LeaderOutput::Propose(action) => {
                    _ = self.replica.apply_action(action);
                    self.notify_leader();
                }
                LeaderOutput::Notify(notice) => {
                    self.connections
                        .iter_mut()
                        .for_each(|connection| connection.handle_notice(&notice));
                }
            }
        }
        for connection in &mut self.connections {
            self.replica.drain_messages(connection);
        }
    }
}

fn run_steps(steps: Vec<Step>) {
    let (mut replica, now) = (Replica::new(HOST_COUNT), MonotonicTime(0));
    let join_host = |index| replica.connect_host(&create_join(index, 0)).unwrap();
    let connections = (0..HOST_COUNT).map(join_host).collect();
    let mut director =
        Director { now, leader: Leader::new(now, &replica.state), replica, connections };
    for sender in 0..HOST_COUNT {
        director.handle_message(sender, HostMessage::Report(create_measurement()));
    }
    for step in steps {
        match step {
            Step::Message { sender, message } => {
                let sender = u32::from(sender) % HOST_COUNT;
                let bytes = message.encode_message(&build_templates(sender), codec::encode_wire);
                if let Some(message) = bytes.and_then(|bytes| codec::decode(&bytes).ok()) {
                    director.handle_message(sender, message);
                }
            }
            Step::SubmitEdit => {
                _ = director.replica.submit_edit(None, "h0/video", EditOperation::Blank)
            }
            Step::ElectLeader => {
                director.leader = Leader::new(director.now, &director.replica.state)
            }
            Step::Advance { centiseconds } => {
                director.now += Duration::from_millis(10) * centiseconds.into()
            }
        }
        director.now += Duration::from_millis(10);
        director.run_leader();
    }
}

fn build_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for sender in 0..2 {
        for message in
            MessageInput::list_valid_inputs(&build_templates(u32::from(sender)), codec::encode_wire)
        {
            let (step, advance) =
                (Step::Message { sender, message }, || Step::Advance { centiseconds: 100 });
            seeds.push(encode_steps(&[advance(), Step::SubmitEdit, step, advance()]));
        }
    }
    seeds
}

libfuzzer_sys::fuzz_target!(init: write_seeds(build_seeds()), |input: &[u8]| {
    run_steps(decode_steps(input))
});
