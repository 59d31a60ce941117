//! Declared renditions that no encoder sends.

use std::collections::BTreeSet;

use trackmesh_protocol::ids::{HostId, StreamId};
use trackmesh_protocol::measurement::EncoderState;
use trackmesh_protocol::plan::DegradationCause::RenditionNotSent;
use trackmesh_protocol::plan::DegradationState::{Downgraded, Shed};

use crate::create_settled_session;
use crate::model::{OVERLOAD, Parameters, Session};

const PARAMETERS: Parameters =
    Parameters { performer_count: 12, rendition_bps: Some(500_000), ..OVERLOAD };

/// Reports `states` for the renditions of each track that has two, and settles the plan.
fn report_encoders(session: &mut Session, states: [Option<EncoderState>; 2]) {
    let tracks = session.manifest.tracks.clone();
    for (id, track) in tracks.into_iter().filter(|(_, track)| !track.renditions.is_empty()) {
        let encoders = &mut session.get_measurement_mut(track.publisher).encoders;
        for (rendition, state) in (0..).zip(&states) {
            let stream = StreamId { track: id, rendition };
            encoders.remove(&stream);
            encoders.extend(state.clone().map(|state| (stream, state)));
        }
    }
    session.settle_plan();
}

#[test]
fn overload_sheds_instead_of_selecting_a_rendition_without_an_encoder() {
    const SENDING: Option<EncoderState> = Some(EncoderState::Sending);
    let mut session = create_settled_session(PARAMETERS);
    session.get_measurement_mut(HostId(0)).downlink_estimate_bps = Some(8_000_000);
    for states in [
        [SENDING, None],
        [SENDING, Some(EncoderState::Stopped)],
        [Some(EncoderState::Stopped), None],
    ] {
        report_encoders(&mut session, states);
        assert_eq!(session.count_degradations(Downgraded), 0);
        assert!(session.count_degradations(Shed) > 0);

        report_encoders(&mut session, [SENDING, SENDING]);
        assert_eq!(session.count_degradations(Shed), 0);
    }
}

#[test]
fn subscribers_get_the_lower_rendition_while_only_that_is_sent() {
    let mut session = create_settled_session(Parameters { video_count: 3, ..PARAMETERS });
    report_encoders(&mut session, [None, Some(EncoderState::Sending)]);
    assert_eq!(session.count_degradations(Downgraded), 12 * 3);
    let causes = BTreeSet::from_iter(session.plan.degradations.iter().map(|entry| entry.cause));
    assert_eq!(causes, [RenditionNotSent].into());

    report_encoders(&mut session, [Some(EncoderState::Sending), None]);
    assert_eq!(session.plan.degradations, []);
}
