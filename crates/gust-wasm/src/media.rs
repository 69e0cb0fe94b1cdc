//! Turns the parts that a session plays into fragments for Media Source Extensions or WebCodecs.

use gust_media::{CaptionDecoder, FragmentAssembler, Mp4Error, PlayedPart, PlayerAdapter};
use gust_viewer::GapReason;
use wasm_bindgen::prelude::wasm_bindgen;

use crate::output::{FinalGap, Fragment, Gap, Media};

/// Media that is further behind the headers has a delivery problem.
const MAX_BACKLOG_MS: u64 = 3000;
/// A longer step between the capture times of consecutive fragments is a stall of the encoder.
const MAX_CAPTURE_STEP_MS: u64 = 1000;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(thread_local_v2, js_namespace = navigator, js_name = userAgent)]
    static USER_AGENT: String;
}

/// The browser interface that decodes a stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Decoding {
    MediaSource,
    WebCodecs,
}

pub struct MediaStream {
    decoding: Decoding,
    captions: CaptionDecoder,
    assembler: FragmentAssembler,
    adapter: PlayerAdapter,
    /// The newest media that a verified header announces.
    head_capture_time_ms: u64,
    /// The capture time at which the last fragment ended.
    end_capture_time_ms: Option<u64>,
    /// Why parts are missing since that fragment.
    gap_reason: Option<&'static str>,
    /// The capture time up to which parts were skipped or discarded since that fragment.
    missing_until_ms: Option<u64>,
    /// The capture time of the newest media, if some was discarded since the last displayed frame.
    undisplayed_time_ms: Option<u64>,
}

impl MediaStream {
    pub fn new(decoding: Decoding) -> Self {
        Self {
            decoding,
            captions: CaptionDecoder::default(),
            assembler: FragmentAssembler::default(),
            adapter: match decoding {
                Decoding::MediaSource => {
                    PlayerAdapter::for_browser(USER_AGENT.with(|agent| agent.contains("Chrome/")))
                }
                Decoding::WebCodecs => PlayerAdapter::for_decoders(),
            },
            head_capture_time_ms: 0,
            end_capture_time_ms: None,
            gap_reason: None,
            missing_until_ms: None,
            undisplayed_time_ms: None,
        }
    }

    pub fn decoding(&self) -> Decoding {
        self.decoding
    }

    pub fn handle_header(&mut self, capture_time_ms: u64) {
        self.head_capture_time_ms = self.head_capture_time_ms.max(capture_time_ms);
    }

    pub fn handle_gap(&mut self, reason: &'static str) {
        self.assembler.handle_gap();
        self.gap_reason.get_or_insert(reason);
    }

    /// Handles a part that lacks the media of its rendition. Unlike a gap, the next part links to it.
    pub fn handle_omission(&mut self) {
        self.assembler.restart_at_keyframe();
        self.gap_reason
            .get_or_insert(GapReason::Unavailable.as_str());
    }

    /// Handles a gap that ends in `last_sequence`, and that may be followed by no part.
    pub fn handle_gap_until(&mut self, reason: GapReason, last_sequence: u64) {
        self.handle_gap(reason.as_str());
        self.missing_until_ms = Some(last_sequence.saturating_add(1).saturating_mul(1000));
    }

    /// Returns why parts are missing since the last fragment.
    pub fn gap_reason(&self) -> Option<&'static str> {
        self.gap_reason
    }

    /// Returns what is missing after the last fragment, once. The next fragment's gap then excludes it.
    pub fn take_final_gap(&mut self) -> Option<FinalGap> {
        let end_capture_time_ms = self.missing_until_ms.take()?;
        if let Some(end_ms) = &mut self.end_capture_time_ms {
            *end_ms = end_capture_time_ms;
        }
        Some(FinalGap {
            end_capture_time_ms,
            reason: self.gap_reason.take().unwrap_or("encoder"),
        })
    }

    pub fn handle_displayed(&mut self) {
        self.undisplayed_time_ms = None;
    }

    /// Returns whether media keeps up with the headers, and only the lack of a keyframe stops the picture.
    pub fn is_awaiting_keyframe(&self) -> bool {
        self.undisplayed_time_ms.is_some_and(|time_ms| {
            self.head_capture_time_ms.saturating_sub(time_ms) < MAX_BACKLOG_MS
        })
    }

    pub fn push_part(
        &mut self,
        part: PlayedPart,
        capture_time_ms: u64,
        is_audio_removed: bool,
    ) -> Result<Vec<Fragment>, Mp4Error> {
        self.adapter.set_audio_removed(is_audio_removed);
        let is_discarded = self.assembler.needs_keyframe() && !part.is_keyframe;
        if !part.payload.is_empty() && (is_discarded || self.undisplayed_time_ms.is_some()) {
            self.undisplayed_time_ms = Some(capture_time_ms);
        }
        let has_media = !part.payload.is_empty();
        let assembled = self.assembler.push_part(part)?;
        if !self.assembler.needs_keyframe() {
            self.missing_until_ms = None;
        } else if has_media {
            self.missing_until_ms = Some(capture_time_ms);
        }
        let mut fragments = Vec::new();
        for fragment in assembled {
            let source_start = fragment.find_presentation_start();
            let caption = self.captions.push_fragment(&fragment);
            let Some(fragment) = self.adapter.adapt_fragment(fragment) else {
                continue;
            };
            // One interruption is one gap, however many ranges the viewer declares for it.
            // A revocation can skip sequences and no media.
            let reason = self.gap_reason.take().unwrap_or("encoder");
            let gap = (fragment.is_discontinuity.then_some(reason))
                .zip(self.end_capture_time_ms)
                .map(|(reason, end_ms)| Gap {
                    reason,
                    seconds: capture_time_ms.saturating_sub(end_ms) as f64 / 1000.0,
                });
            // The adapter moves the first picture after a splice. Otherwise it may prepend older pictures.
            let is_after_stall = (self.end_capture_time_ms)
                .is_some_and(|end_ms| capture_time_ms.saturating_sub(end_ms) > MAX_CAPTURE_STEP_MS);
            let display_start = match fragment.is_discontinuity {
                true => fragment.find_presentation_start(),
                false => source_start.filter(|_| is_after_stall),
            };
            let duration_ms = (fragment.time.end - fragment.time.start).as_millis() as u64;
            self.end_capture_time_ms = Some(capture_time_ms.saturating_add(duration_ms));
            let media = match self.decoding {
                Decoding::MediaSource => Media::Boxes {
                    data: fragment.encode_boxes(),
                    init: fragment.is_keyframe.then(|| fragment.init.data.clone()),
                },
                Decoding::WebCodecs => {
                    let [video, audio] = fragment.split_frames().map(|track| track.map(Into::into));
                    Media::Frames { video, audio }
                }
            };
            fragments.push(Fragment {
                media,
                caption,
                is_keyframe: fragment.is_keyframe,
                is_discontinuity: fragment.is_discontinuity,
                has_new_init: fragment.has_new_init,
                has_video: fragment.has_video(),
                mime_type: fragment.init.mime_type.clone(),
                orientation: fragment.init.get_orientation(),
                rendition: None,
                start_seconds: fragment.time.start.as_secs_f64(),
                end_seconds: fragment.time.end.as_secs_f64(),
                display_seconds: display_start.unwrap_or(fragment.time.start).as_secs_f64(),
                capture_time_ms: capture_time_ms as f64,
                backlog_ms: self.head_capture_time_ms.saturating_sub(capture_time_ms),
                sequence: 0,
                is_preroll: false,
                gap,
            });
        }
        Ok(fragments)
    }
}
