//! Lets a browser's H.264 decoder start at any sync picture, and keeps it running under a still one.

use bytes::Bytes;

use crate::bits::{encode_golomb, pack_bits};
use crate::h264::{
    NAL_PPS, NAL_SLICE, OrderCountType, ParameterSets, SliceHeader, add_emulation_prevention,
    join_units, split_sample,
};
use crate::mp4::Sample;

/// An SEI message that says that decoding is exact from this picture on.
const RECOVERY_POINT_UNIT: Bytes = Bytes::from_static(&[6, 6, 1, 0xc4, 0x80]);
/// Twice the largest decoded picture buffer: by then every picture before the entry is released.
const MAX_ENTRY_DISTANCE: u32 = 32;

/// Follows the pictures that one decoder receives, from its first.
#[derive(Debug, Default)]
pub(super) struct H264Adapter {
    sets: ParameterSets,
    /// The frame number of the last reference picture in decode order, and how many precede it.
    last_reference: Option<(u32, u32)>,
    /// The picture that is presented last, and its time.
    newest_picture: Option<(i64, SliceHeader)>,
    /// The time and frame number of the reference picture that is presented last.
    newest_reference: Option<(i64, u32)>,
}

impl H264Adapter {
    /// Takes the next picture in decode order, which is presented at `time`. No pixel changes.
    ///
    /// Chromium starts only at an IDR picture or at a recovery point with no delay. It also fails if
    /// a slice releases a picture from before the start, as those in an open group of pictures do.
    pub fn adapt_picture(&mut self, sample: &mut Sample, time: i64) {
        let (mut units, mut is_changed, mut is_first_slice) = (Vec::new(), false, true);
        for unit in split_sample(sample.data.clone()) {
            self.sets.add_unit(&unit);
            let Some(header) = SliceHeader::parse(&unit, &self.sets) else {
                units.push(unit);
                continue;
            };
            if std::mem::take(&mut is_first_slice) {
                self.track_picture(header, time);
                is_changed = sample.is_sync && !header.is_idr;
                units.extend(is_changed.then_some(RECOVERY_POINT_UNIT));
            }
            let repaired = (self.last_reference)
                .filter(|&(_, distance)| distance < MAX_ENTRY_DISTANCE)
                .and_then(|(_, distance)| header.remove_distant_releases(&unit, distance));
            is_changed |= repaired.is_some();
            units.push(repaired.unwrap_or(unit));
        }
        if is_changed {
            sample.data = join_units(&units).into();
        }
    }

    /// Returns a picture that copies the newest reference picture, and that no other depends on: one
    /// run of skipped macroblocks. Its own parameter set selects CAVLC, whatever the stream uses.
    pub fn encode_repeat(&self) -> Option<Bytes> {
        let (_, header) = self.newest_picture?;
        let sequence_set = header.sequence_set;
        if sequence_set.has_colour_planes {
            return None;
        }
        let set_id = encode_golomb(self.sets.find_unused_picture_set_id()?);
        let (zero, unset, stop_bit) = (encode_golomb(0), (1, 0), (1, 1));
        // Section 7.3.2.2, with one reference picture and no optional syntax.
        let mut picture_set = vec![(3, 3), (5, NAL_PPS.into()), set_id];
        picture_set.extend([
            encode_golomb(sequence_set.id),
            (2, 0),
            zero,
            zero,
            zero,
            (3, 0),
        ]);
        picture_set.extend([zero, zero, zero, (3, 0), stop_bit]);

        // Section 7.3.3, for a P slice.
        let length = sequence_set.frame_number_length;
        let frame_number = (self.last_reference?.0 + 1) % (1 << length);
        let mut slice = vec![
            (8, NAL_SLICE.into()),
            zero,
            zero,
            set_id,
            (length, frame_number),
        ];
        slice.extend(sequence_set.allows_fields.then_some(unset));
        match sequence_set.order_count_type {
            OrderCountType::LowBits(length) => {
                slice.push((length, (header.order_count + 1) % (1 << length)));
            }
            OrderCountType::Delta => slice.push(zero),
            OrderCountType::Implicit => {}
        }
        slice.push(unset);
        match sequence_set.subtract_frame_numbers(frame_number, self.newest_reference?.1) {
            0 | 1 => slice.push(unset),
            // A B-frame is first in the default reference list.
            distance => slice.extend([(1, 1), zero, encode_golomb(distance - 1), encode_golomb(3)]),
        }
        slice.push(zero);
        // A skip run may exceed the 32 bits of one field, so its leading zeros are separate.
        let (run_length, run) = encode_golomb(sequence_set.macroblock_count);
        slice.extend([(run_length / 2, 0), (run_length / 2 + 1, run), stop_bit]);
        let units = [picture_set, slice].map(|fields| add_emulation_prevention(&pack_bits(fields)));
        Some(join_units(&units).into())
    }

    fn track_picture(&mut self, header: SliceHeader, time: i64) {
        if self.newest_picture.is_none_or(|(newest, _)| time > newest) {
            self.newest_picture = Some((time, header));
        }
        if !header.is_reference {
            return;
        }
        if self
            .newest_reference
            .is_none_or(|(newest, _)| time > newest)
        {
            self.newest_reference = Some((time, header.frame_number));
        }
        let distance = match self.last_reference {
            _ if header.is_idr => MAX_ENTRY_DISTANCE,
            None => 0,
            Some((last, distance)) => {
                distance + (header.sequence_set).subtract_frame_numbers(header.frame_number, last)
            }
        };
        self.last_reference = Some((header.frame_number, distance.min(MAX_ENTRY_DISTANCE)));
    }
}
