//! The report's wording, and its summary for a terminal.

use std::fmt::{self, Display, Formatter};

use super::{Report, Violation};
use crate::check::summary::Cohort;
use crate::{CrashMode, FaultKind, RelayIndex, Setup, Targets, to_seconds};

/// Longer lists of relays are given as a count.
const MAX_NAMED_RELAYS: usize = 12;
/// The terminal shows this many violations of each property.
const MAX_PRINTED_VIOLATIONS: usize = 3;

/// Formats a figure with `decimals` digits after the point, followed by `unit`.
pub fn format_figure(value: Option<f64>, decimals: usize, unit: &str) -> String {
    match value {
        None => "n/a".to_owned(),
        Some(value) if value.is_infinite() => "infinite".to_owned(),
        Some(value) => format!("{value:.decimals$}{unit}"),
    }
}

pub(super) fn format_milliseconds(value: Option<f64>) -> String {
    format_figure(value, 0, " ms")
}

pub(super) fn format_share(share: Option<f64>) -> String {
    format_figure(share.map(|share| share * 100.0), 3, "%")
}

impl Report {
    /// Returns `passed`, `failed` or `void`.
    pub fn get_verdict(&self) -> &'static str {
        match (self.passed, self.void_reasons.is_empty()) {
            (true, _) => "passed",
            (false, true) => "failed",
            (false, false) => "void",
        }
    }

    /// Returns the label and formatted value of each main figure.
    pub(super) fn list_main_figures(&self) -> Vec<(&'static str, String)> {
        let figures = &self.figures;
        vec![
            ("latency p50", format_milliseconds(figures.latency_p50_ms)),
            ("latency p99", format_milliseconds(figures.latency_p99_ms)),
            (
                "worst cohort p99",
                format_milliseconds(figures.worst_cohort_latency_p99_ms),
            ),
            (
                "p99 after first play",
                format_milliseconds(figures.steady_latency_p99_ms),
            ),
            (
                "p99 with excused time",
                format_milliseconds(figures.unexcused_latency_p99_ms),
            ),
            ("missing parts", format_share(figures.missing_part_share)),
            ("join p99", format_milliseconds(figures.join_p99_ms)),
            (
                "rewind start p99",
                format_milliseconds(figures.rewind_start_p99_ms),
            ),
            ("live share", format_share(figures.live_share)),
            (
                "established live share",
                format_share(figures.established_live_share),
            ),
            ("recovery", format_figure(figures.recovery_s, 1, " s")),
            (
                "highest rendition",
                format_share(
                    (!figures.rendition_shares.is_empty())
                        .then(|| figures.rendition_shares.get(&0).copied().unwrap_or(0.0)),
                ),
            ),
            ("best rendition", format_share(figures.best_rendition_share)),
            (
                "peak goodput",
                format!("{:.0} Mbit/s", figures.goodput_peak_mbit_s),
            ),
            ("goodput in overload", format_share(figures.goodput_share)),
            (
                "work over its bound",
                format_figure(figures.work_ratio, 2, ""),
            ),
            (
                "revocation max",
                format_milliseconds(figures.revocation_max_ms),
            ),
            ("proof max", format_milliseconds(figures.proof_max_ms)),
            ("save p99", format_milliseconds(figures.save_p99_ms)),
            ("never saved", format_share(figures.unsaved_share)),
            ("saved but lost", format_share(figures.saved_lost_share)),
            ("overhead", format_figure(figures.overhead, 3, "")),
            (
                "payload copies",
                format_figure(figures.payload_copies_per_relay, 3, ""),
            ),
            (
                "streamer growth",
                format_figure(figures.streamer_growth, 3, ""),
            ),
            (
                "generator lateness p99",
                format_milliseconds(figures.generator_lateness_p99_ms),
            ),
        ]
    }

    /// Returns one line for each excuse that was used, and one for the checks that could not fail.
    pub(super) fn list_caveats(&self) -> Vec<String> {
        let excuses = self.excused.iter().map(|excused| {
            let (share, live_share) = (
                format_share(Some(excused.share)),
                format_share(excused.live_share),
            );
            format!(
                "excused by {:?}: {share} of viewer time, {live_share} of it live",
                excused.reason
            )
        });
        let checks = (!self.not_exercised.is_empty())
            .then(|| format!("not exercised: {:?}", self.not_exercised));
        excuses.chain(checks).collect()
    }

    pub(super) fn describe_run(&self) -> String {
        let figures = &self.figures;
        format!(
            "{} backend, seed {}, {} relays, {} channels, {} viewers at peak",
            self.backend,
            self.seed,
            figures.relay_count,
            figures.channel_count,
            figures.peak_viewer_count
        )
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        for result in self
            .properties
            .iter()
            .filter(|result| result.is_judged && result.violation_count > 0)
        {
            writeln!(
                formatter,
                "{:?}: {} violations",
                result.property, result.violation_count
            )?;
            let violations = self
                .violations
                .iter()
                .filter(|violation| violation.property == result.property);
            violations
                .take(MAX_PRINTED_VIOLATIONS)
                .try_for_each(|violation| writeln!(formatter, "  {violation}"))?;
        }
        for result in &self.work {
            for (name, worst) in result.list_ratios().filter(|(_, worst)| worst.ratio > 1.0) {
                writeln!(
                    formatter,
                    "{:?} {} exceeded the bound on work from {} s: {:.0} {name} in 10 s, allowed {:.0}",
                    result.role, worst.node, worst.start_s, worst.count, worst.bound
                )?;
            }
        }
        for reason in &self.void_reasons {
            writeln!(formatter, "void: {reason}")?;
        }
        for caveat in self.list_caveats() {
            writeln!(formatter, "{caveat}")?;
        }
        for (label, value) in self.list_main_figures() {
            writeln!(formatter, "{label:<24}{value}")?;
        }
        write!(
            formatter,
            "{:?} {} ({})",
            self.scenario,
            self.get_verdict(),
            self.describe_run()
        )
    }
}

