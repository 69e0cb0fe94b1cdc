//! The pictures of a listed show: a given file, or keyframes that a local ffmpeg converts.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use gust_log::{Manifest, Thumbnail};
use gust_publisher::Chunk;
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::process::create_child_command;

const THUMBNAIL_INTERVAL: Duration = Duration::from_secs(60);
const CONVERSION_TIMEOUT: Duration = Duration::from_secs(20);
/// Fits the picture into 640x360 with square pixels.
const CONVERSION_ARGUMENTS: &str = "-v error -threads 1 -f mp4 -i - -frames:v 1 -an -threads 1 \
    -vf scale=iw*sar:ih,setsar=1,scale=640:360:force_original_aspect_ratio=decrease:out_range=pc,format=yuvj420p \
    -f mjpeg -q:v";
/// The quantizers that are tried until the file is short enough. Only noise needs the last.
const QUANTIZERS: [&str; 3] = ["6", "14", "31"];

/// The default yields no picture.
#[derive(Default)]
pub struct Thumbnails {
    /// When a keyframe is next converted, if any is.
    next_conversion_at: Option<Instant>,
    /// At most one.
    conversions: JoinSet<anyhow::Result<Vec<u8>>>,
    has_warned: bool,
}

impl Thumbnails {
    pub fn from_image(image: Vec<u8>) -> Self {
        Self {
            conversions: JoinSet::from_iter([async { Ok(image) }]),
            ..Self::default()
        }
    }

    pub fn from_video() -> Self {
        Self {
            next_conversion_at: Some(Instant::now()),
            ..Self::default()
        }
    }

    /// Starts to convert `chunk`, if a picture is due and it has a keyframe of video.
    pub fn offer_chunk(&mut self, chunk: &Chunk) {
        let now = Instant::now();
        if chunk.is_keyframe
            && self.next_conversion_at.is_some_and(|time| now >= time)
            && let Some(movie) = extract_movie(chunk)
        {
            self.next_conversion_at = Some(now + THUMBNAIL_INTERVAL);
            (self.conversions).spawn(async {
                timeout(CONVERSION_TIMEOUT, convert_keyframe(movie))
                    .await
                    .context("ffmpeg timed out")?
            });
        }
    }

    /// Waits for a JPEG file that [`Thumbnail::check_image`] accepts. Cancel-safe.
    pub async fn next_image(&mut self) -> Option<Vec<u8>> {
        let result = self.conversions.join_next().await?.ok()?;
        if let Err(error) = &result
            && !std::mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!("directories show no picture of the video: {error:#}; pass --thumbnail");
        }
        result.ok()
    }

    pub fn is_pending(&self) -> bool {
        !self.conversions.is_empty()
    }
}

/// Returns the codec init and the media of the highest quality, unless the stream is opaque.
fn extract_movie(chunk: &Chunk) -> Option<[Bytes; 2]> {
    let init = chunk.init.as_ref()?;
    let Some(manifest) = Manifest::from_init(init).ok()? else {
        return Some([init.clone(), chunk.data.clone()]);
    };
    let mut renditions = manifest.renditions.into_iter().zip(&chunk.renditions);
    let (rendition, media) =
        renditions.find(|(rendition, media)| rendition.height > 0 && !media.data.is_empty())?;
    Some([rendition.init, media.data.clone()])
}

async fn convert_keyframe(movie: [Bytes; 2]) -> anyhow::Result<Vec<u8>> {
    let movie = movie.concat();
    for quantizer in QUANTIZERS {
        let mut command = create_child_command("ffmpeg");
        (command.args(CONVERSION_ARGUMENTS.split_whitespace())).args([quantizer, "-"]);
        (command.stdin(Stdio::piped()).stdout(Stdio::piped())).stderr(Stdio::null());
        let mut child = command.spawn().context("cannot start ffmpeg")?;
        let (mut stdin, movie) = (child.stdin.take().context("ffmpeg has no input")?, &movie);
        // ffmpeg may exit before it has read the later frames.
        let write_movie = async move { stdin.write_all(movie).await };
        let image = tokio::join!(write_movie, child.wait_with_output())
            .1?
            .stdout;
        ensure!(!image.is_empty(), "ffmpeg decodes no picture from it");
        if Thumbnail::check_image(&image).is_ok() {
            return Ok(image);
        }
    }
    bail!("the picture is too large at the lowest quality")
}
