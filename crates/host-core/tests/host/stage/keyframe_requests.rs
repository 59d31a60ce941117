//! The keyframes that follow a late or lost picture.

use super::*;
use crate::switches::{draw_camera, send_chains};

const PADDING_BYTES: usize = 400;
/// The datagrams with a padded picture. Full ones are probes, whose loss would end the link.
const PADDED_LENGTHS: std::ops::Range<usize> = PADDING_BYTES..1200;

fn drops_padded_picture(_source: usize, destination: usize, length: usize) -> bool {
    destination == 1 && PADDED_LENGTHS.contains(&length)
}

/// Starts a show whose rendition goes to `subscribers`, and publishes its first 20 pictures.
fn start_show(subscribers: &[usize]) -> Show {
    let mut show = Show::without_routes(4, false);
    let nodes = Vec::from_iter(subscribers.iter().map(|host| (*host, 0, None)));
    let routes = vec![show.network.build_route(1, &nodes)];
    show.network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
    show.publish_until(20);
    show
}

/// Publishes up to `frame_count` pictures. Host 1 gets no copy of those that `is_lost` selects.
fn publish_with_losses(show: &mut Show, frame_count: u64, is_lost: impl Fn(u64) -> bool) {
    show.network.drop_rule = Box::new(drops_padded_picture);
    for index in show.frame_count..frame_count {
        let padding_bytes = if is_lost(index) { PADDING_BYTES } else { 0 };
        show.stages.values_mut().for_each(|stage| stage.padding_bytes = padding_bytes);
        show.publish_until(index + 1);
    }
}

fn count_keyframes(pictures: &str) -> usize {
    pictures.matches('E').count()
}

#[test]
fn a_lost_picture_freezes_a_rendition_for_under_300_ms() {
    let mut show = start_show(&[1]);
    publish_with_losses(&mut show, 60, |index| index == 20);
    let pictures = &show.describe_pictures(1, 50)[20..];
    let freeze_ms = pictures.find('E').unwrap() as u64 * INTERVAL_MS;
    assert!(pictures.starts_with(".e") && freeze_ms < 300, "pictures={pictures}");
    assert_eq!(count_keyframes(pictures), 1, "pictures={pictures}");
}

#[test]
fn a_second_loss_does_not_wait_for_the_interval_after_the_first_request() {
    let mut show = start_show(&[1, 2]);
    publish_with_losses(&mut show, 70, |index| [20, 31].contains(&index));
    let pictures = &show.describe_pictures(1, 60)[20..];
    let last_loss = pictures.rfind('.').unwrap();
    let freeze_ms = pictures[last_loss..].find('E').unwrap() as u64 * INTERVAL_MS;
    assert!(freeze_ms <= 400, "pictures={pictures}");
}

#[test]
fn a_subscriber_that_keeps_losing_pictures_causes_one_keyframe_a_second() {
    let mut show = start_show(&[1, 2]);
    publish_with_losses(&mut show, 520, |index| index % 3 == 0);
    let pictures = show.describe_pictures(2, 500);
    // The last 10 s. A periodic keyframe follows only 10 s without another.
    assert!((9..=11).contains(&count_keyframes(&pictures[250..])), "pictures={pictures}");
}

#[test]
fn a_late_source_picture_causes_a_request_to_the_encoder_but_no_picture_of_the_stage() {
    let mut show = Show::start(false);
    draw_camera(&mut show.network, 1);
    send_chains(&mut show.network, [&[1], &[2]]);
    show.publish_until(40);
    show.network.hosts[0].events.clear();
    show.network.drop_rule = Box::new(drops_padded_picture);
    show.source_padding_bytes = PADDING_BYTES;
    show.publish_until(41);
    show.source_padding_bytes = 0;
    show.publish_until(47);
    show.network.drop_rule = Box::new(|_, _, _| false);
    show.publish_until(60);
    assert_eq!(&show.describe_pictures(1, 53)[39..], "SssssssssssssS");
    let is_request = |event: &HostEvent| matches!(event, HostEvent::KeyframeRequested { .. });
    assert!(show.network.hosts[0].events.iter().any(is_request));
}
