//! Range and reference checks, so that no later stage has to handle an inconsistent scenario.

use std::ops::RangeInclusive;

use gust_check::ChannelRank;

use super::{
    Behaviour, Churn, ChurnKind, Event, EventKind, LeakMode, Pick, Role, Scenario, ScenarioError,
    Target,
};

type Validation = Result<(), ScenarioError>;

/// Up to 30 days.
const SECONDS: RangeInclusive<f64> = 0.0..=2_592_000.0;
/// Up to one day.
const MILLISECONDS: RangeInclusive<f64> = 0.0..=86_400_000.0;
const SHARE: RangeInclusive<f64> = 0.0..=1.0;
/// 1 kbit/s to 1 Tbit/s.
const MBIT_S: RangeInclusive<f64> = 0.001..=1e6;
/// 100 bytes to 100 MB.
const SIZE_KB: RangeInclusive<f64> = 0.1..=1e5;
const CORES: RangeInclusive<f64> = 0.001..=1024.0;
const SIGMA: RangeInclusive<f64> = 0.0..=5.0;
/// The population limits are over ten times the design target.
const VIEWER_COUNT: RangeInclusive<f64> = 0.0..=2e7;
const CHANNEL_COUNT: RangeInclusive<f64> = 1.0..=1e6;
const RELAY_COUNT: RangeInclusive<f64> = 1.0..=1e5;
const SESSION_COUNT: RangeInclusive<f64> = 0.0..=1e8;
/// Sites and link classes are indexed by one byte, and each is a cohort of the report.
const CLASS_COUNT: RangeInclusive<f64> = 1.0..=64.0;

impl Scenario {
    /// Checks every range and every reference to a site, group, domain, channel or event.
    pub fn validate(&self) -> Validation {
        check_range("duration_s", self.duration_s, 1.0..=*SECONDS.end())?;
        check_range("warmup_s", self.warmup_s, 0.0..=self.duration_s)?;
        check_range("drain_s", self.drain_s, SECONDS)?;
        check_range("retention_s", self.retention_s, SECONDS)?;
        check_range("key_lifetime_s", self.key_lifetime_s, 1.0..=86_400.0)?;
        check_range("clock_error_ms", self.clock_error_ms, MILLISECONDS)?;
        check_each("late_audit_age_s", &self.late_audit_age_s, SECONDS)?;
        self.validate_network()?;
        self.validate_relays()?;
        self.validate_channels()?;
        self.validate_viewers()?;
        for (index, churn) in self.churn.iter().enumerate() {
            add_prefix(&format!("churn[{index}]"), self.validate_churn(churn))?;
        }
        self.events
            .iter()
            .enumerate()
            .try_for_each(|(index, event)| {
                add_prefix(
                    &format!("events[{index}]"),
                    self.validate_event(index, event),
                )
            })
    }

    fn validate_network(&self) -> Validation {
        let network = &self.network;
        let site_count = network.sites.len();
        check_range("network.sites (length)", site_count as f64, CLASS_COUNT)?;
        for (index, site) in network.sites.iter().enumerate() {
            require(
                !network.sites[..index].contains(site),
                "network.sites",
                format!("repeats {site:?}"),
            )?;
        }
        check_length("network.rtt_ms", network.rtt_ms.len(), site_count)?;
        for row in &network.rtt_ms {
            check_length("network.rtt_ms", row.len(), site_count)?;
            check_each("network.rtt_ms", row, MILLISECONDS)?;
        }
        check_range("network.jitter_ms", network.jitter_ms, MILLISECONDS)?;
        check_range("network.loss_percent", network.loss_percent, 0.0..=100.0)
    }

    fn validate_relays(&self) -> Validation {
        let relay_count: f64 = self.relays.iter().map(|group| f64::from(group.count)).sum();
        check_range("relays (total count)", relay_count, RELAY_COUNT)?;
        for (index, group) in self.relays.iter().enumerate() {
            self.check_sites(&format!("relays[{index}].site"), [&group.site])?;
            check_range(&format!("relays[{index}].mbit_s"), group.mbit_s, MBIT_S)?;
            check_range(
                &format!("relays[{index}].disk_mib"),
                group.disk_mib as f64,
                0.0..=1e9,
            )?;
            check_range(&format!("relays[{index}].start_s"), group.start_s, SECONDS)?;
            check_each(&format!("relays[{index}].cores"), &group.cores, CORES)?;
        }
        require(
            self.relays
                .iter()
                .any(|group| group.count > 0 && group.start_s == 0.0),
            "relays",
            "has no relay with start_s = 0",
        )
    }

