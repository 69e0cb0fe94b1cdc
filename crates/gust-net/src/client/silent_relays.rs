//! Names the relays whose silence keeps a fetch from delivering or ruling out video.

use gust_log::Advertisement;

/// Returns `message`, followed by `relays` and the remedy if there are any.
pub fn append_silent_relays(message: &str, relays: &[Advertisement]) -> String {
    if relays.is_empty() {
        return message.into();
    }
    let lines = relays.iter().map(|relay| {
        format!(
            "\n  {} at {} in domain {}",
            relay.id(),
            relay.address,
            relay.domain()
        )
    });
    format!(
        "{message}\nthese holders did not answer; try again once they are back:{}",
        String::from_iter(lines)
    )
}
