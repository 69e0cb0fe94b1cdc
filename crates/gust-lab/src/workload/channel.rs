//! Channels and the fixed schedule on which their media is offered.

use std::iter::repeat_n;

use gust_check::{ChannelRank, MILLISECOND, SECOND, SiteIndex, Time};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use rand_distr::StandardNormal;

use super::{Plan, derive_rng};
use crate::scenario::{EventKind, Scenario, convert_seconds};

/// How long before the start of load a streamer starts, so that it is ready for its first offer.
pub const STREAMER_LEAD_TIME: Time = 4 * SECOND;
/// A leaked key is issued this long before its leak.
const KEY_AGE_AT_LEAK: Time = 5 * SECOND;
/// Random payloads of at least this many bytes are distinct.
const MIN_OFFER_LENGTH: u32 = 16;

/// One channel of the scenario.
#[derive(Clone, Debug, PartialEq)]
pub struct ChannelPlan {
    /// Its popularity rank.
    pub rank: ChannelRank,
    /// Its streamer's site.
    pub site: SiteIndex,
    /// The mean size of a segment, in all renditions together.
    pub mean_segment_bytes: f64,
    /// The mean media rate of its lowest rendition.
    pub mbit_s: f64,
    /// The capacity of its streamer's link; `None` is unlimited.
    pub uplink_mbit_s: Option<f64>,
    /// The index of the `go_live` event that starts it, if it does not run from the start.
    pub go_live_event: Option<u32>,
    /// When its streamer starts.
    pub start_time: Time,
    /// The capture time of its first segment.
    pub first_capture_time: Time,
    /// The first routine key renewal. Later ones follow every `key_lifetime_s`.
    pub first_renewal_time: Time,
    /// An event leaks or duplicates its key, so nodes must record `Got` for it.
    pub is_contested: bool,
    /// An event raids it, so its streamer must record `StreamerTraffic`.
    pub is_raided: bool,
}

/// One slice of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// The capture time of its first byte.
    pub capture_time: Time,
    /// When it is due at the signer: the end of its capture.
    pub due_time: Time,
    /// Its size in bytes, in all renditions together.
    pub length: u32,
    /// It is the first slice of a keyframe interval, or any slice of a byte stream.
    pub is_keyframe: bool,
    /// Its index within its segment.
    pub slice_index: u32,
    /// It is the last slice of its segment.
    pub is_last: bool,
    /// The seed of its payload.
    pub payload_seed: u64,
}

impl Offer {
    /// Generates the incompressible payload, which differs from that of every other offer.
    pub fn generate_payload(&self) -> Vec<u8> {
        let mut payload = vec![0; self.length as usize];
        super::SeededRng::seed_from_u64(self.payload_seed).fill_bytes(&mut payload);
        payload
    }
}

impl Plan {
    /// Returns slice number `index` of a channel, or `None` if it is due after the end of load.
    pub fn get_offer(&self, rank: ChannelRank, index: u32) -> Option<Offer> {
        let settings = &self.scenario.channels;
        let slice_count = settings.segment_ms.div_ceil(settings.part_ms);
        let (segment, slice) = (index / slice_count, index % slice_count);
        let segment_time = self.get_channel(rank).first_capture_time
            + Time::from(segment) * Time::from(settings.segment_ms) * MILLISECOND;
        let get_slice_time = |slice: u32| {
            segment_time
                + Time::from((slice * settings.part_ms).min(settings.segment_ms)) * MILLISECOND
        };
        let due_time = get_slice_time(slice + 1);
        let is_keyframe = slice == 0 && segment.is_multiple_of(settings.keyframe_every);
        // The factor has a mean of 1 over a keyframe interval.
        let interval = f64::from(slice_count) * f64::from(settings.keyframe_every);
        let weight = if is_keyframe {
            settings.keyframe_factor
        } else {
            1.0
        };
        let factor = weight * interval / (interval - 1.0 + settings.keyframe_factor);
        let length = f64::from(self.draw_segment_size(rank, segment) / slice_count) * factor;
        (due_time <= self.get_load_end_time()).then(|| Offer {
            capture_time: get_slice_time(slice),
            due_time,
            length: (length as u32).max(MIN_OFFER_LENGTH),
            is_keyframe: is_keyframe || settings.byte_stream,
            slice_index: slice,
            is_last: slice + 1 == slice_count,
            payload_seed: derive_rng(
                self.scenario.seed,
                "payload",
                u64::from(rank) << 32 | u64::from(index),
            )
            .random(),
        })
    }