    fn validate_channels(&self) -> Validation {
        let channels = &self.channels;
        check_range("channels.count", channels.count, CHANNEL_COUNT)?;
        check_range("channels.zipf_s", channels.zipf_s, 0.0..=10.0)?;
        check_weights(
            "channels.site_weights",
            &channels.site_weights,
            self.network.sites.len(),
        )?;
        check_range("channels.segment_ms", channels.segment_ms, 10.0..=60_000.0)?;
        check_range("channels.part_ms", channels.part_ms, 10.0..=60_000.0)?;
        check_each("channels.size_kb", &channels.size_kb, SIZE_KB)?;
        check_weights(
            "channels.size_weights",
            &channels.size_weights,
            channels.size_kb.len(),
        )?;
        check_range("channels.size_sigma", channels.size_sigma, SIGMA)?;
        check_each("channels.renditions", &channels.renditions, 0.001..=100.0)?;
        let rendition_counts = 0.0..=gust_log::MAX_RENDITION_COUNT as f64;
        check_range(
            "channels.renditions (length)",
            channels.renditions.len() as f64,
            rendition_counts,
        )?;
        require(
            channels.renditions.len() < 2 || !channels.byte_stream,
            "channels.renditions",
            "cannot be combined with `byte_stream`",
        )?;
        check_range("channels.burst_factor", channels.burst_factor, 0.01..=100.0)?;
        check_range(
            "channels.keyframe_every",
            channels.keyframe_every,
            1.0..=30.0,
        )?;
        check_range(
            "channels.keyframe_factor",
            channels.keyframe_factor,
            1.0..=100.0,
        )?;
        check_each("channels.size_max_kb", &channels.size_max_kb, SIZE_KB)?;
        check_each(
            "channels.uplink_factor",
            &channels.uplink_factor,
            0.01..=1e6,
        )?;
        for pinned in &channels.pinned {
            self.check_channel("channels.pinned.rank", Some(pinned.rank))?;
            check_each("channels.pinned.size_kb", &pinned.size_kb, SIZE_KB)?;
            self.check_sites("channels.pinned.site", &pinned.site)?;
        }
        let shares = (channels.pinned.iter()).flat_map(|pinned| &pinned.audience_share);
        check_each(
            "channels.pinned.audience_share",
            shares.clone(),
            0.001..=1.0,
        )?;
        check_range(
            "channels.pinned.audience_share (sum)",
            shares.sum::<f64>(),
            0.0..=0.999,
        )
    }

    fn validate_churn(&self, churn: &Churn) -> Validation {
        let (start_s, end_s) = self.get_churn_period(churn).into_inner();
        check_range("start_s", start_s, 0.0..=self.duration_s)?;
        check_range("end_s", end_s, start_s..=self.duration_s)?;
        check_each("for_s", &churn.for_s, SECONDS)?;
        match churn.kind {
            ChurnKind::Sleep => require(churn.for_s.is_some(), "for_s", "is required with `sleep`"),
            ChurnKind::Move => require(churn.for_s.is_none(), "for_s", "cannot undo `move`"),
            ChurnKind::Replace | ChurnKind::Firewall => Ok(()),
        }?;
        check_range(
            "share_per_hour (resulting changes)",
            self.count_changes(churn),
            RELAY_COUNT,
        )
    }

    fn validate_viewers(&self) -> Validation {
        let viewers = &self.viewers;
        check_range("viewers.count", viewers.count, VIEWER_COUNT)?;
        check_range("viewers.weight", viewers.weight.unwrap_or(1), 1.0..=4.0)?;
        let selects_viewers = |event: &Event| {
            matches!(event.kind, EventKind::Raid { moved: 1.., .. })
                || (event.kind.get_target()).is_some_and(|target| target.role == Role::Viewer)
        };
        require(
            viewers.weight <= Some(1) || !self.events.iter().any(selects_viewers),
            "viewers.weight",
            "must be 1 if an event moves or targets viewers",
        )?;
        check_weights(
            "viewers.site_weights",
            &viewers.site_weights,
            self.network.sites.len(),
        )?;
        check_range("viewers.stay_median_s", viewers.stay_median_s, 0.1..=1e9)?;
        let session_count =
            f64::from(viewers.count) * (1.0 + self.duration_s / viewers.stay_median_s);
        check_range(
            "viewers (estimated session count)",
            session_count.round(),
            SESSION_COUNT,
        )?;
        check_range(
            "viewers.link_mbit_s (length)",
            viewers.link_mbit_s.len() as f64,
            CLASS_COUNT,
        )?;
        check_range("viewers.stay_sigma", viewers.stay_sigma, SIGMA)?;
        check_range("viewers.switch_share", viewers.switch_share, SHARE)?;
        check_range("viewers.rewind_share", viewers.rewind_share, SHARE)?;
        check_range("viewers.lossless_share", viewers.lossless_share, SHARE)?;
        check_range("viewers.pinned_share", viewers.pinned_share, SHARE)?;
        check_each("viewers.returning_share", &viewers.returning_share, SHARE)?;
        check_range(
            "viewers.bootstrap_relays",
            viewers.bootstrap_relays,
            RELAY_COUNT,
        )?;
        check_each("viewers.link_mbit_s", &viewers.link_mbit_s, MBIT_S)?;
        check_length(
            "viewers.link_rtt_ms",
            viewers.link_rtt_ms.len(),
            viewers.link_mbit_s.len(),
        )?;
        check_each("viewers.link_rtt_ms", &viewers.link_rtt_ms, MILLISECONDS)?;
        check_weights(
            "viewers.link_weights",
            &viewers.link_weights,
            viewers.link_mbit_s.len(),
        )
    }

