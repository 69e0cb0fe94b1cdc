//! Replays one session against the signing log: P1, P2, and what was on display.

use super::summary::{Counter, Summary};
use super::{Context, format_time};
use crate::history::PlayRun;
use crate::interval::IntervalSet;
use crate::{
    Author, Check, Digest, Entry, KeySerial, MILLISECOND, Position, Property, SessionLog, Sign,
    Slice, Time, ViewerRecord, ViewerState,
};

/// Records of one instant may differ by the rounding of play times and capture times.
pub const ROUNDING_TOLERANCE: Time = 2 * MILLISECOND;

/// What a session released, displayed and reported.
#[derive(Default)]
pub struct Playback {
    /// The index into the signing log and the release time of each play, in index order.
    pub plays: Vec<(usize, Time)>,
    pub first_play_time: Option<Time>,
    /// The parts that a real-speed player displayed, in order.
    pub displayed: Vec<DisplayedPart>,
    /// When the reported state is live.
    pub live: IntervalSet,
    /// When the state first left `starting`.
    pub started_time: Option<Time>,
    /// When skipped media would have been on display: that of a gap, and that dropped by a flush.
    pub skipped: IntervalSet,
}

#[derive(Clone, Copy)]
pub struct DisplayedPart {
    pub display_time: Time,
    pub capture_time: Time,
    /// The duration of its media.
    pub duration: Time,
    release_time: Time,
    /// The part's index into the signing log.
    index: usize,
}

pub fn replay_session(context: &Context, session: &SessionLog, summary: &mut Summary) -> Playback {
    let mut replay = Replay {
        context,
        session,
        summary,
        playback: Playback::default(),
        floor: find_inherited_floor(context, session),
        learned_floors: Vec::new(),
        conflicting_keys: Vec::new(),
        expected: None,
        last_played: None,
        gap_end: None,
        has_flush: false,
        display_delay: None,
        live_since: None,
        rival_capture_times: Vec::new(),
        rendition: None,
    };
    for (time, entry) in &session.entries {
        match entry {
            Entry::Plays(run) => replay.handle_run(*time, run),
            Entry::Other(record) => replay.handle_record(*time, *record),
        }
    }
    replay.finish()
}

/// Returns the highest floor that the client learned in its earlier sessions on this channel.
fn find_inherited_floor(context: &Context, session: &SessionLog) -> KeySerial {
    let floors = &context.client_floors;
    let floors = &floors[floors.partition_point(|&(client, ..)| client < session.info.client)..];
    let earlier = floors.iter().take_while(|&&(client, time, _)| {
        client == session.info.client && time < session.info.join_time
    });
    earlier.map(|&(.., floor)| floor).max().unwrap_or(0)
}

struct Replay<'a> {
    context: &'a Context<'a>,
    session: &'a SessionLog,
    summary: &'a mut Summary,
    playback: Playback,
    floor: KeySerial,
    learned_floors: Vec<(Time, KeySerial)>,
    /// The two keys of each received proof.
    conflicting_keys: Vec<[KeySerial; 2]>,
    /// The position that the next play or gap must start at.
    expected: Option<Position>,
    last_played: Option<&'a Sign>,
    /// The last position of the gap that follows `last_played`.
    gap_end: Option<Position>,
    /// A flush follows `last_played`.
    has_flush: bool,
    /// Display time minus capture time, until the next flush.
    display_delay: Option<Time>,
    live_since: Option<Time>,
    rival_capture_times: Vec<Time>,
    /// The rendition of the newest play that had media.
    rendition: Option<u8>,
}

impl<'a> Replay<'a> {
    fn handle_run(&mut self, first_time: Time, run: &PlayRun) {
        self.playback.first_play_time.get_or_insert(first_time);
        for property in [Property::P1, Property::P2] {
            self.summary
                .add_count(Counter::Checks(property), run.count_plays() as u64);
        }
        let Some(indices) = self.context.channel.resolve_run(run) else {
            let (first, last) = (run.first_position, run.last.position);
            self.report(
                Property::P1,
                first_time,
                &format!("played a part in {first} to {last} that nobody signed for this channel"),
            );
            (self.expected, self.last_played) = (None, None);
            return;
        };
        for (index, time) in indices.into_iter().zip(run.iter_times(first_time)) {
            let (sign_time, sign) = &self.context.channel.signs[index];
            self.check_authenticity(time, *sign_time, sign);
            let slice = self
                .context
                .channel
                .find_slice(sign.part.header, run.rendition);
            if let Some(slice) = slice {
                self.check_rendition(time, sign, run.rendition, slice);
            }
            let length = u64::from(slice.map_or(sign.length, |slice| slice.length));
            self.check_order(time, sign);
            // An empty part has no frame to display.
            if sign.length > 0 {
                self.display_part(time, index);
            }
            self.playback.plays.push((index, time));
            let is_timely = time - sign.capture_time
                <= self
                    .context
                    .convert_bound(self.context.setup.criteria.live_lag_max_s);
            let bucket = self.summary.get_bucket(time);
            bucket.played_bytes += length;
            bucket.timely_bytes += length * u64::from(is_timely);
        }
    }

