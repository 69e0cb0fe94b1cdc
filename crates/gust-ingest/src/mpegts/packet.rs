//! The header and adaptation field of a transport packet (section 2.4.3).

pub(super) const PACKET_SIZE: usize = 188;
pub(super) const SYNC_BYTE: u8 = 0x47;

/// A longer step in the timestamps is that of another clock rather than of a loss: 10 s.
pub(super) const MAX_LOSS_TICKS: i64 = 900_000;

/// What the continuity counter of a packet says.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Continuity {
    Kept,
    /// It has restarted together with that of the program association table, as in the next file or segment.
    Restarted,
    /// The same, but the counter of the table has merely wrapped, as it also does beside one loss in 128.
    PossiblyRestarted,
    /// It has another value than the next, for no known reason.
    Broken,
}

pub(super) struct Packet<'a> {
    pub pid: u16,
    /// A PES packet or a section starts in the payload.
    pub is_unit_start: bool,
    pub is_scrambled: bool,
    /// The continuity counter, and the clock, may have any value.
    pub is_discontinuous: bool,
    pub counter: u8,
    pub is_random_access: bool,
    /// The multiplexer had too few bytes to fill the packet.
    pub is_stuffed: bool,
    /// A packet without one does not advance the counter.
    pub payload: Option<&'a [u8]>,
}

impl<'a> Packet<'a> {
    /// Returns `None` for a damaged packet.
    pub fn parse(bytes: &'a [u8; PACKET_SIZE]) -> Option<Self> {
        let [_, high, low, control, ..] = *bytes;
        if high & 0x80 != 0 {
            return None;
        }
        let (field, payload) = match control & 0x20 {
            0 => (None, &bytes[4..]),
            _ => (bytes[5..].split_at_checked(bytes[4].into()))
                .map(|(field, payload)| (Some(field), payload))?,
        };
        let flags = field.and_then(<[u8]>::first).copied().unwrap_or(0);
        Some(Self {
            pid: read_pid([high, low]),
            is_unit_start: high & 0x40 != 0,
            is_scrambled: control & 0xc0 != 0,
            is_discontinuous: flags & 0x80 != 0,
            counter: control & 0x0f,
            is_random_access: flags & 0x40 != 0,
            is_stuffed: field.is_some_and(|field| {
                flags == 0 || skip_optional_fields(field).is_some_and(|rest| !rest.is_empty())
            }),
            payload: (control & 0x10 != 0).then_some(payload),
        })
    }
}

pub(super) fn read_pid(bytes: [u8; 2]) -> u16 {
    u16::from_be_bytes(bytes) & 0x1fff
}

/// Returns the stuffing bytes of an adaptation field.
fn skip_optional_fields(field: &[u8]) -> Option<&[u8]> {
    let (&flags, rest) = field.split_first()?;
    // Two clock references and a splice countdown.
    let mut rest =
        rest.get(6 * (flags & 0x18).count_ones() as usize + usize::from(flags & 0x04 != 0)..)?;
    // Private data and an extension.
    for _ in 0..(flags & 0x03).count_ones() {
        rest = rest.get(1 + usize::from(*rest.first()?)..)?;
    }
    Some(rest)
}

/// Rounds ticks of the 90 kHz clock to a frame's timestamp, which is modulo 2^32.
pub(super) fn convert_to_ms(ticks: i64) -> u32 {
    ticks.wrapping_add(45).div_euclid(90) as u32
}
