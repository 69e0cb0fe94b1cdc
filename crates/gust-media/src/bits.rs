//! Bit fields of codec headers. Every read returns `None` at the end of the input.

use bitstream_io::{BigEndian, BitRead, BitWrite};

pub(crate) struct BitReader<'a> {
    reader: bitstream_io::BitReader<&'a [u8], BigEndian>,
    position: u32,
}

impl<'a> BitReader<'a> {
    pub fn new(data: &'a [u8]) -> Self {
        Self {
            reader: bitstream_io::BitReader::new(data),
            position: 0,
        }
    }

    /// Returns the number of bits consumed.
    pub fn get_position(&self) -> u32 {
        self.position
    }

    /// Reads up to 32 bits.
    pub fn read_bits(&mut self, bit_count: u32) -> Option<u32> {
        self.position += bit_count;
        self.reader.read_var(bit_count).ok()
    }

    pub fn read_flag(&mut self) -> Option<bool> {
        Some(self.read_bits(1)? == 1)
    }

    pub fn skip_bits(&mut self, bit_count: u32) -> Option<()> {
        self.position += bit_count;
        self.reader.skip(bit_count).ok()
    }

    /// Reads a flag and, if it is set, skips `bit_count` bits.
    pub fn skip_optional(&mut self, bit_count: u32) -> Option<()> {
        let is_present = self.read_bits(1)?;
        self.skip_bits(is_present * bit_count)
    }

    /// Reads an unsigned Exp-Golomb code (H.264 section 9.1).
    pub fn read_golomb(&mut self) -> Option<u32> {
        let mut flags = std::iter::from_fn(|| self.read_flag()).take(32);
        let zero_count = flags.position(|is_set| is_set)? as u32;
        Some((1 << zero_count) - 1 + self.read_bits(zero_count)?)
    }

    pub fn skip_golombs(&mut self, count: u32) -> Option<()> {
        (0..count).try_for_each(|_| self.read_golomb().map(drop))
    }
}

/// Returns the bit count and the value of the unsigned Exp-Golomb code of `value`.
pub(crate) fn encode_golomb(value: u32) -> (u32, u32) {
    (2 * (value + 1).ilog2() + 1, value + 1)
}

/// Packs pairs of a bit count and a value that fits it, and pads the last byte with zeros.
pub(crate) fn pack_bits(fields: impl IntoIterator<Item = (u32, u32)>) -> Vec<u8> {
    let mut writer = bitstream_io::BitWriter::<_, BigEndian>::new(Vec::new());
    fields
        .into_iter()
        .try_for_each(|(bit_count, value)| writer.write_var(bit_count, value))
        .and_then(|()| writer.byte_align())
        .expect("each value fits its bit count");
    writer.into_writer()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golomb_code_at_the_end_of_the_input_is_absent() {
        let mut bits = BitReader::new(&[0b0001_0011]);
        let codes = [(); 3].map(|()| bits.read_golomb());
        assert_eq!(codes, [Some(8), Some(0), None]);
    }
}