    fn check_authenticity(&mut self, time: Time, sign_time: Time, sign: &Sign) {
        let (setup, key, position) = (self.context.setup, sign.part.key, sign.part.position);
        let delegation = self
            .context
            .channel
            .delegations
            .get(&(key, sign.session_key))
            .filter(|delegation| delegation.sequences.contains(&position.sequence));
        // A part that was signed just before the expiry stays live for the lag bound, on either clock.
        let expiry_tolerance =
            self.context.convert_bound(setup.criteria.live_lag_max_s) + 2 * setup.clock_error;
        let is_vouched = || {
            self.context
                .channel
                .is_vouched(sign, self.floor, time + setup.clock_uncertainty)
        };
        let (property, problem) = match delegation {
            None => (Property::P1, "that no delegation covers"),
            Some(_) if sign_time > time + setup.clock_uncertainty => {
                (Property::P1, "before it was signed")
            }
            Some(_) if (key < self.floor || self.is_compromised(key)) && is_vouched() => {
                return self.summary.mark_exercised(Check::VouchedPlay, true);
            }
            Some(_) if key < self.floor => (Property::P1, "after learning that the key is revoked"),
            Some(delegation)
                if self.live_since.is_some()
                    && time > delegation.expiry_time + expiry_tolerance =>
            {
                (Property::P1, "as live after the key expired")
            }
            Some(_) if self.is_compromised(key) => {
                (Property::P3, "after receiving a conflict proof for the key")
            }
            Some(_) => return,
        };
        self.report(
            property,
            time,
            &format!("played {position} of key {key} {problem}"),
        );
    }

    /// A decoder can change to another rendition only at one of its keyframes.
    fn check_rendition(&mut self, time: Time, sign: &Sign, rendition: u8, slice: &Slice) {
        if time >= self.context.setup.warmup_end_time {
            *self
                .summary
                .rendition_play_counts
                .entry(rendition)
                .or_default() += 1;
            let is_best = (rendition.checked_sub(1))
                .is_none_or(|higher| !self.is_rendition_carried(time, higher));
            (self.summary).add_count(Counter::BestRenditionPlays, is_best.into());
        }
        let is_switch = slice.length > 0
            && self
                .rendition
                .replace(rendition)
                .is_some_and(|previous| previous != rendition);
        self.summary
            .mark_exercised(Check::RenditionSwitch, is_switch);
        if is_switch && !slice.is_keyframe {
            let message = format!(
                "switched to rendition {rendition} at {}, which is not one of its keyframes",
                sign.part.position
            );
            self.report(Property::P2, time, &message);
        }
    }

    /// Returns whether the viewer's link has the headroom for `rendition` at `time`.
    fn is_rendition_carried(&self, time: Time, rendition: u8) -> bool {
        let (setup, info) = (self.context.setup, &self.session.info);
        let faults = self.context.topology.get_viewer_faults(info.session);
        (setup.rendition_factors.get(usize::from(rendition))).is_some_and(|factor| {
            let mbit_s = setup.get_channel(info.channel).mbit_s * factor;
            let link_mbit_s = setup.link_mbit_s[usize::from(info.link_class)];
            !faults.compute_slow_link(link_mbit_s, mbit_s).contains(time)
        })
    }

    /// A conflict with a revoked key does not taint the other key.
    fn is_compromised(&self, key: KeySerial) -> bool {
        self.conflicting_keys
            .iter()
            .any(|keys| keys.contains(&key) && keys.iter().all(|&key| key >= self.floor))
    }

