//! Tells a stream with a constant frame rate, in which a long interval can only be a loss.

use crate::codec::h264::PictureOrder;

/// `pic_order_cnt_lsb` counts fields.
const ORDER_COUNT_STEP: i64 = 2;

#[derive(Default)]
pub(super) struct CadenceDetector {
    presentation_time_us: i64,
    /// The sum and the count of the decode intervals, without those that span several pictures.
    total_interval_us: i64,
    interval_count: i64,
    /// Whether time has once advanced differently from the count of pictures, as in a pause.
    is_variable: bool,
}

impl CadenceDetector {
    /// Takes each picture. `orders` has that of its predecessor and its own, if one may refer to the
    /// other. Returns the mean interval, if the encoder has so far coded a picture for each and
    /// the presentation time has advanced like the decode time.
    pub fn record_picture(
        &mut self,
        presentation_time_us: i64,
        interval_us: i64,
        orders: Option<[&PictureOrder; 2]>,
    ) -> Option<i64> {
        let advance_us = presentation_time_us
            - std::mem::replace(&mut self.presentation_time_us, presentation_time_us);
        let [previous, order] = orders.filter(|_| interval_us > 0)?;
        let mean_us =
            self.total_interval_us.checked_div(self.interval_count).unwrap_or(interval_us);
        if interval_us < 2 * mean_us {
            self.total_interval_us += interval_us;
            self.interval_count += 1;
        }
        let picture_count = (advance_us + mean_us / 2).div_euclid(mean_us);
        let (error, modulus) = match previous.count.zip(order.count) {
            Some(((first, _), (last, modulus))) => {
                (last - first - ORDER_COUNT_STEP * picture_count, modulus)
            }
            None => (
                i64::from(order.frame_number) - i64::from(previous.frame_number) - picture_count,
                order.frame_number_modulus.into(),
            ),
        };
        self.is_variable |= error % modulus != 0;
        // A drop moves both times at one picture. With B-frames, a pause moves the decode time later.
        (!self.is_variable && advance_us > interval_us / 2).then_some(mean_us)
    }
}