    fn draw_segment_size(&self, rank: ChannelRank, segment: u32) -> u32 {
        let settings = &self.scenario.channels;
        let mut rng = derive_rng(
            self.scenario.seed,
            "segment",
            u64::from(rank) << 32 | u64::from(segment),
        );
        // Both factors have a mean of 1.
        let sigma = settings.size_sigma;
        let spread = (sigma * rng.sample::<f64, _>(StandardNormal) - sigma * sigma / 2.0).exp();
        let burst = match settings.burst_every {
            0 => 1.0,
            period => {
                let factor = if segment.is_multiple_of(period) {
                    settings.burst_factor
                } else {
                    1.0
                };
                factor * f64::from(period) / (f64::from(period - 1) + settings.burst_factor)
            }
        };
        let size = self.get_channel(rank).mean_segment_bytes * spread * burst;
        size.min(settings.size_max_kb.map_or(f64::MAX, |size_kb| {
            size_kb * 1000.0 * settings.list_renditions().iter().sum::<f64>()
        })) as u32
    }
}

pub(super) fn plan_channels(scenario: &Scenario) -> Vec<ChannelPlan> {
    let settings = &scenario.channels;
    let sites = WeightedIndex::new(&settings.site_weights).expect("the scenario is validated");
    let sizes = WeightedIndex::new(&settings.size_weights).expect("the scenario is validated");
    let key_lifetime = convert_seconds(scenario.key_lifetime_s);
    let renditions = settings.list_renditions();
    let total_size: f64 = renditions.iter().sum();
    let plan_channel = |(rank, go_live_event): (ChannelRank, Option<u32>)| {
        let mut rng = derive_rng(scenario.seed, "channel", rank.into());
        let pinned = settings.pinned.iter().find(|pinned| pinned.rank == rank);
        let site = pinned
            .and_then(|pinned| scenario.find_site(pinned.site.as_ref()?))
            .unwrap_or(rng.sample(&sites) as SiteIndex);
        let size_kb = pinned
            .and_then(|pinned| pinned.size_kb)
            .unwrap_or(settings.size_kb[rng.sample(&sizes)]);
        let mbit_s = size_kb * 8.0 / f64::from(settings.segment_ms);
        let events = || {
            scenario
                .events
                .iter()
                .filter(|event| event.kind.get_channel() == Some(rank))
        };
        let leak_time = events()
            .filter(|event| matches!(event.kind, EventKind::LeakKey { .. }))
            .map(|event| convert_seconds(event.at_s))
            .min();
        let random_renewal_time = rng.random_range(0..key_lifetime);
        let phase = rng.random_range(0..Time::from(settings.segment_ms) * MILLISECOND);
        let origin =
            go_live_event.map(|event| convert_seconds(scenario.events[event as usize].at_s));
        ChannelPlan {
            rank,
            site,
            mean_segment_bytes: size_kb * 1000.0 * total_size,
            mbit_s: mbit_s * renditions[renditions.len() - 1],
            uplink_mbit_s: settings
                .uplink_factor
                .map(|factor| factor * mbit_s * total_size),
            go_live_event,
            start_time: origin.unwrap_or(-STREAMER_LEAD_TIME) + phase % SECOND,
            first_capture_time: origin.unwrap_or(0) + phase,
            first_renewal_time: leak_time
                .map_or(origin.unwrap_or(0) + random_renewal_time, |time| {
                    (time - KEY_AGE_AT_LEAK).rem_euclid(key_lifetime)
                }),
            is_contested: leak_time.is_some()
                || events().any(|event| matches!(event.kind, EventKind::Equivocate { .. })),
            is_raided: events().any(|event| matches!(event.kind, EventKind::Raid { .. })),
        }
    };
    let added = (0..)
        .zip(&scenario.events)
        .flat_map(|(index, event)| match event.kind {
            EventKind::GoLive { count } => repeat_n(Some(index), count as usize),
            _ => repeat_n(None, 0),
        });
    let origins = repeat_n(None, settings.count as usize).chain(added);
    (1..).zip(origins).map(plan_channel).collect()
}
