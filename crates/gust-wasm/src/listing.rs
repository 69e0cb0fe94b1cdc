//! Verifies the entries of a directory.

use gust_log::{BroadcastState, ChannelControl, Delegated, ListedChannel, Thumbnail};
use gust_wire::ShareLink;
use serde::Serialize;
use tsify::Tsify;
use wasm_bindgen::prelude::*;

/// What a streamer has signed about a listed show.
#[derive(Serialize, Tsify)]
#[serde(rename_all = "camelCase")]
pub struct VerifiedListing {
    channel: String,
    #[tsify(optional)]
    name: Option<String>,
    #[tsify(optional)]
    title: Option<String>,
    #[tsify(optional)]
    category: Option<String>,
    #[tsify(optional)]
    language: Option<String>,
    /// Unix seconds.
    started_at: f64,
    #[tsify(optional, type = "Uint8Array<ArrayBuffer>")]
    image: Option<bytes::Bytes>,
}

/// Verifies the `records` of an open, listed show of the channel and network of `link`, and its `thumbnail`.
#[wasm_bindgen(js_name = verifyListing, unchecked_return_type = "VerifiedListing")]
pub fn verify_listing(
    link: &str,
    records: &[u8],
    thumbnail: Option<Vec<u8>>,
) -> Result<JsValue, JsError> {
    let ShareLink { channel, network } = link.parse()?;
    let mut control = ChannelControl::new(channel).with_network(network.id());
    let record =
        postcard::from_bytes::<ListedChannel>(records)?.verify(network.id(), &mut control)?;
    if record.state > BroadcastState::Interrupted
        || control.is_revoked(record.serial())
        || control.is_compromised()
    {
        return Err(JsError::new("the show is closed, revoked or compromised"));
    }
    let mut image = None;
    if let Some(bytes) = thumbnail {
        let thumbnail: Delegated<Thumbnail> = postcard::from_bytes(&bytes)?;
        thumbnail.verify_for_show(&record, control.floor())?;
        image = Some(thumbnail.image.clone());
    }
    let (profile, listing) = (control.profile(), record.listing.as_ref());
    let first_title = Some(&*record.title).filter(|title| !title.is_empty());
    Ok(serde_wasm_bindgen::to_value(&VerifiedListing {
        channel: channel.to_string(),
        name: profile.name().map(String::from),
        title: profile.title().or(first_title).map(String::from),
        category: listing.and_then(|it| it.category()).map(String::from),
        language: listing.and_then(|it| it.language()).map(String::from),
        started_at: record.show.first_sequence as f64,
        image,
    })?)
}
