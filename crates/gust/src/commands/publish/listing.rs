//! The options that put a show in directories.

use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use gust_log::{DirectoryListing, MAX_THUMBNAIL_LENGTH, Thumbnail};

use super::thumbnail::Thumbnails;
use crate::exit::UsageError;

#[derive(Args)]
pub struct ListingOptions {
    /// Put the show in `gust list` and in directories. Otherwise it is unlisted, but not secret
    #[arg(long)]
    listed: bool,
    /// Category in directories, up to 40 characters
    #[arg(long, requires = "listed")]
    category: Option<String>,
    /// Spoken language, such as en or pt-BR
    #[arg(long, requires = "listed", value_name = "TAG")]
    language: Option<String>,
    /// JPEG file of up to 48 KiB for directories [default: a frame of the video each minute, if ffmpeg is installed]
    #[arg(long, requires = "listed", value_name = "FILE")]
    thumbnail: Option<PathBuf>,
}

impl ListingOptions {
    pub fn to_listing(&self) -> Result<Option<DirectoryListing>, UsageError> {
        let [category, language] =
            [&self.category, &self.language].map(|text| text.as_deref().unwrap_or_default());
        (self.listed)
            .then(|| DirectoryListing::new(category, language))
            .transpose()
            .map_err(|error| UsageError(error.to_string()))
    }

    pub fn open_thumbnails(&self) -> anyhow::Result<Thumbnails> {
        let Some(path) = &self.thumbnail else {
            return Ok(match self.listed {
                true => Thumbnails::from_video(),
                false => Thumbnails::default(),
            });
        };
        let image = std::fs::read(path)
            .with_context(|| format!("cannot read the thumbnail {}", path.display()))?;
        Thumbnail::check_image(&image).map_err(|_| {
            UsageError(format!(
                "--thumbnail needs a JPEG file of at most {MAX_THUMBNAIL_LENGTH} bytes; {} is not one, and has {} bytes",
                path.display(),
                image.len()
            ))
        })?;
        Ok(Thumbnails::from_image(image))
    }
}
