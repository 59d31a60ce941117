use std::sync::Arc;
use std::time::Duration;

use trackmesh_host_core::HostEvent;
use trackmesh_protocol::control::{DirectorMessage, HostSnapshot, SessionUpdate};
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::time::SessionTimestamp;

use crate::network::Network;

#[test]
fn an_older_snapshot_or_a_repeated_update_is_ignored() {
    let mut network = Network::new(1);
    let operations = Arc::from([Operation::RemoveTrack { track: "h0/camera".into() }]);
    let update = SessionUpdate::ManifestChanged { version: 2, operations };
    network.send_update(0, update.clone());
    let old_snapshot =
        HostSnapshot { revision: 1, manifest: network.manifest.clone(), ..HostSnapshot::default() };
    for message in [
        DirectorMessage::Snapshot(Box::new(old_snapshot)),
        DirectorMessage::Update {
            revision: network.revision,
            timestamp: network.get_timestamp(),
            update,
            proof: Default::default(),
        },
    ] {
        network.hosts[0].core.handle_director_message(network.now, message);
    }
    network.advance_time(1);
    let versions = network.hosts[0].events.iter().filter_map(|event| match event {
        HostEvent::ManifestApplied(manifest) => Some(manifest.version),
        _ => None,
    });
    assert_eq!(versions.collect::<Vec<_>>(), [1, 2]);
}

/// Returns the advance of the session clock 0, 1 and 30 s after the director's moved by `step_us`.
fn measure_clock_advance(step_us: i64) -> [u64; 3] {
    let mut network = Network::new(1);
    let (now, start) =
        (network.now, network.hosts[0].core.get_session_timestamp(network.now).unwrap());
    let core = &mut network.hosts[0].core;
    let timestamp = SessionTimestamp(start.0.saturating_add_signed(step_us));
    core.handle_director_message(
        now,
        DirectorMessage::Pong { sent_at: now, timestamp, signature: 0 },
    );
    let advances_us: [_; 121] = std::array::from_fn(|index| {
        let time = now + Duration::from_millis(250 * index as u64);
        core.handle_timeout(time);
        core.get_session_timestamp(time).unwrap().0 - start.0
    });
    [0, 1, 30].map(|seconds| advances_us[4 * seconds])
}

#[test]
fn the_session_clock_slews_after_the_director_steps_back() {
    assert_eq!(measure_clock_advance(-1_000_000), [0, 950_000, 29_000_000]);
    assert_eq!(measure_clock_advance(-3_600_000_000), [0, 950_000, 28_500_000]);
}

#[test]
fn the_session_clock_steps_forward_if_it_is_over_100_ms_behind() {
    assert_eq!(measure_clock_advance(100_000), [0, 1_050_000, 30_100_000]);
    assert_eq!(measure_clock_advance(1_000_000), [1_000_000, 2_000_000, 31_000_000]);
    assert_eq!(measure_clock_advance(3_600_000_000), [3_600_000_000, 3_601_000_000, 3_630_000_000]);
}

/// Returns how long the host waits for a welcome after a pause of 10 s and a new connection.
fn measure_welcome_timeout_ms(connect_duration: Duration) -> u64 {
    let mut network = Network::new(1);
    network.now += Duration::from_secs(10);
    network.advance_time(1);
    network.hosts[0].events.clear();
    network.hosts[0].core.handle_director_connected(network.now, connect_duration);
    let timeout_ms = (1..20_000).find(|_| {
        network.advance_time(1);
        network.hosts[0].events.iter().any(|event| matches!(event, HostEvent::DirectorUnresponsive))
    });
    timeout_ms.unwrap()
}

#[test]
fn a_slow_connection_extends_the_welcome_timeout_and_an_earlier_outage_does_not() {
    assert_eq!(measure_welcome_timeout_ms(Duration::ZERO), 2000);
    assert_eq!(measure_welcome_timeout_ms(Duration::from_secs(5)), 7000);
}

#[test]
fn the_session_clock_is_withheld_after_a_gap_and_omits_a_jump_of_the_monotonic_clock() {
    const HOUR_US: u64 = 3_600_000_000;
    // A jump, a pause, and a pause without a director.
    for (director_advance_us, expected_us) in [
        (Some(400_000), 1_400_000),
        (Some(HOUR_US), HOUR_US + 1_000_000),
        (None, HOUR_US + 1_000_000),
    ] {
        let mut network = Network::new(1);
        let (now, start) = (network.now + Duration::from_micros(HOUR_US), network.get_timestamp());
        let core = &mut network.hosts[0].core;
        assert_eq!(core.get_session_timestamp(now), None);
        core.handle_timeout(now);
        assert_eq!(core.get_session_timestamp(now), None);
        if let Some(advance_us) = director_advance_us {
            let timestamp = SessionTimestamp(start.0 + advance_us);
            core.handle_director_message(
                now,
                DirectorMessage::Pong { sent_at: now, timestamp, signature: 0 },
            );
            assert_eq!(core.get_session_timestamp(now), Some(timestamp));
        }
        (1..4).for_each(|index| core.handle_timeout(now + Duration::from_millis(250 * index)));
        let timestamp = core.get_session_timestamp(now + Duration::from_secs(1)).unwrap();
        assert_eq!(timestamp.0 - start.0, expected_us);
    }
}