    fn validate_event(&self, index: usize, event: &Event) -> Validation {
        check_range("at_s", event.at_s, 0.0..=self.duration_s + self.drain_s)?;
        check_each("for_s", &event.for_s, SECONDS)?;
        if let Some(id) = &event.id {
            require(
                self.find_event(id) == Some(index),
                "id",
                format!("repeats {id:?}"),
            )?;
        }
        self.check_channel("channel", event.trigger.map(|trigger| trigger.channel))?;
        self.check_channel("channel", event.kind.get_channel())?;
        if let Some(target) = event.kind.get_target() {
            add_prefix("target", self.validate_target(event, target))?;
        }
        self.validate_event_kind(event)
    }

    fn validate_event_kind(&self, event: &Event) -> Validation {
        match &event.kind {
            EventKind::Raid {
                from_channel,
                moved,
                new,
                over_s,
                front_share,
                announced,
                ..
            } => {
                require(
                    (*moved == 0 && !announced) || from_channel.is_some(),
                    "from_channel",
                    "is required with `moved` or `announced`",
                )?;
                self.check_channel("from_channel", *from_channel)?;
                check_range("moved", *moved, VIEWER_COUNT)?;
                check_range("new", *new, VIEWER_COUNT)?;
                check_range("over_s", *over_s, SECONDS)?;
                check_each("front_share", front_share, SHARE)
            }
            EventKind::Malicious {
                behaviours,
                share,
                delay_s,
                rate_per_s,
                ..
            } => {
                require(!behaviours.is_empty(), "behaviours", "is empty")?;
                require(
                    delay_s.is_some()
                        || !behaviours.iter().any(|behaviour| {
                            matches!(
                                behaviour,
                                Behaviour::Delay
                                    | Behaviour::BackdateFreshness
                                    | Behaviour::WithholdLater
                            )
                        }),
                    "delay_s",
                    "is required with `delay`, `backdate_freshness` or `withhold_later`",
                )?;
                require(
                    rate_per_s.is_some() || !behaviours.contains(&Behaviour::Flood),
                    "rate_per_s",
                    "is required with `flood`",
                )?;
                check_range("share", *share, SHARE)?;
                check_each("delay_s", delay_s, SECONDS)?;
                check_each("rate_per_s", rate_per_s, 0.0..=1e6)
            }
            EventKind::Eclipse { by, .. } => self.check_reference("by", by, event, Role::Relay),
            EventKind::Partition { side, .. } => {
                require(!side.is_empty(), "side", "is empty")?;
                self.check_sites("side", side)
            }
            EventKind::Degrade {
                mbit_s, delay_ms, ..
            } => {
                check_each("mbit_s", mbit_s, MBIT_S)?;
                check_range("delay_ms", *delay_ms, MILLISECONDS)
            }
            EventKind::Move { .. } => require(event.for_s.is_none(), "for_s", "cannot undo `move`"),
            EventKind::Starve { share, .. } => check_range("share", *share, 0.001..=1.0),
            EventKind::GoLive { count } => {
                require(event.trigger.is_none(), "when", "cannot delay `go_live`")?;
                check_range("count", *count, CHANNEL_COUNT)
            }
            EventKind::ClockStep { offset_ms, .. } => {
                check_range("offset_ms", *offset_ms, -1e12..=1e12)
            }
            EventKind::LeakKey {
                mode: LeakMode::Jump,
                seq_offset,
                ..
            } => require(
                *seq_offset > 0,
                "seq_offset",
                "must be positive with `jump`",
            ),
            EventKind::LeakKey {
                mode: LeakMode::Backdate,
                seq_offset,
                ..
            } => require(
                *seq_offset < 0,
                "seq_offset",
                "must be negative with `backdate`",
            ),
            EventKind::RevokeKey { site, .. } => self.check_sites("site", site),
            EventKind::Equivocate { segments, .. } => check_range("segments", *segments, 1.0..=1e5),
            EventKind::Audit { over_s, .. } => check_range("over_s", *over_s, SECONDS),
            _ => Ok(()),
        }
    }

