//! Finds the end of a raw AAC-LC frame, which states no length (ISO/IEC 14496-3 section 4.4.2).

use bytes::Bytes;

use super::tables::{Codebook, SCALE_FACTOR_CODEBOOK, SPECTRUM_CODEBOOKS, get_band_widths};
use super::{
    AacConfig, END, LOW_FREQUENCY, OBJECT_TYPE_LOW_COMPLEXITY, PAIR, PROGRAM_CONFIG, SINGLE,
    read_program_config,
};
use crate::bits::BitReader;

/// Values of `id_syn_ele`.
const DATA_STREAM: u32 = 4;
const FILL: u32 = 6;
const EIGHT_SHORT_SEQUENCE: u32 = 2;
const NOISE_CODEBOOK: usize = 13;
/// From this codebook on, a codeword holds two coefficients instead of four.
const FIRST_PAIR_CODEBOOK: usize = 5;

/// The content of `ics_info`.
struct Windows {
    is_short: bool,
    group_lengths: Vec<u32>,
    /// Those of the bands that are transmitted.
    band_widths: &'static [u8],
}

impl AacConfig {
    /// Returns the frames of `data`, or `None` unless it consists of whole frames of this configuration.
    pub fn split_frames(&self, mut data: Bytes) -> Option<Vec<Bytes>> {
        if self.core_object_type != OBJECT_TYPE_LOW_COMPLEXITY || self.samples_per_frame != 1024 {
            return None;
        }
        let mut frames = Vec::new();
        while !data.is_empty() {
            frames.push(data.split_to(self.measure_frame(&data)?));
        }
        Some(frames)
    }

    fn measure_frame(&self, data: &[u8]) -> Option<usize> {
        let (bits, mut channel_count) = (&mut BitReader::new(data), 0);
        loop {
            match bits.read_bits(3)? {
                SINGLE | LOW_FREQUENCY => {
                    bits.skip_bits(4)?;
                    self.skip_channel(bits, None)?;
                    channel_count += 1;
                }
                PAIR => {
                    self.skip_channel_pair(bits)?;
                    channel_count += 2;
                }
                DATA_STREAM => {
                    let is_aligned = bits.read_bits(5)? & 1 == 1;
                    let length = read_escaped_length(bits, 8, 255)?;
                    skip_bytes(bits, is_aligned, length)?;
                }
                PROGRAM_CONFIG => {
                    read_program_config(bits, data)?;
                    skip_bytes(bits, true, 0)?;
                    let comment_length = bits.read_bits(8)?;
                    skip_bytes(bits, true, comment_length)?;
                }
                FILL => {
                    let length = read_escaped_length(bits, 4, 14)?;
                    skip_bytes(bits, false, length)?;
                }
                END if channel_count == self.get_channel_count().max(1) => {
                    return Some(bits.get_position().div_ceil(8) as usize);
                }
                _ => return None,
            }
        }
    }

    fn skip_channel_pair(&self, bits: &mut BitReader) -> Option<()> {
        let mut common_windows = None;
        if bits.read_bits(5)? & 1 == 1 {
            let windows = common_windows.insert(self.read_windows(bits)?);
            let has_mid_side_mask = bits.read_bits(2)? == 1;
            let band_count = windows.group_lengths.len() * windows.band_widths.len();
            bits.skip_bits(band_count as u32 * u32::from(has_mid_side_mask))?;
        }
        (0..2).try_for_each(|_| self.skip_channel(bits, common_windows.as_ref()))
    }

    fn read_windows(&self, bits: &mut BitReader) -> Option<Windows> {
        let is_short = bits.read_bits(4)? >> 1 == EIGHT_SHORT_SEQUENCE;
        let band_count = bits.read_bits(if is_short { 4 } else { 6 })? as usize;
        let mut group_lengths = vec![1];
        if is_short {
            for _ in 1..8 {
                match bits.read_flag()? {
                    true => *group_lengths.last_mut()? += 1,
                    false => group_lengths.push(1),
                }
            }
        } else {
            bits.read_flag().filter(|has_prediction| !has_prediction)?;
        }
        let band_widths =
            get_band_widths(self.sample_rate)[usize::from(is_short)].get(..band_count)?;
        Some(Windows {
            is_short,
            group_lengths,
            band_widths,
        })
    }

