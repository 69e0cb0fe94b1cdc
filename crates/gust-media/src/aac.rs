//! The `AudioSpecificConfig` of AAC (ISO/IEC 14496-3 section 1.6.2), and frames derived from it.

#[cfg(not(target_arch = "wasm32"))]
mod frame;
#[cfg(not(target_arch = "wasm32"))]
mod tables;

use crate::bits::{BitReader, pack_bits};

/// Sample rates by `samplingFrequencyIndex`.
pub(crate) const SAMPLE_RATES: [u32; 13] = [
    96_000, 88_200, 64_000, 48_000, 44_100, 32_000, 24_000, 22_050, 16_000, 12_000, 11_025, 8_000,
    7_350,
];
#[cfg(not(target_arch = "wasm32"))]
pub(crate) const OBJECT_TYPE_LOW_COMPLEXITY: u32 = 2;
const OBJECT_TYPES_HIGH_EFFICIENCY: [u32; 2] = [5, 29];
const OBJECT_TYPES_LOW_DELAY: [u32; 2] = [23, 39];

/// Values of `id_syn_ele`.
const SINGLE: u32 = 0;
const PAIR: u32 = 1;
const LOW_FREQUENCY: u32 = 3;
const PROGRAM_CONFIG: u32 = 5;
const END: u32 = 7;

/// The type and instance tag of a channel element.
type Element = (u32, u32);

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct AacConfig {
    /// The object type that the RFC 6381 codec string names.
    pub object_type: u32,
    /// The object type, sample rate and frame length describe the core codec of HE-AAC.
    pub core_object_type: u32,
    pub sample_rate: u32,
    pub samples_per_frame: u32,
    pub channel_configuration: u32,
    /// The channel configuration field starts at this bit.
    channel_field_position: u32,
    /// The channel elements of a frame.
    elements: Vec<Element>,
    /// With channel configuration 0, the program config element in the form that a frame carries.
    pub program_config: Vec<u8>,
}

impl AacConfig {
    pub fn parse(data: &[u8]) -> Option<Self> {
        let mut bits = BitReader::new(data);
        let object_type = read_object_type(&mut bits).filter(|&object_type| object_type > 0)?;
        let sample_rate = read_sample_rate(&mut bits)?;
        let channel_field_position = bits.get_position();
        let channel_configuration = bits.read_bits(4)?;
        let mut core_object_type = object_type;
        if OBJECT_TYPES_HIGH_EFFICIENCY.contains(&object_type) {
            read_sample_rate(&mut bits)?;
            core_object_type = read_object_type(&mut bits)?;
        }
        let is_short_frame = bits.read_flag().unwrap_or(false);
        let is_low_delay = OBJECT_TYPES_LOW_DELAY.contains(&core_object_type);
        let (elements, program_config) = match channel_configuration {
            0 => bits
                .skip_optional(14)
                .and_then(|()| bits.skip_bits(1))
                .and_then(|()| read_program_config(&mut bits, data))
                .unwrap_or_default(),
            _ => (list_standard_elements(channel_configuration), Vec::new()),
        };
        Some(Self {
            object_type,
            core_object_type,
            sample_rate,
            samples_per_frame: if is_short_frame { 960 } else { 1024 } >> u32::from(is_low_delay),
            channel_configuration,
            channel_field_position,
            elements,
            program_config,
        })
    }

    pub fn get_channel_count(&self) -> u32 {
        let count_channels = |&(kind, _): &(u32, u32)| if kind == PAIR { 2 } else { 1 };
        self.elements.iter().map(count_channels).sum()
    }

    /// Returns a frame in which no channel has a scale factor band.
    pub fn encode_silent_frame(&self) -> Vec<u8> {
        const CHANNEL_STREAM: (u32, u32) = (22, 0);
        let fields = self.elements.iter().flat_map(|&(kind, tag)| match kind {
            PAIR => vec![(3, kind), (4, tag), (1, 0), CHANNEL_STREAM, CHANNEL_STREAM],
            _ => vec![(3, kind), (4, tag), CHANNEL_STREAM],
        });
        pack_bits(fields.chain([(3, END)]))
    }

    /// Makes `data`, the source of this configuration, name the standard layout that is closest to
    /// its program config element.
    pub fn write_standard_layout(&self, data: &mut [u8]) {
        let layout = self.get_channel_count().clamp(1, 7);
        for index in 0..4 {
            let position = self.channel_field_position + index;
            data[position as usize / 8] |=
                ((layout >> (3 - index) & 1) << (7 - position % 8)) as u8;
        }
    }