    fn check_order(&mut self, time: Time, sign: &'a Sign) {
        let position = sign.part.position;
        // Leaving a revoked key's chain needs a flush, and must show as a gap or as a step back.
        // It may lead to a lower position only if a rival had signed the higher one.
        let abandoned = self.last_played.filter(|last| {
            self.has_flush
                && last.part.key < self.floor
                && (self.gap_end.is_some() || position <= last.part.position)
        });
        if let Some(expected) = self.find_mismatch(position) {
            if position > expected || abandoned.is_none_or(|last| last.author == Author::Streamer) {
                self.report(
                    Property::P2,
                    time,
                    &format!("played {position}, expected {expected}"),
                );
            }
        } else if let Some(last) = self
            .last_played
            .filter(|last| last.part.header != sign.part.previous)
        {
            // After an end marker, no viewer can tell the streamer's next broadcast from a thief's.
            let follows_end = last.is_end && sign.part.previous == Digest::default();
            let is_restart = sign.is_discontinuity && (sign.author == last.author || follows_end);
            if !(self.gap_end.is_some() || is_restart) {
                self.report(
                    Property::P2,
                    time,
                    &format!("played {position}, which does not link to the part played before it"),
                );
            }
        }
        self.expected = Some(get_successor(position, sign.is_last));
        self.last_played = Some(sign);
        (self.gap_end, self.has_flush) = (None, false);
    }

    /// Returns the expected position, unless the next play or gap may start at `position`. After a
    /// gap, that is the successor in any branch of a fork.
    fn find_mismatch(&self, position: Position) -> Option<Position> {
        let signs = self.gap_end.map_or(&[][..], |last| {
            self.context.channel.get_signs_between(last, last)
        });
        let is_successor = signs
            .iter()
            .any(|(_, sign)| get_successor(sign.part.position, sign.is_last) == position);
        self.expected
            .filter(|&expected| expected != position && !is_successor)
    }

    fn display_part(&mut self, release_time: Time, index: usize) {
        let (_, sign) = &self.context.channel.signs[index];
        let capture_time = self.context.channel.get_media_time(index);
        let delay = self
            .display_delay
            .filter(|_| !self.session.info.is_lossless)
            .unwrap_or(Time::MIN)
            .max(release_time - capture_time);
        self.display_delay = Some(delay);
        let previous_time = self
            .playback
            .displayed
            .last()
            .map_or(Time::MIN, |part| part.display_time);
        let display_time = previous_time.max(capture_time + delay);
        self.playback.displayed.push(DisplayedPart {
            display_time,
            capture_time: capture_time.min(self.get_capture_limit(release_time, sign)),
            duration: self.get_duration(sign),
            release_time,
            index,
        });
        if sign.author != Author::Streamer {
            self.rival_capture_times.push(capture_time);
        }
    }

    fn get_duration(&self, sign: &Sign) -> Time {
        self.context.setup.offer_duration * self.context.channel.count_offers(sign)
    }

    /// A rival can sign any time, but its part was complete when this viewer first had its header.
    fn get_capture_limit(&self, release_time: Time, sign: &Sign) -> Time {
        if sign.author == Author::Streamer {
            return sign.capture_time;
        }
        let arrivals = self.session.received_headers.iter();
        let arrival_time = arrivals
            .filter(|&&(_, header)| header == sign.part.header)
            .fold(release_time, |earliest, &(time, _)| earliest.min(time));
        arrival_time - self.context.setup.offer_duration
    }

    fn handle_record(&mut self, time: Time, record: ViewerRecord) {
        match record {
            ViewerRecord::Gap { first, last } => self.handle_gap(time, first, last),
            ViewerRecord::Flush => self.handle_flush(time),
            ViewerRecord::State(state) => self.handle_state(time, state),
            ViewerRecord::Learn { floor } => {
                let is_playing = self
                    .last_played
                    .is_some_and(|last| (self.floor..floor).contains(&last.part.key));
                self.summary.mark_exercised(Check::RevokedKey, is_playing);
                self.floor = self.floor.max(floor);
                self.learned_floors.push((time, floor));
            }
            ViewerRecord::Proof { headers } => {
                let signs = self.context.channel.resolve_proof(headers, Time::MAX);
                self.conflicting_keys
                    .extend(signs.map(|signs| signs.map(|sign| sign.part.key)));
            }
            _ => {}
        }
    }