    /// Skips an `individual_channel_stream`.
    fn skip_channel(&self, bits: &mut BitReader, common_windows: Option<&Windows>) -> Option<()> {
        bits.skip_bits(8)?;
        let windows = match common_windows {
            Some(windows) => windows,
            None => &self.read_windows(bits)?,
        };
        let bands = read_sections(bits, windows)?;
        let mut has_noise = false;
        for &(codebook, _) in bands.iter().filter(|(codebook, _)| *codebook > 0) {
            match codebook == NOISE_CODEBOOK && !std::mem::replace(&mut has_noise, true) {
                true => bits.skip_bits(9)?,
                false => skip_codeword(bits, &SCALE_FACTOR_CODEBOOK)?,
            }
        }
        if bits.read_flag()? {
            let pulse_count = bits.read_bits(2)? + 1;
            bits.skip_bits(6 + 9 * pulse_count)?;
        }
        if bits.read_flag()? {
            skip_noise_shaping(bits, windows.is_short)?;
        }
        bits.read_flag()
            .filter(|has_gain_control| !has_gain_control)?;
        for (number, coefficient_count) in bands {
            if let Some(codebook) = SPECTRUM_CODEBOOKS.get(number.wrapping_sub(1)) {
                let dimension = if number < FIRST_PAIR_CODEBOOK { 4 } else { 2 };
                (0..coefficient_count / dimension)
                    .try_for_each(|_| skip_codeword(bits, codebook))?;
            }
        }
        Some(())
    }
}

/// Returns the codebook and the number of coefficients of each band in each group of windows.
fn read_sections(bits: &mut BitReader, windows: &Windows) -> Option<Vec<(usize, u32)>> {
    let (mut bands, field_size) = (Vec::new(), if windows.is_short { 3 } else { 5 });
    for group_length in &windows.group_lengths {
        let mut remaining = windows.band_widths;
        while !remaining.is_empty() {
            let codebook = bits.read_bits(4)? as usize;
            loop {
                let band_count = bits.read_bits(field_size)? as usize;
                let widths = remaining.split_off(..band_count)?.iter();
                bands.extend(widths.map(|&width| (codebook, u32::from(width) * group_length)));
                if band_count < (1 << field_size) - 1 {
                    break;
                }
            }
        }
    }
    Some(bands)
}

/// Skips `tns_data`.
fn skip_noise_shaping(bits: &mut BitReader, is_short: bool) -> Option<()> {
    let (window_count, count_size, length_size, order_size) =
        if is_short { (8, 1, 4, 3) } else { (1, 2, 6, 5) };
    for _ in 0..window_count {
        let filter_count = bits.read_bits(count_size)?;
        let resolution = 3 + u32::from(filter_count > 0 && bits.read_flag()?);
        for _ in 0..filter_count {
            bits.skip_bits(length_size)?;
            if let order @ 1.. = bits.read_bits(order_size)? {
                let compression = bits.read_bits(2)? & 1;
                bits.skip_bits(order * (resolution - compression))?;
            }
        }
    }
    Some(())
}

fn skip_codeword(bits: &mut BitReader, codebook: &Codebook) -> Option<()> {
    // The index of the first codeword of each length, and the distance from that codeword.
    let (mut first_index, mut offset) = (0, 0);
    for count in codebook.length_counts.iter().copied().map(usize::from) {
        offset = 2 * offset + bits.read_bits(1)? as usize;
        if offset < count {
            let get_count = |digits: &[u8]| {
                digits
                    .get(first_index + offset)
                    .map_or(0, |digit| digit - b'0')
            };
            bits.skip_bits(get_count(codebook.sign_counts).into())?;
            return (0..get_count(codebook.escape_counts)).try_for_each(|_| {
                let prefix_length = (0..=8).find(|_| bits.read_flag() == Some(false))?;
                bits.skip_bits(prefix_length + 4)
            });
        }
        (first_index, offset) = (first_index + count, offset - count);
    }
    None
}

/// A field of `bit_count` ones is followed by a byte that counts from `escape_base`.
fn read_escaped_length(bits: &mut BitReader, bit_count: u32, escape_base: u32) -> Option<u32> {
    match bits.read_bits(bit_count)? {
        length if length.count_ones() == bit_count => Some(escape_base + bits.read_bits(8)?),
        length => Some(length),
    }
}

fn skip_bytes(bits: &mut BitReader, is_aligned: bool, byte_count: u32) -> Option<()> {
    let padding = bits.get_position().wrapping_neg() % 8;
    bits.skip_bits(padding * u32::from(is_aligned) + 8 * byte_count)
}
