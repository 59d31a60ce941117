//! A state with one session, whose hosts `h0`, `h1`... each publish `video` and `audio`.

use std::cell::Cell;

use serde_json::{Value, json};
use trackmesh_protocol::control::{
    Checkpoint, DirectorMessage, Hello, HelloIntent, InstanceId, Rejection,
};
use trackmesh_protocol::edit::{Edit, EditOperation};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::keys::{PublicKey, Secret};
use trackmesh_protocol::time::SessionTimestamp;

use crate::*;

pub const SESSION_NAME: &str = "show";
pub const SESSION_ID: SessionId = SessionId(0);
pub const SECOND_US: u64 = 1_000_000;

thread_local! {
    static WORK_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Marks one step of the work that [`count_work`] measures.
pub fn record_work() {
    WORK_COUNT.set(WORK_COUNT.get() + 1);
}

/// Returns how often `work` calls [`record_work`].
pub fn count_work(work: impl FnOnce()) -> usize {
    let previous_count = WORK_COUNT.get();
    work();
    WORK_COUNT.get() - previous_count
}

#[derive(Clone)]
pub struct Replica {
    pub state: DirectorState,
    pub timestamp: SessionTimestamp,
    pub rules_version: RulesVersion,
}

impl Replica {
    /// Invites the hosts for one hour. All others subscribe to `h0/video`.
    pub fn new(host_count: u32) -> Self {
        Self::with_rules(host_count, RulesVersion::CURRENT)
    }

    pub fn with_rules(host_count: u32, rules_version: RulesVersion) -> Self {
        let mut replica = Self {
            state: DirectorState::default(),
            timestamp: SessionTimestamp(SECOND_US),
            rules_version,
        };
        replica.apply_action(Action::CreateSession { session: SESSION_NAME.into() }).unwrap();
        for index in 0..host_count {
            let host = format!("h{index}");
            let mut operations = vec![json!({"op": "add_host", "host": host})];
            operations.extend([("video", 1_500_000), ("audio", 64_000)].map(
                |(kind, bitrate_bps)| {
                    json!({"op": "add_track", "track": format!("{host}/{kind}"), "kind": kind,
                    "bitrate_bps": bitrate_bps})
                },
            ));
            operations.extend(
                (index > 0).then(|| json!({"op": "subscribe", "host": host, "track": "h0/video"})),
            );
            replica.change_manifest(operations.into());
            replica.invite_host(index);
        }
        replica
    }

    pub fn get_session(&self) -> &Session {
        self.state.find_session(SESSION_NAME).unwrap()
    }

    pub fn apply_action(&mut self, action: Action) -> CommandResult {
        self.state
            .apply_command(&Command {
                rules_version: self.rules_version,
                ..Command::new(self.timestamp, action)
            })
            .0
    }

    /// May end edits.
    pub fn change_manifest(&mut self, operations: Value) {
        let mut action = create_change(None, None, operations);
        let Action::ChangeManifest { request, .. } = &mut action else { unreachable!() };
        request.end_edits = true;
        self.apply_action(action).unwrap();
    }

    pub fn invite_host(&mut self, index: u32) {
        let action = Action::CreateInvitation {
            session: SESSION_NAME.into(),
            host: format!("h{index}"),
            hash: create_join(index, 0).invitation.compute_hash(),
            expires_at: SessionTimestamp(self.timestamp.0 + 3600 * SECOND_US),
        };
        self.apply_action(action).unwrap();
    }

    pub fn connect_host(&mut self, hello: &Hello) -> Result<HostConnection, Rejection> {
        let proven_timestamp = find_proven_timestamp(&self.state, hello);
        self.timestamp = self.timestamp.max(proven_timestamp.unwrap_or_default());
        if let Some(join) = prepare_hello(&self.state, hello, self.timestamp)? {
            self.apply_action(join).map_err(|error| match error {
                CommandError::JoinRejected(rejection) => rejection,
                error => panic!("unexpected {error:?}"),
            })?;
        }
        HostConnection::open(&self.state, hello, self.timestamp)
    }

    /// Returns a `Hello` that continues the current incarnation of a host at the current revision.
    pub fn create_resume(&self, index: u32) -> Hello {
        let intent = HelloIntent::Resume(self.create_checkpoint(index));
        Hello { intent, ..create_join(index, 0) }
    }

    pub fn create_checkpoint(&self, index: u32) -> Checkpoint {
        let session = self.get_session();
        let signer = session.derive_host_signer(HostId(index)).unwrap_or_default();
        let mut checkpoint = Checkpoint {
            incarnation: session.members[&HostId(index)].peer.incarnation,
            revision: session.revision,
            manifest_version: session.manifest.version,
            timestamp: session.updated_at,
            ..Checkpoint::default()
        };
        checkpoint.proof.start_id = session.find_start_id(session.revision).unwrap_or_default();
        checkpoint.proof.signature = signer.sign_checkpoint(&checkpoint);
        checkpoint
    }

    pub fn drain_messages(&self, connection: &mut HostConnection) -> Vec<DirectorMessage> {
        let session = self.state.get_session(SESSION_ID).map(|session| &**session);
        std::iter::from_fn(|| connection.poll_message(session)).collect()
    }

    /// Targets one second from now.
    pub fn submit_edit(
        &mut self,
        key: Option<&str>,
        track: &str,
        operation: EditOperation,
    ) -> Result<Edit, CommandError> {
        self.submit_edit_at(key, track, operation, EditTarget::Offset(SECOND_US as i64))
    }

    pub fn submit_edit_at(
        &mut self,
        key: Option<&str>,
        track: &str,
        operation: EditOperation,
        target: EditTarget,
    ) -> Result<Edit, CommandError> {
        match self.apply_action(create_edit(key, track, operation, target))? {
            Response::Edit { record, .. } => Ok(record.edit),
            response => panic!("unexpected {response:?}"),
        }
    }
}

pub fn create_edit(
    key: Option<&str>,
    track: &str,
    operation: EditOperation,
    target: EditTarget,
) -> Action {
    let request = create_request(key);
    Action::SubmitEdit {
        request,
        track: track.into(),
        target,
        operation,
        publisher_clock_lead_us: 0,
    }
}

fn create_request(key: Option<&str>) -> CrewRequest {
    CrewRequest {
        session: SESSION_NAME.into(),
        author: "crew".into(),
        idempotency_key: key.map(String::from),
        ..CrewRequest::default()
    }
}

pub fn create_change(
    key: Option<&str>,
    expected_version: Option<u64>,
    operations: Value,
) -> Action {
    let operations = serde_json::from_value(operations).unwrap();
    Action::ChangeManifest { request: create_request(key), operations, expected_version }
}

/// Returns operations that are valid any number of times.
pub fn create_subscribe_operations() -> Value {
    json!([{"op": "subscribe", "host": "h0", "track": "h1/audio"}])
}

pub fn create_join(index: u32, nonce: u64) -> Hello {
    Hello {
        session: SESSION_NAME.into(),
        invitation: Secret(format!("invitation {index}")),
        public_key: PublicKey([index as u8; 32]),
        key_proof: Secret(format!("proof {index}")),
        intent: HelloIntent::Join {
            nonce,
            instance: InstanceId(0),
            addresses: vec![([127, 0, 0, 1], 1 + index as u16).into()],
        },
        retained: None,
        started_at: None,
        process_age_us: 0,
        process_history: Default::default(),
    }
}
