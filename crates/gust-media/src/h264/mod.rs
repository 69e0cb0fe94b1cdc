//! The syntax of H.264 (ITU-T H.264). Section numbers refer to that recommendation.

mod parameter_sets;
mod slice;

use bytes::{Buf, BufMut, Bytes};

pub(crate) use parameter_sets::{OrderCountType, ParameterSets, SequenceSet};
pub(crate) use slice::SliceHeader;

pub(crate) const NAL_SLICE: u8 = 1;
pub(crate) const NAL_IDR_SLICE: u8 = 5;
pub(crate) const NAL_SPS: u8 = 7;
pub(crate) const NAL_PPS: u8 = 8;
/// The length prefix of every NAL unit in a sample.
pub(crate) const LENGTH_SIZE: usize = 4;

pub(crate) fn get_type(unit: &[u8]) -> u8 {
    unit.first().map_or(0, |header| header & 0x1f)
}

/// Yields the NAL units of `sample`, up to one that is truncated.
pub(crate) fn split_sample(mut sample: Bytes) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        let length = sample.try_get_u32().ok()? as usize;
        (length <= sample.len()).then(|| sample.split_to(length))
    })
}

pub(crate) fn join_units(units: &[Bytes]) -> Vec<u8> {
    let mut sample = Vec::with_capacity(units.iter().map(|unit| LENGTH_SIZE + unit.len()).sum());
    for unit in units {
        sample.put_u32(unit.len() as u32);
        sample.put_slice(unit);
    }
    sample
}

/// Returns the raw bytes of an H.264 or HEVC NAL unit.
pub(crate) fn remove_emulation_prevention(data: &[u8]) -> Vec<u8> {
    let is_payload = |&index: &usize| !data[..=index].ends_with(&[0, 0, 3]);
    (0..data.len())
        .filter(is_payload)
        .map(|index| data[index])
        .collect()
}

/// Section 7.4.1.
pub(crate) fn add_emulation_prevention(raw: &[u8]) -> Bytes {
    let mut unit = Vec::with_capacity(raw.len());
    for &byte in raw {
        if byte <= 3 && unit.ends_with(&[0, 0]) {
            unit.push(3);
        }
        unit.push(byte);
    }
    unit.into()
}