    fn handle_gap(&mut self, time: Time, first: Position, last: Position) {
        let (channel, setup) = (self.context.channel, self.context.setup);
        self.summary.add_count(Counter::Gaps, 1);
        let expected = self.find_mismatch(first).unwrap_or(first);
        let is_open_ended = last.part == Position::END_OF_SEGMENT;
        let highest_named = if is_open_ended {
            Position { part: 0, ..last }
        } else {
            last
        };
        if first != expected || last < first {
            self.report(
                Property::P2,
                time,
                &format!("declared the gap {first} to {last}, expected {expected}"),
            );
        } else if Some(highest_named) > channel.find_head(time + setup.clock_uncertainty) {
            self.report(
                Property::P2,
                time,
                &format!("declared the gap {first} to {last} above the highest signed position"),
            );
        }
        let signs = channel.get_signs_between(first, last);
        let ends_segment = signs
            .iter()
            .any(|(_, sign)| sign.is_last && sign.part.position == last);
        self.expected = Some(get_successor(last, is_open_ended || ends_segment));
        self.gap_end = Some(last);
        // A gap up to a thief's position may cover media that does not exist yet.
        let media = signs
            .iter()
            .filter(|(_, sign)| sign.capture_time <= time)
            .map(|(_, sign)| sign)
            .filter(|sign| sign.author == Author::Streamer && sign.length > 0);
        let captured: IntervalSet = media
            .map(|sign| sign.capture_time..sign.capture_time + self.get_duration(sign))
            .collect();
        // The loss falls where the media would have been on display, or else just before the gap.
        match self
            .playback
            .displayed
            .last()
            .map(|part| part.display_time - part.capture_time)
        {
            Some(mut delay) => {
                // After a flush the player shows the next part at once, so the loss is over by then.
                if let Some(last) = captured.iter().last().filter(|_| self.has_flush) {
                    delay = delay.min(time - last.end);
                }
                self.playback
                    .skipped
                    .extend(captured.trim(delay, -delay).iter());
            }
            None => self
                .playback
                .skipped
                .insert(time - captured.sum_durations()..time),
        }
    }

    fn handle_flush(&mut self, time: Time) {
        let displayed = &mut self.playback.displayed;
        let kept_count = displayed.partition_point(|part| part.display_time <= time);
        if let Some(last) = displayed.drain(kept_count..).next_back() {
            let end_time = last.display_time + last.duration;
            self.playback.skipped.insert(time..end_time);
        }
        self.display_delay = None;
        self.has_flush = true;
    }

    fn handle_state(&mut self, time: Time, state: ViewerState) {
        if let Some(start) = self.live_since.take() {
            self.playback.live.insert(start..time);
        }
        self.live_since = (state == ViewerState::Live).then_some(time);
        if state != ViewerState::Starting {
            self.playback.started_time.get_or_insert(time);
        }
        let deadline = time + self.context.setup.clock_uncertainty;
        if state == ViewerState::Ended
            && !self
                .context
                .channel
                .signs
                .iter()
                .any(|(sign_time, sign)| sign.is_end && *sign_time <= deadline)
        {
            self.report(
                Property::P2,
                time,
                "reported `ended` without a signed end marker",
            );
        }
    }

    fn finish(mut self) -> Playback {
        let leave_time = self.context.get_session_period(self.session).end;
        if let Some(start) = self.live_since {
            self.playback.live.insert(start..leave_time);
        }
        for (time, floor) in std::mem::take(&mut self.learned_floors) {
            let was_buffered = |part: &&DisplayedPart| {
                part.release_time <= time
                    && (time + ROUNDING_TOLERANCE..leave_time).contains(&part.display_time)
            };
            let channel = self.context.channel;
            let mut buffered = self
                .playback
                .displayed
                .iter()
                .filter(was_buffered)
                .map(|part| (part.display_time, &channel.signs[part.index].1));
            if let Some((display_time, sign)) = buffered.find(|&(time, sign)| {
                sign.part.key < floor && !channel.is_vouched(sign, floor, time)
            }) {
                let key = sign.part.key;
                self.report(
                    Property::P1,
                    display_time,
                    &format!(
                        "displayed a buffered part of key {key}, known to be revoked since {}",
                        format_time(time)
                    ),
                );
            }
        }
        let duration = self.context.setup.offer_duration;
        let rival_media: IntervalSet = self
            .rival_capture_times
            .iter()
            .map(|&time| time..time + duration)
            .collect();
        self.summary.max_rival_play_time = self
            .summary
            .max_rival_play_time
            .max(rival_media.sum_durations());
        self.playback.plays.sort_unstable();
        self.playback
    }

    fn report(&mut self, property: Property, time: Time, message: &str) {
        self.summary
            .add_violation(self.context.build_viewer_violation(
                property,
                time,
                self.session,
                message,
            ));
    }
}

fn get_successor(position: Position, ends_segment: bool) -> Position {
    if ends_segment {
        Position {
            sequence: position.sequence.saturating_add(1),
            part: 0,
        }
    } else {
        Position {
            part: position.part + 1,
            ..position
        }
    }
}
