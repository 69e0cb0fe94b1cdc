//! Sends a live part as a [`PartDelta`] if its predecessor was the connection's last part of that channel.
//!
//! The delta frame depends only on the part, so a relay encodes it once for all subscribers. Each end of a
//! connection keeps a [`DeltaContext`], which the frames that are really written keep equal.

use gust_log::{Part, PartDelta, SignedHeader};

use crate::frame::split_frame;
use crate::{FRAME_PREFIX_LENGTH, FrameError, LiveMessage, Message, decode_frame};

/// The live protocol, and a number that no [`LiveMessage`] has.
const DELTA_CODE: [u8; 2] = [2, 254];
/// Most channels in a context. The parts of further ones may be sent whole.
const MAX_CHANNEL_COUNT: usize = 32;

/// The first bytes of a header's hash.
type HeaderTag = [u8; 4];

/// The last live part of each channel in one direction of a connection.
#[derive(Debug, Default)]
pub struct DeltaContext {
    /// In the order in which the channels were added.
    headers: Vec<(HeaderTag, SignedHeader)>,
}

impl DeltaContext {
    /// Records that a live part with `header` is written next. Returns whether its delta frame may stand for it.
    pub fn record_sent(&mut self, header: &SignedHeader) -> bool {
        let index = (header.previous)
            .and_then(|link| self.find_index(get_tag(link.hash)))
            .filter(|&index| PartDelta::is_expandable(header, &self.headers[index].1));
        self.insert_header(header);
        index.is_some()
    }

    /// Like [`decode_frame`], and expands a delta frame. One whose predecessor was skipped as
    /// [`Message::Unknown`] is unknown too.
    pub fn decode_frame(&mut self, buffer: &[u8]) -> Result<Option<(Message, usize)>, FrameError> {
        let decoded = match split_frame(buffer)? {
            Some((DELTA_CODE, fields, length)) => Some((self.expand_delta(fields)?, length)),
            _ => decode_frame(buffer)?,
        };
        if let Some((Message::Live(LiveMessage::Part(part)), _)) = &decoded {
            self.insert_header(&part.header);
        }
        Ok(decoded)
    }

    fn expand_delta(&self, fields: &[u8]) -> Result<Message, FrameError> {
        let (tag, delta): (HeaderTag, PartDelta) =
            postcard::from_bytes(fields).map_err(|_| FrameError::Malformed)?;
        Ok(self.find_index(tag).map_or(Message::Unknown, |index| {
            LiveMessage::Part(delta.expand_part(&self.headers[index].1)).into()
        }))
    }

    fn find_index(&self, tag: HeaderTag) -> Option<usize> {
        self.headers.iter().position(|entry| entry.0 == tag)
    }

    fn insert_header(&mut self, header: &SignedHeader) {
        let entry = (get_tag(header.hash()), header.clone());
        match (self.headers.iter_mut()).find(|(_, other)| other.channel == header.channel) {
            Some(previous) => *previous = entry,
            None => {
                if self.headers.len() == MAX_CHANNEL_COUNT {
                    self.headers.remove(0);
                }
                self.headers.reserve_exact(1);
                self.headers.push(entry);
            }
        }
    }
}

/// Encodes the frame that stands for the live `part` where [`DeltaContext::record_sent`] allows it.
pub fn encode_delta_frame(part: &Part) -> Vec<u8> {
    let content = build_content(part);
    let length = measure_content(&content);
    let mut frame = Vec::with_capacity(length);
    frame.extend_from_slice(&((length - FRAME_PREFIX_LENGTH) as u32).to_le_bytes());
    postcard::to_extend(&content, &mut frame)
        .expect("a delta has only types that postcard encodes");
    frame
}

/// Returns the length of the frame of `message` amid a stream of live parts, if that is a delta frame.
pub fn measure_delta_frame(message: &Message) -> Option<usize> {
    match message {
        Message::Live(LiveMessage::Part(part)) if part.header.position.part > 0 => {
            Some(measure_content(&build_content(part)))
        }
        _ => None,
    }
}

fn build_content(part: &Part) -> ([u8; 2], HeaderTag, PartDelta) {
    let tag = part.header.previous.map(|link| get_tag(link.hash));
    let delta = PartDelta::from_part_without_digest(part);
    (DELTA_CODE, tag.unwrap_or_default(), delta)
}

