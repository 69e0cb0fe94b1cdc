//! Times the pictures that have no timestamp: those after the first of a video message, and those that MPEG-TS
//! sends without one. They follow the last timestamp at the frame rate, and are presented in the order that the
//! bitstream states.

use super::frame::{Content, Frame};
use super::picture::{Picture, PictureKind, TimedPicture};
use super::timing::{DEFAULT_FRAME_DURATION_MS, MAX_FRAME_DURATION_MS};

/// Bounds the pictures that wait for a timestamp while the frame rate is unknown.
const MAX_WAITING_COUNT: usize = 256;

#[derive(Debug, Default)]
pub(super) struct PictureTimer {
    /// Pictures whose duration the next timestamp will show.
    waiting: Vec<TimedPicture>,
    /// The first of them has a timestamp.
    is_first_stated: bool,
    /// The last stated time, and the number of pictures from it on.
    stated_time: Option<(u64, usize)>,
    frame_duration_ms: Option<f64>,
    /// The decode time, the order count and the presentation time of the last picture that was timed.
    previous: (f64, Option<u32>, f64),
    /// The latest presentation time so far.
    presented_until_ms: f64,
    /// The picture order count rises by 1 for each frame, instead of 2.
    has_odd_order_count: bool,
}

impl PictureTimer {
    /// Adds the `pictures` of `frame`, whose timestamp maps to `time_ms`, and returns those whose times are now known.
    pub fn push_message(
        &mut self,
        pictures: Vec<Picture>,
        time_ms: u64,
        frame: &Frame,
    ) -> Vec<TimedPicture> {
        let (
            Content::Coded {
                composition_offset_ms: offset_ms,
                ..
            },
            false,
        ) = (frame.content, pictures.is_empty())
        else {
            return Vec::new();
        };
        let mut orders = pictures.iter().filter_map(|picture| picture.order);
        self.has_odd_order_count |=
            orders.any(|order| order.count % 2 == 1 && !order.allows_fields);
        let mut timed = Vec::new();
        if frame.has_timestamp {
            self.measure_frame_duration(time_ms);
            timed = self.take_waiting();
            (self.stated_time, self.is_first_stated) = (Some((time_ms, 0)), true);
        }
        if let Some((_, count)) = &mut self.stated_time {
            *count += pictures.len();
        }
        self.waiting
            .extend(pictures.into_iter().map(|picture| TimedPicture {
                picture,
                time_ms,
                offset_ms,
            }));
        // A longer wait would look like a still.
        let max_count = (self.frame_duration_ms).map_or(MAX_WAITING_COUNT, |duration_ms| {
            ((MAX_FRAME_DURATION_MS as f64 / duration_ms) as usize).min(MAX_WAITING_COUNT)
        });
        let is_due = match frame.has_timestamp {
            true => self.waiting.len() == 1,
            false => self.waiting.len() >= max_count,
        };
        if is_due {
            timed.append(&mut self.take_waiting());
        }
        timed
    }

    /// Returns the waiting pictures, timed by the last known frame rate.
    pub fn take_waiting(&mut self) -> Vec<TimedPicture> {
        let mut pictures = std::mem::take(&mut self.waiting);
        let duration_ms = self
            .frame_duration_ms
            .unwrap_or(DEFAULT_FRAME_DURATION_MS as f64);
        let mut is_stated = std::mem::take(&mut self.is_first_stated);
        let frames = pictures
            .iter_mut()
            .filter(|timed| timed.picture.kind != PictureKind::Continuation);
        for timed in frames {
            let (order, (previous_decoded_ms, previous_count, previous_ms)) =
                (timed.picture.order, self.previous);
            let (decoded_at_ms, presented_at_ms) = if std::mem::take(&mut is_stated) {
                let time_ms = timed.time_ms as f64;
                (time_ms, time_ms + f64::from(timed.offset_ms))
            } else {
                let presented_at_ms = match order.filter(|order| !order.is_idr).zip(previous_count)
                {
                    Some((order, previous_count)) => {
                        let shift = u32::BITS - order.bit_count;
                        let step =
                            (order.count.wrapping_sub(previous_count) << shift) as i32 >> shift;
                        let frame_step = if self.has_odd_order_count { 1.0 } else { 2.0 };
                        previous_ms + f64::from(step) / frame_step * duration_ms
                    }
                    None => self.presented_until_ms + duration_ms,
                };
                (previous_decoded_ms + duration_ms, presented_at_ms)
            };
            self.previous = (
                decoded_at_ms,
                order.map(|order| order.count),
                presented_at_ms,
            );
            self.presented_until_ms = match timed.picture.kind {
                PictureKind::Sync(_) => presented_at_ms,
                _ => self.presented_until_ms.max(presented_at_ms),
            };
            timed.time_ms = decoded_at_ms.round() as u64;
            timed.offset_ms = (presented_at_ms - decoded_at_ms).round() as i32;
        }
        pictures
    }

    /// Divides the step from the last stated time to `time_ms` among the pictures in between.
    fn measure_frame_duration(&mut self, time_ms: u64) {
        if let Some((stated_ms, count @ 2..)) = self.stated_time
            && stated_ms < time_ms
        {
            let duration_ms = (time_ms - stated_ms) as f64 / count as f64;
            let is_pause = |previous_ms: &f64| {
                duration_ms > (2.0 * previous_ms).max(MAX_FRAME_DURATION_MS as f64)
            };
            self.frame_duration_ms = self
                .frame_duration_ms
                .filter(is_pause)
                .or(Some(duration_ms));
        }
    }
}
