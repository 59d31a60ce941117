//! Series of route changes must not displace planned video.

use super::*;

const LISTENER_COUNT: usize = 40;
const CHANGE_INTERVAL_MS: usize = 30;
const PHASE_DURATION_MS: usize = LISTENER_COUNT * CHANGE_INTERVAL_MS + 1500;

/// Host `a` sends 2 Mbps of video on an uplink of 5 Mbps. In each phase, every listener in turn
/// applies that phase's element of `operations` to its voice.
fn build_rolling_scenario(operations: &[&str]) -> String {
    let hosts = Vec::from_iter((0..LISTENER_COUNT).map(|index| format!("h{index} = {{}}")));
    let changes = operations.iter().enumerate().flat_map(|(phase, operation)| {
        (0..LISTENER_COUNT).map(move |index| {
            let time_ms = phase * PHASE_DURATION_MS + index * CHANGE_INTERVAL_MS;
            format!(
                "{{ at = '{time_ms}ms', operations = \
                 [{{ op = '{operation}', host = 'h{index}', track = 'a/voice' }}] }}"
            )
        })
    });
    format!(
        "duration = '{}ms'
        [[sessions]]
        hosts = {{ a.uplink = '5 Mbps', b = {{}}, {} }}
        tracks.'a/camera' = {{ kind = 'video', bitrate = '2 Mbps' }}
        tracks.'a/voice'.kind = 'audio'
        subscriptions.b = ['a/camera']
        changes = [{}]",
        operations.len() * PHASE_DURATION_MS,
        hosts.join(", "),
        Vec::from_iter(changes).join(", ")
    )
}

#[test]
fn a_rolling_setup_of_a_voice_costs_its_publisher_no_video_frame() {
    ensure_no_missed_frame(&build_rolling_scenario(&["subscribe"]), 1).unwrap();
}

/// Each unsubscription changes the key at once, so these segments cannot be spaced.
#[test]
fn a_rolling_unsubscription_from_a_voice_costs_its_publisher_no_video_frame() {
    ensure_no_missed_frame(&build_rolling_scenario(&["subscribe", "unsubscribe"]), 1).unwrap();
}
