//! Names the relays whose silence keeps a command from ruling out further video.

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
        "{message}\nthese relays did not answer; try again once they are back, or have the network's authority run `gust network deny ID` for those that have left:{}",
        String::from_iter(lines)
    )
}