    /// Returns how many bytes [`Self::wrap_in_adts`] puts before a frame.
    #[cfg(not(target_arch = "wasm32"))]
    pub fn measure_adts_prefix(&self) -> usize {
        7 + self.program_config.len()
    }

    /// Returns `frame` after an ADTS header, or `None` if that header cannot describe it.
    #[cfg(not(target_arch = "wasm32"))]
    pub fn wrap_in_adts(&self, frame: &[u8]) -> Option<Vec<u8>> {
        let rate_index = SAMPLE_RATES
            .iter()
            .position(|&rate| rate == self.sample_rate)?;
        let length = self.measure_adts_prefix() + frame.len();
        let is_expressible = (1..=4).contains(&self.core_object_type)
            && self.channel_configuration < 8
            && length < 1 << 13;
        is_expressible.then(|| {
            let header = pack_bits([
                (16, 0xfff1),
                (2, self.core_object_type - 1),
                (4, rate_index as u32),
                (4, self.channel_configuration),
                (17, length as u32),
                (13, 0x1ffc),
            ]);
            [&header, &self.program_config, frame].concat()
        })
    }
}

fn read_object_type(bits: &mut BitReader) -> Option<u32> {
    match bits.read_bits(5)? {
        31 => Some(32 + bits.read_bits(6)?),
        object_type => Some(object_type),
    }
}

fn read_sample_rate(bits: &mut BitReader) -> Option<u32> {
    match bits.read_bits(4)? {
        15 => bits.read_bits(24).filter(|&rate| rate > 0),
        index => SAMPLE_RATES.get(index as usize).copied(),
    }
}

/// Table 1.19.
fn list_standard_elements(channel_configuration: u32) -> Vec<Element> {
    let kinds: &[u32] = match channel_configuration {
        1 => &[SINGLE],
        2 => &[PAIR],
        3 => &[SINGLE, PAIR],
        4 => &[SINGLE, PAIR, SINGLE],
        5 => &[SINGLE, PAIR, PAIR],
        6 => &[SINGLE, PAIR, PAIR, LOW_FREQUENCY],
        11 => &[SINGLE, PAIR, PAIR, SINGLE, LOW_FREQUENCY],
        _ => &[SINGLE, PAIR, PAIR, PAIR, LOW_FREQUENCY],
    };
    let get_tag = |index: usize| {
        kinds[..index]
            .iter()
            .filter(|&&kind| kind == kinds[index])
            .count()
    };
    (0..kinds.len())
        .map(|index| (kinds[index], get_tag(index) as u32))
        .collect()
}

/// Table 4.2. Returns the channel elements, and the element re-encoded without its comment.
/// `bits` reads `data`.
fn read_program_config(bits: &mut BitReader, data: &[u8]) -> Option<(Vec<Element>, Vec<u8>)> {
    let start = bits.get_position();
    bits.skip_bits(10)?;
    let main_count = bits.read_bits(4)? + bits.read_bits(4)? + bits.read_bits(4)?;
    let low_frequency_count = bits.read_bits(2)?;
    let trailer_bit_count = 4 * bits.read_bits(3)? + 5 * bits.read_bits(4)?;
    for bit_count in [4, 4, 3] {
        bits.skip_optional(bit_count)?;
    }
    let mut elements = Vec::new();
    for _ in 0..main_count {
        elements.push((bits.read_bits(1)?, bits.read_bits(4)?));
    }
    for _ in 0..low_frequency_count {
        elements.push((LOW_FREQUENCY, bits.read_bits(4)?));
    }
    bits.skip_bits(trailer_bit_count)?;
    let get_bit = |position: u32| u32::from(data[position as usize / 8] >> (7 - position % 8) & 1);
    let fields = (start..bits.get_position()).map(|position| (1, get_bit(position)));
    let mut element = pack_bits([(3, PROGRAM_CONFIG)].into_iter().chain(fields));
    element.push(0);
    Some((elements, element))
}

/// Returns the bits between the element ID and the comment of the program config element with
/// which `frame` starts.
#[cfg(not(target_arch = "wasm32"))]
pub(crate) fn get_program_config_length(frame: &[u8]) -> Option<u32> {
    let mut bits = BitReader::new(frame);
    bits.read_bits(3).filter(|&kind| kind == PROGRAM_CONFIG)?;
    read_program_config(&mut bits, frame)?;
    Some(bits.get_position() - 3)
}
