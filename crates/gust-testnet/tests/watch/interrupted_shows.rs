//! `gust fetch` of an event whose publisher was killed and restarted.

use gust_testnet::{FetchOutcome, run_fetch};
use gust_viewer::fetch::Bound;

use crate::fixture::Channel;

fn fetch_range(channel: &mut Channel, from: Bound, to: Option<Bound>) -> FetchOutcome {
    let (config, id) = (channel.configure_viewer(), channel.id);
    channel.run_task(run_fetch(config, id, from, to))
}

#[test]
fn default_fetch_after_a_crash_names_the_command_that_saves_every_part() {
    let mut channel = Channel::start(0);
    let unrelated = channel.start_show();
    channel.finish_show(unrelated, 3);
    channel.run_for_seconds(5);
    let first = channel.start_show();
    channel.run_for_seconds(6);
    channel.kill_publisher(first);
    channel.run_for_seconds(12);
    let second = channel.restart_show(first);
    channel.finish_show(second, 8);

    let last_part = fetch_range(&mut channel, Bound::LastBroadcast, None);
    let note = last_part.messages.concat();
    let words = Vec::from_iter(note.split([' ', '`']));
    let [from, to] = ["--from", "--to"].map(|option| {
        let index = words.iter().position(|&word| word == option).expect(&note);
        Bound::Sequence(words[index + 1].parse().unwrap())
    });
    let whole = fetch_range(&mut channel, from, Some(to));
    let get_range = |outcome: &FetchOutcome| {
        [outcome.segments.first(), outcome.segments.last()].map(|it| it.unwrap().id.sequence)
    };
    let first_sequence = channel.list_parts(&[first])[0].header.position.sequence;
    assert_eq!(
        get_range(&whole),
        [first_sequence, get_range(&last_part)[1]]
    );
    assert_eq!((last_part.exit_code, whole.exit_code), (0, 0));
}
