//! Prints one line per event of a channel: `cargo run -p gust-net --example watch -- 'gust://...'`

use gust_net::client::Watcher;
use gust_viewer::{StartAt, ViewerConfig, ViewerEvent, ViewerState};
use gust_wire::ShareLink;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let link: ShareLink = std::env::args()
        .nth(1)
        .ok_or("usage: watch SHARE_LINK")?
        .parse()?;
    let mut watcher = Watcher::new(ViewerConfig::new(&link.network))?;
    watcher.watch(link.channel, StartAt::Live);
    loop {
        match watcher.next_event().await {
            ViewerEvent::Play(play) => {
                let (position, length) = (play.part.header.position, play.part.payload.len());
                println!(
                    "part {position}: {length} verified bytes, {} ms old",
                    play.lag_ms
                );
            }
            ViewerEvent::Gap(gap) => println!("gap from {} to {}", gap.first, gap.last),
            ViewerEvent::State(ViewerState::Ended) => return Ok(()),
            ViewerEvent::State(state) => println!("state: {}", state.as_str()),
            ViewerEvent::Raid { target } => watcher.watch(target, StartAt::Live),
            ViewerEvent::Warning(warning) => eprintln!("warning: {warning}"),
            _ => {}
        }
    }
}
