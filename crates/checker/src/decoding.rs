//! Which of a subscription's frames a video decoder can show.

use crate::event::Payload;
use crate::run::Delivery;

/// Sets `Delivery::is_decodable` of each blanked frame, each keyframe, and each frame that follows
/// its decoded reference.
pub fn mark_decodable_frames(deliveries: &mut [Delivery]) {
    for index in 0..deliveries.len() {
        let delivery = &deliveries[index];
        let previous = deliveries[..index].last().filter(|previous| previous.is_decodable);
        deliveries[index].is_decodable = delivery.capture_index.is_some()
            && (delivery.frame.payload == Payload::Empty
                || delivery.frame.keyframe
                || previous.is_some_and(|previous| is_reference(previous, delivery)));
    }
}

/// Returns whether a reader decodes `delivery` with `previous` as its reference.
fn is_reference(previous: &Delivery, delivery: &Delivery) -> bool {
    let has_reference = match (previous.frame.payload, delivery.frame.payload) {
        (Payload::Valid { .. }, Payload::Valid { .. }) => {
            previous.capture_index.map(|index| index + 1) == delivery.capture_index
        }
        // After a gap, a reader waits for a keyframe.
        (Payload::Picture(reference), Payload::Picture(picture)) => {
            !delivery.frame.gap
                && picture.frame.checked_sub(picture.reference_distance.into())
                    == Some(reference.frame)
                && (reference.is_transcoded, reference.size)
                    == (picture.is_transcoded, picture.size)
                && previous.frame.incarnation == delivery.frame.incarnation
        }
        _ => false,
    };
    has_reference && previous.frame.rendition == delivery.frame.rendition
}
