//! How an output falls short of the stream.

use crate::Mp4Error;

/// Why an output lacks some of the media that it was given.
#[derive(Debug, thiserror::Error)]
pub enum OutputError {
    /// No fragment could be written.
    #[error("the video has no keyframe, so none of it can be decoded")]
    NoKeyframe,
    /// Fragments were skipped up to the next keyframe.
    #[error("the streamer signed malformed video: {0}")]
    Malformed(#[from] Mp4Error),
    /// A track was omitted, because it appeared after the header had gone down a pipe.
    #[error(
        "the stream added a track ({0}), which this pipe cannot carry; restart the player, or write to a file"
    )]
    AddedTrack(String),
    /// Samples were omitted, because their track was declared with another codec.
    #[error(
        "the stream changed from {0} to {1}, which one MP4 track cannot hold; save the two ranges separately, with `gust fetch --from --to`"
    )]
    ChangedCodec(String, String),
    /// The pictures from this second on have another rotation than their track.
    #[error(
        "the rotation of the video changes after {0} s, which one MP4 track cannot hold; save the two ranges separately, with `gust fetch --from --to`"
    )]
    ChangedRotation(u64),
    /// The AAC format changes, and the file could not be given a sample entry for each.
    #[error(
        "the AAC format changes, and the file keeps ADTS headers, which only some players accept: {0}; \
         save the ranges separately, with `gust fetch --from --to`"
    )]
    KeptAdts(std::io::Error),
    /// One broadcast is video, and another is not.
    #[error(
        "the range holds both video and a byte stream, which one file cannot hold; save them separately"
    )]
    MixedPayloads,
}
