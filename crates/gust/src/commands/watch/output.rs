//! Writes payloads on a blocking thread, so that a stalled reader never stalls the connections.

use std::fs::File;
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use gust_media::{OutputError, OutputWriter, PlayedPart};
use gust_viewer::Play;
use tokio::task::JoinHandle;

/// Time for the last write at shutdown. A pipe's reader may never take it.
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// A file or pipe with at most one part in flight.
#[derive(Default)]
pub struct Output {
    /// `None` discards the payload, unless `write` has the writer.
    writer: Option<OutputWriter>,
    is_regular_file: bool,
    has_gap: bool,
    write: Option<JoinHandle<io::Result<OutputWriter>>>,
}

pub enum WriteOutcome {
    Written,
    /// The player at the other end of the pipe has exited.
    ReaderClosed,
}

impl Output {
    pub fn open(path: Option<&Path>) -> anyhow::Result<Self> {
        let file: Option<File> = match path {
            Some(path) if path != Path::new("-") => Some(
                crate::output_file::create_output_file(path)
                    .with_context(|| format!("cannot create the output file {}", path.display()))?,
            ),
            None if io::stdout().is_terminal() => {
                tracing::info!(
                    "verifying without output; to play the stream, pipe it to a player or pass --web"
                );
                None
            }
            // `Stdout` buffers by line, which would hold back the end of each part.
            _ => Some(io::stdout().as_fd().try_clone_to_owned()?.into()),
        };
        Ok(Self {
            is_regular_file: (file.as_ref().map(File::metadata).transpose()?)
                .is_some_and(|metadata| metadata.is_file()),
            writer: file.map(OutputWriter::new),
            ..Self::default()
        })
    }

    /// Keeps a pipe free of the placeholder for video, which a viewer of the audio alone never gets.
    pub fn select_audio_only(&mut self) {
        self.writer
            .iter_mut()
            .for_each(OutputWriter::omit_late_tracks);
    }

    pub fn is_regular_file(&self) -> bool {
        self.is_regular_file
    }

    pub fn is_writing(&self) -> bool {
        self.write.is_some()
    }

    /// Starts writing `play`. The previous write must have finished.
    pub fn start_write(&mut self, play: &Play) {
        let Some(mut writer) = self.writer.take() else {
            return;
        };
        if std::mem::take(&mut self.has_gap) {
            writer.handle_gap();
        }
        let part = PlayedPart::from(play);
        let write_part = move || writer.write_part(part).map(|()| writer);
        self.write = Some(tokio::task::spawn_blocking(write_part));
    }

    pub fn handle_gap(&mut self) {
        self.has_gap = true;
    }

    /// Waits for the write in flight, or forever if there is none. Cancel-safe.
    pub async fn finish_write(&mut self) -> anyhow::Result<WriteOutcome> {
        let Some(write) = &mut self.write else {
            return std::future::pending().await;
        };
        let result = write.await?;
        self.write = None;
        match result.map(|writer| self.writer = Some(writer)) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                Ok(WriteOutcome::ReaderClosed)
            }
            result => result
                .map(|()| WriteOutcome::Written)
                .context("cannot write the output"),
        }
    }

    /// Fails if a regular file lacks some of the media that it was given, or a pipe all. No write may be in flight.
    pub fn check_file(self) -> anyhow::Result<()> {
        match self.writer.map_or(Ok(()), OutputWriter::finish_output) {
            result if self.is_regular_file => result.context("the output file is incomplete"),
            result @ Err(OutputError::NoKeyframe) => result.context("the output is empty"),
            _ => Ok(()),
        }
    }

    /// Ends the output at a signal. Fails if a regular file lacks media that could have been decoded.
    pub async fn close(mut self) -> anyhow::Result<()> {
        if !self.is_regular_file {
            if self.is_writing()
                && let Ok(result) = tokio::time::timeout(CLOSE_TIMEOUT, self.finish_write()).await
            {
                result?;
            }
            return Ok(());
        }
        if self.is_writing() {
            self.finish_write().await?;
        }
        match self.writer.map_or(Ok(()), OutputWriter::finish_output) {
            Err(OutputError::NoKeyframe) => Ok(()),
            result => result.context("the output file is incomplete"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use gust_media::transmux::{Tag, Transmuxer};

    use super::*;

    /// Writes half a second of mono AAC at `sample_rate` to `output`, as a new encoder connection.
    fn write_audio(output: &mut Output, sample_rate: u32) {
        let arguments =
            format!("-v error -f lavfi -i sine=r={sample_rate}:d=0.5 -c:a aac -f flv -");
        let file = std::process::Command::new("ffmpeg")
            .args(arguments.split(' '))
            .output()
            .unwrap();
        let mut tags = bytes::Bytes::from(file.stdout).slice(13..);
        let mut transmuxer = Transmuxer::new(Duration::from_secs(1));
        while let Some(tag) = Tag::take_from(&mut tags) {
            transmuxer.push_tag(tag, Instant::now()).unwrap();
        }
        transmuxer.flush();
        let chunk = transmuxer.poll_chunk().unwrap();
        let part = PlayedPart {
            payload: chunk.data,
            is_keyframe: true,
            needs_init: true,
            init: Some(chunk.init),
            ..PlayedPart::default()
        };
        output.writer.as_mut().unwrap().write_part(part).unwrap();
    }

    #[tokio::test]
    async fn shutdown_completes_a_file_whose_aac_format_has_changed() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut output = Output::open(Some(file.path())).unwrap();
        write_audio(&mut output, 44_100);
        write_audio(&mut output, 48_000);
        output.close().await.unwrap();
        assert_eq!(&std::fs::read(&file).unwrap()[28..32], b"mdat");
    }

    #[tokio::test]
    async fn shutdown_fails_if_the_file_could_not_hold_all_media() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut output = Output::open(Some(file.path())).unwrap();
        write_audio(&mut output, 48_000);
        let part = PlayedPart {
            payload: bytes::Bytes::from_static(b"a byte stream"),
            ..PlayedPart::default()
        };
        output.writer.as_mut().unwrap().write_part(part).unwrap();
        let error = output.close().await.unwrap_err();
        assert!(format!("{error:#}").contains("the output file is incomplete"));
    }

    #[test]
    fn pipe_has_a_video_placeholder_unless_only_the_audio_is_selected() {
        for is_audio_only in [false, true] {
            let (reader, writer) = io::pipe().unwrap();
            let writer = Some(OutputWriter::new(std::os::fd::OwnedFd::from(writer).into()));
            let mut output = Output {
                writer,
                ..Output::default()
            };
            if is_audio_only {
                output.select_audio_only();
            }
            let read = std::thread::spawn(|| {
                Vec::from_iter(io::Read::bytes(io::BufReader::new(reader)).flatten())
            });
            write_audio(&mut output, 48_000);
            drop(output);
            let has_video = read.join().unwrap().windows(4).any(|kind| kind == b"avc1");
            assert_eq!(has_video, !is_audio_only);
        }
    }

    #[test]
    fn pipe_that_gets_video_without_a_keyframe_is_an_error() {
        let mut output = Output::open(Some(Path::new("/dev/null"))).unwrap();
        let part = PlayedPart {
            needs_init: true,
            ..PlayedPart::default()
        };
        output.writer.as_mut().unwrap().write_part(part).unwrap();
        let error = output.check_file().unwrap_err();
        assert!(format!("{error:#}").contains("no keyframe"));
    }
}
