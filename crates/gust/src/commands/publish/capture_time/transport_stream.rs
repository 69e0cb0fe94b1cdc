//! Finds the program clock reference in a byte stream, if that is MPEG-TS (ISO/IEC 13818-1).

use std::time::Duration;

const PACKET_LENGTH: usize = 188;
const SYNC_BYTE: u8 = 0x47;
/// Consecutive packets that show a transport stream.
const MIN_PACKET_COUNT: u64 = 8;
const TICKS_PER_SECOND: u32 = 90_000;
const TICK_MODULUS: u64 = 1 << 33;

#[derive(Debug, Default)]
pub struct ClockReader {
    /// Less than one packet.
    unread: Vec<u8>,
    packet_count: u64,
    /// The PID of the first program's clock, and its latest value.
    previous: Option<(u16, u64)>,
    media_time: Duration,
}

impl ClockReader {
    /// Returns the time from the stream's first clock reference to the last one that `bytes` completes.
    pub fn read_clock(&mut self, bytes: &[u8]) -> Option<Duration> {
        self.unread.extend_from_slice(bytes);
        let (mut offset, mut has_reference) = (0, false);
        while let Some(packet) = self.unread[offset..].first_chunk::<PACKET_LENGTH>() {
            if packet[0] != SYNC_BYTE {
                (offset, self.packet_count) = (offset + 1, 0);
                continue;
            }
            (offset, self.packet_count) = (offset + PACKET_LENGTH, self.packet_count + 1);
            if self.packet_count >= MIN_PACKET_COUNT
                && let Some((pid, ticks)) = parse_reference(packet)
                && let (clock_pid, previous_ticks) = self.previous.get_or_insert((pid, ticks))
                && *clock_pid == pid
            {
                let step =
                    ticks.wrapping_sub(std::mem::replace(previous_ticks, ticks)) % TICK_MODULUS;
                // A step back is a discontinuity.
                if step < TICK_MODULUS / 2 {
                    self.media_time += Duration::from_secs(step) / TICKS_PER_SECOND;
                }
                has_reference = true;
            }
        }
        self.unread.drain(..offset);
        has_reference.then_some(self.media_time)
    }
}

/// Returns the PID and the 33-bit base of the clock reference in the packet's adaptation field.
fn parse_reference(packet: &[u8; PACKET_LENGTH]) -> Option<(u16, u64)> {
    let has_reference = packet[3] & 0x20 != 0 && packet[4] >= 7 && packet[5] & 0x10 != 0;
    let pid = u16::from_be_bytes([packet[1], packet[2]]) & 0x1fff;
    has_reference.then_some((pid, u64::from_be_bytes(*packet[6..].first_chunk()?) >> 31))
}