#[test]
fn delivery_follows_the_applied_manifest_although_the_route_is_unchanged() {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(3);
    let (host, track) = (String::from("h1"), String::from("h0/camera"));
    let subscribe = Operation::Subscribe {
        host: host.clone(),
        track: track.clone(),
        priority: 0,
        standby: false,
        quality: Default::default(),
        bus: Default::default(),
    };
    let operations = [subscribe.clone(), Operation::Unsubscribe { host, track }, subscribe];
    for (operation, version) in operations.into_iter().zip(2..) {
        let operations = [operation].into();
        network.send_update(1, SessionUpdate::ManifestChanged { version, operations });
        network.publish_frames(3);
    }
    assert_eq!(network.get_sequences(1), [0, 1, 2, 3, 4, 5, 9, 10, 11]);
}

#[test]
fn a_host_delivers_no_frame_of_a_route_that_predates_its_manifest_without_the_subscription() {
    let mut network = Network::new(2);
    let operations =
        [Operation::AddHost { host: "guest".into(), role: Default::default(), private: false }]
            .into();
    network.send_update(1, SessionUpdate::ManifestChanged { version: 2, operations });
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(3);
    assert_eq!(network.get_sequences(1), [0; 0]);
}

#[test]
fn a_director_or_a_peer_tells_a_short_jump_of_the_monotonic_clock_from_a_pause() {
    for (has_director, is_jump) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut network = Network::new(2);
        if !has_director {
            network.hosts[0].core.handle_director_disconnected();
        }
        if is_jump {
            network.hosts[0].clock_jump = Duration::from_millis(1500);
        } else {
            network.hosts[0].is_paused = true;
            network.advance_time(1500);
            network.hosts[0].is_paused = false;
        }
        network.advance_time(100);
        let host = &network.hosts[0];
        let timestamp = host.core.get_session_timestamp(network.now + host.clock_jump).unwrap();
        let error_us = timestamp.0.abs_diff(network.get_timestamp().0);
        let max_error_us = if is_jump { 50_000 } else { 0 };
        assert!(
            error_us <= max_error_us,
            "error_us={error_us} has_director={has_director} is_jump={is_jump}"
        );
    }
}

#[test]
fn a_clock_jump_under_500_ms_does_not_move_the_session_clock() {
    let mut network = Network::new(2);
    network.hosts[0].clock_jump = Duration::from_millis(300);
    network.advance_time(100);
    let host = &network.hosts[0];
    let timestamp = host.core.get_session_timestamp(network.now + host.clock_jump).unwrap();
    let lead_us = timestamp.0.saturating_sub(network.get_timestamp().0);
    assert!(lead_us <= 50_000, "the session clock leads by lead_us={lead_us}");
}

#[test]
fn a_short_jump_that_a_client_has_seen_is_given_up_within_twice_its_length_and_a_stall_is_kept() {
    for is_jump in [true, false] {
        let mut network = Network::new(2);
        if is_jump {
            network.hosts[0].clock_jump = Duration::from_millis(300);
        } else {
            network.hosts[0].is_paused = true;
            network.advance_time(300);
            network.hosts[0].is_paused = false;
        }
        let leads_us = Vec::from_iter((0..650).map(|_| {
            let host = &network.hosts[0];
            let timestamp = host.core.get_session_timestamp(network.now + host.clock_jump).unwrap();
            let lead_us = timestamp.0.cast_signed() - network.get_timestamp().0.cast_signed();
            network.advance_time(1);
            lead_us
        }));
        assert!(leads_us.windows(2).all(|pair| pair[0] - pair[1] <= 1000), "the clock decreased");
        let settled = if is_jump { &leads_us[610..] } else { &leads_us[..] };
        assert!(settled.iter().all(|lead_us| lead_us.abs() <= 1000), "leads_us={settled:?}");
    }
}

#[test]
fn a_private_host_is_absent_unless_it_has_joined() {
    let mut network = Network::new(1);
    let role = trackmesh_protocol::manifest::HostRole::Performer;
    let operations = Arc::from([Operation::AddHost { host: "guest".into(), role, private: true }]);
    let host = network.manifest.apply_operations(&operations).unwrap().find_host("guest").unwrap();
    network.send_update(0, SessionUpdate::ManifestChanged { version: 2, operations });
    for incarnation in 1..3 {
        let ended_incarnation = trackmesh_protocol::ids::Incarnation(incarnation - 1);
        let public_key = crate::network::get_key(1).derive_public_key();
        network.send_update(
            0,
            SessionUpdate::HiddenPeerChanged { host, public_key, ended_incarnation },
        );
        assert!(network.hosts[0].core.list_absent_hosts().is_empty());
        let ended_incarnation = trackmesh_protocol::ids::Incarnation(incarnation);
        network.send_update(0, SessionUpdate::PeerChanged { host, peer: None, ended_incarnation });
        assert_eq!(network.hosts[0].core.list_absent_hosts(), ["guest"]);
    }
}