impl Display for Violation {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "at {:.3} s", self.time_s)?;
        for (label, index) in [
            ("channel", self.channel),
            ("viewer", self.viewer),
            ("relay", self.relay),
        ] {
            if let Some(index) = index {
                write!(formatter, ", {label} {index}")?;
            }
        }
        write!(formatter, ": {}", self.message)
    }
}

pub(super) fn describe_cohort(setup: &Setup, cohort: Cohort) -> String {
    match cohort {
        Cohort::All => "all viewers".to_owned(),
        Cohort::Raiders => "raiders".to_owned(),
        Cohort::EarlierViewers => "earlier viewers of raided channels".to_owned(),
        Cohort::UnpopularChannels => "the less popular half of channels".to_owned(),
        Cohort::Site(site) => format!("site {:?}", setup.sites[site as usize]),
        Cohort::LinkClass(class) => format!(
            "link class {class} ({} Mbit/s)",
            setup.link_mbit_s[class as usize]
        ),
        Cohort::Eclipsed => "eclipsed viewers with an honest relay".to_owned(),
    }
}

pub(super) fn describe_fault(setup: &Setup, kind: &FaultKind) -> String {
    match kind {
        FaultKind::Raid { channel } => format!("raid on channel {channel}"),
        FaultKind::Malicious { relays } => format!("malicious: {}", describe_relays(relays)),
        FaultKind::Eclipse { viewers, .. } => format!("eclipse of {} viewers", viewers.len()),
        FaultKind::Crash { targets, mode } => {
            let mode = match mode {
                CrashMode::Kill => "kill",
                CrashMode::PowerLoss => "power loss",
                CrashMode::Destroy => "crash with disk loss",
            };
            format!("{mode}: {}", describe_targets(targets))
        }
        FaultKind::Pause { targets } => format!("pause: {}", describe_targets(targets)),
        FaultKind::Partition { side, one_way } => {
            let sites: Vec<_> = side
                .iter()
                .map(|&site| &setup.sites[site as usize])
                .collect();
            format!(
                "{}partition of {sites:?}",
                if *one_way { "one-way " } else { "" }
            )
        }
        FaultKind::Degrade { targets, .. } => {
            format!("degraded links: {}", describe_targets(targets))
        }
        FaultKind::DiskFull { relays } => format!("full disk: {}", describe_relays(relays)),
        FaultKind::ClockStep { targets, offset } => format!(
            "clock step of {} s: {}",
            to_seconds(*offset),
            describe_targets(targets)
        ),
        FaultKind::StreamStop {
            channel,
            is_clean: true,
        } => format!("end of channel {channel}"),
        FaultKind::StreamStop {
            channel,
            is_clean: false,
        } => format!("encoder crash on channel {channel}"),
        FaultKind::RotateKey { channel } => format!("key rotation on channel {channel}"),
        FaultKind::LeakKey { channel, relays } => format!(
            "key leak on channel {channel} through {}",
            describe_relays(relays)
        ),
        FaultKind::Equivocate { channel, relays } => format!(
            "fork of channel {channel} through {}",
            describe_relays(relays)
        ),
        FaultKind::RevokeKey { channel } => format!("revocation on channel {channel}"),
        FaultKind::Audit => "audit of saved segments".to_owned(),
        FaultKind::Starve { relays, share } => {
            format!("{share} of the CPU: {}", describe_relays(relays))
        }
        FaultKind::Sleep { relays } => format!("sleep: {}", describe_relays(relays)),
        FaultKind::Move { relays } => format!("new address: {}", describe_relays(relays)),
        FaultKind::Firewall { relays } => format!("firewall: {}", describe_relays(relays)),
        FaultKind::GoLive { count } => format!("{count} more channels"),
    }
}

fn describe_targets(targets: &Targets) -> String {
    if targets.sessions.is_empty() {
        describe_relays(&targets.relays)
    } else {
        format!("{} viewers", targets.sessions.len())
    }
}

fn describe_relays(relays: &[RelayIndex]) -> String {
    if relays.len() > MAX_NAMED_RELAYS {
        format!("{} relays", relays.len())
    } else {
        format!("relays {relays:?}")
    }
}
