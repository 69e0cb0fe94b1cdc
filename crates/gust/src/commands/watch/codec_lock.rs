//! Keeps automatic switching within one video codec, since an MP4 track cannot change it.

use std::sync::Arc;

use gust_log::{Manifest, Rendition};
use gust_media::InitSegment;
use gust_viewer::{Play, RenditionChoice};

#[derive(Default)]
pub struct CodecLock {
    /// The codec of the first video that was played.
    codec: Option<String>,
    manifest: Option<Arc<Manifest>>,
}

impl CodecLock {
    /// Returns the choice that suits the manifest of `play`, if that manifest is new.
    pub fn update_choice(&mut self, play: &Play) -> Option<RenditionChoice> {
        let played = play.rendition.as_ref();
        if self.codec.is_none() {
            let init = played.map(|played| &played.get_description().init);
            self.codec =
                find_video_codec(init.or(play.part.init.as_ref().map(|init| init.bytes()))?);
        }
        let manifest = &played?.manifest;
        if self.manifest.replace(manifest.clone()).as_ref() == Some(manifest) {
            return None;
        }
        let choice = limit_choice(&manifest.renditions, |rendition| {
            find_video_codec(&rendition.init).is_none_or(|codec| Some(codec) == self.codec)
        });
        if let RenditionChoice::AutoBelow(name) = &choice {
            tracing::info!("{name} has another codec; to play it, pass --rendition {name}");
        }
        Some(choice)
    }
}

/// Returns the sample entry type, such as `avc1`.
fn find_video_codec(init: &[u8]) -> Option<String> {
    let mime_type = InitSegment::parse(init.to_vec().into()).ok()?.mime_type;
    let codecs = mime_type.strip_prefix("video/mp4; codecs=\"")?;
    Some(codecs.split('.').next()?.into())
}

/// Returns the widest choice that plays only `renditions` that are `is_usable`.
fn limit_choice(
    renditions: &[Rendition],
    is_usable: impl Fn(&Rendition) -> bool,
) -> RenditionChoice {
    match renditions.iter().rfind(|rendition| !is_usable(rendition)) {
        None => RenditionChoice::Auto,
        Some(_) if is_usable(&renditions[0]) => RenditionChoice::Highest,
        Some(rendition) => RenditionChoice::AutoBelow(rendition.name.clone()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn choice_excludes_the_other_codec() {
        let renditions = [1080, 720, 360].map(|height| Rendition {
            name: format!("{height}p"),
            width: height,
            height,
            init: Default::default(),
        });
        for (usable_heights, expected) in [
            (&[1080, 720, 360][..], RenditionChoice::Auto),
            (&[720, 360], RenditionChoice::AutoBelow("1080p".into())),
            (&[1080], RenditionChoice::Highest),
        ] {
            let is_usable = |rendition: &Rendition| usable_heights.contains(&rendition.height);
            assert_eq!(limit_choice(&renditions, is_usable), expected);
        }
    }
}