fn measure_content(content: &([u8; 2], HeaderTag, PartDelta)) -> usize {
    let length = postcard::serialized_size(content);
    FRAME_PREFIX_LENGTH + length.expect("a delta has only types that postcard encodes")
}

fn get_tag(hash: gust_log::Hash) -> HeaderTag {
    let [first, second, third, fourth, ..] = hash.0;
    [first, second, third, fourth]
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::{create_session_key, create_stream, derive_key};
    use gust_log::{ChannelVerifier, Payload};

    use super::*;
    use crate::{MessageType, encode_frame};

    fn create_parts(channel_index: u64) -> Vec<Part> {
        let key = create_session_key(&derive_key("channel", channel_index), 1, 10..=20);
        create_stream(&key, 10..=11, 0)
    }

    /// Sends `parts` over one connection, and returns whether each was a delta.
    fn transfer_parts(parts: &[Part]) -> Vec<bool> {
        let (mut sender, mut receiver) = (DeltaContext::default(), DeltaContext::default());
        let transfer_part = |part: &Part| {
            let whole = encode_frame(&LiveMessage::Part(part.clone()).into());
            let is_delta = sender.record_sent(&part.header);
            let frame = if is_delta {
                encode_delta_frame(part)
            } else {
                whole.clone()
            };
            let (message, length) = receiver.decode_frame(&frame).unwrap().unwrap();
            assert_eq!((encode_frame(&message), length), (whole, frame.len()));
            is_delta
        };
        parts.iter().map(transfer_part).collect()
    }

    #[test]
    fn only_the_first_part_of_a_segment_is_sent_whole() {
        let parts = create_parts(0);
        assert_eq!(
            transfer_parts(&parts),
            [false, true, true, true, true].repeat(2)
        );
        let frame = encode_delta_frame(&parts[1]);
        assert_eq!(frame.len() - parts[1].payload.len(), 81);
        let message = LiveMessage::Part(parts[1].clone()).into();
        assert_eq!(measure_delta_frame(&message), Some(frame.len()));
        assert_eq!(MessageType::from_code(DELTA_CODE), MessageType::UNKNOWN);
    }

    #[test]
    fn parts_arrive_unchanged_in_any_order_and_from_any_number_of_channels() {
        let mut random = fastrand::Rng::with_seed(1);
        for channel_count in [1, 3, MAX_CHANNEL_COUNT, 2 * MAX_CHANNEL_COUNT] {
            let streams = Vec::from_iter((0..channel_count as u64).map(create_parts));
            let mut parts = Vec::from_iter(
                (0..10).flat_map(|index| streams.iter().map(move |parts| parts[index].clone())),
            );
            let delta_count = transfer_parts(&parts)
                .iter()
                .filter(|&&is_delta| is_delta)
                .count();
            assert!(channel_count > MAX_CHANNEL_COUNT || delta_count == 8 * channel_count);
            for _ in 0..20 {
                let [first, second] = [(); 2].map(|()| random.usize(..parts.len()));
                parts.swap(first, second);
                parts.insert(first, parts[second].clone());
                transfer_parts(&parts);
            }
        }
    }

    #[test]
    fn an_altered_part_stays_altered_and_a_changed_delta_fails_verification() {
        let mut parts = create_parts(0);
        let frame = encode_delta_frame(&parts[1]);
        let verifier = ChannelVerifier::new(parts[0].header.channel);
        for bit in 0..8 * frame.len() {
            let (mut context, mut changed) = (DeltaContext::default(), frame.clone());
            context.record_sent(&parts[0].header);
            changed[bit / 8] ^= 1 << (bit % 8);
            if let Ok(Some((Message::Live(LiveMessage::Part(part)), _))) =
                context.decode_frame(&changed)
            {
                assert!(part == parts[1] || verifier.clone().verify_part(part).is_err());
            }
        }
        parts[1].payload = Payload::new("altered");
        assert!(transfer_parts(&parts)[1]);
    }

    #[test]
    fn a_delta_without_its_predecessor_is_skipped() {
        let frame = encode_delta_frame(&create_parts(0)[1]);
        let decoded = DeltaContext::default().decode_frame(&frame);
        assert_eq!(decoded, Ok(Some((Message::Unknown, frame.len()))));
    }
}