    fn validate_target(&self, event: &Event, target: &Target) -> Validation {
        self.check_sites("site", &target.site)?;
        self.check_channel("channel", target.channel)?;
        if let Some(name) = &target.group {
            require(
                self.relays.iter().any(|group| group.group == *name),
                "group",
                format!("names the unknown group {name:?}"),
            )?;
        }
        if let Some(name) = &target.domain {
            require(
                self.relays.iter().any(|group| group.domain == *name),
                "domain",
                format!("names the unknown domain {name:?}"),
            )?;
        }
        if let Some(id) = &target.of {
            self.check_reference("of", id, event, target.role)?;
        }
        if target.role == Role::Viewer {
            use EventKind::{ClockStep, Crash, Degrade, Eclipse, Pause};
            let accepts_viewers = matches!(
                event.kind,
                Eclipse { .. } | Crash { .. } | Pause { .. } | Degrade { .. } | ClockStep { .. }
            );
            require(
                accepts_viewers,
                "role",
                "must be `relay` for this kind of event",
            )?;
            require(
                target.pick == Pick::Random,
                "pick",
                "must be `random` for viewers",
            )?;
            require(
                target.group.is_none() && target.domain.is_none(),
                "role",
                "must be `relay` with `group` or `domain`",
            )?;
        }
        let needs_channel =
            target.pick == Pick::Ingest || (target.pick == Pick::Holders && target.of.is_none());
        require(
            !needs_channel || target.channel.is_some(),
            "channel",
            "is required with this `pick`",
        )
    }

    fn check_reference(&self, field: &str, id: &str, event: &Event, role: Role) -> Validation {
        let is_valid = self
            .find_event(id)
            .map(|index| &self.events[index])
            .is_some_and(|earlier| {
                earlier.at_s <= event.at_s
                    && earlier.id != event.id
                    && earlier
                        .kind
                        .get_target()
                        .is_some_and(|target| target.role == role)
            });
        require(
            is_valid,
            field,
            format!("is {id:?}, which is not the id of an earlier event with {role:?} targets"),
        )
    }

    fn check_sites<'a>(
        &self,
        field: &str,
        names: impl IntoIterator<Item = &'a String>,
    ) -> Validation {
        names.into_iter().try_for_each(|name| {
            require(
                self.find_site(name).is_some(),
                field,
                format!("names the unknown site {name:?}"),
            )
        })
    }

    fn check_channel(&self, field: &str, rank: Option<ChannelRank>) -> Validation {
        rank.map_or(Ok(()), |rank| {
            check_range(field, rank, 1.0..=self.channels.count.into())
        })
    }
}

fn require(condition: bool, field: &str, problem: impl Into<String>) -> Validation {
    if condition {
        Ok(())
    } else {
        Err(ScenarioError::Invalid {
            field: field.to_owned(),
            problem: problem.into(),
        })
    }
}

fn add_prefix(prefix: &str, validation: Validation) -> Validation {
    validation.map_err(|error| match error {
        ScenarioError::Invalid { field, problem } => ScenarioError::Invalid {
            field: format!("{prefix}.{field}"),
            problem,
        },
        other => other,
    })
}

fn check_range(field: &str, value: impl Into<f64>, range: RangeInclusive<f64>) -> Validation {
    let value = value.into();
    require(
        range.contains(&value),
        field,
        format!("is {value}, expected {} to {}", range.start(), range.end()),
    )
}

fn check_each<'a>(
    field: &str,
    values: impl IntoIterator<Item = &'a f64>,
    range: RangeInclusive<f64>,
) -> Validation {
    values
        .into_iter()
        .try_for_each(|value| check_range(field, *value, range.clone()))
}

fn check_length(field: &str, length: usize, expected: usize) -> Validation {
    require(
        length == expected,
        field,
        format!("has {length} entries, expected {expected}"),
    )
}

fn check_weights(field: &str, weights: &[f64], expected_length: usize) -> Validation {
    check_length(field, weights.len(), expected_length)?;
    check_each(field, weights, 0.0..=1e9)?;
    require(
        weights.iter().any(|weight| *weight > 0.0),
        field,
        "has no positive weight",
    )
}
