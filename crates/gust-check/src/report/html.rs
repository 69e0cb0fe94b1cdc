//! `report.html`: one file, with no script and no external resource.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::plot::render_plot;
use super::text::{format_figure, format_milliseconds, format_share};
use super::{PropertyResult, Report, WorstCase};
use crate::Property;

/// The page shows this many worst cases of each kind. `report.json` has more.
const MAX_SHOWN_CASES: usize = 5;

impl Report {
    /// Renders the report as a self-contained page.
    pub fn render_html(&self) -> String {
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    title { "Gust lab: " (self.scenario) }
                    style { (PreEscaped(include_str!("style.css"))) }
                }
                body {
                    h1 { (self.scenario) span class={ "badge " (self.get_verdict()) } { (self.get_verdict()) } }
                    p.muted { (self.describe_run()) }
                    @for reason in &self.void_reasons { p.alert { "Void: " (reason) } }
                    dl.figures { @for (label, value) in self.list_main_figures() { div { dt { (label) } dd { (value) } } } }
                    (render_table("Violations", &["Property", "What happened"], self.violations.iter().map(|violation| {
                        html! { td { (format!("{:?}", violation.property)) } td { (violation) } }
                    })))
                    h2 { "Over time" }
                    p.muted { "Numbered lines mark the events below. A red dot is an infinite value." }
                    div.columns { @for plot in self.render_plots() { (plot) } }
                    div.columns { div { (self.render_properties()) } div { (self.render_faults()) (self.render_goals()) } }
                    (self.render_cohorts())
                    (self.render_tails())
                    (render_table("Not judged", &[], self.list_caveats().iter().map(|caveat| html! { td { (caveat) } })))
                    (render_worst_cases("Longest outages", &self.worst_outages))
                    (render_worst_cases("Slowest joins", &self.worst_joins))
                    (render_worst_cases("Highest latencies", &self.worst_latencies))
                    (render_table("Notes", &[], self.notes.iter().map(|note| html! { td { (note) } })))
                }
            }
        };
        page.into_string()
    }

    fn render_plots(&self) -> [Markup; 6] {
        [
            render_plot(
                self,
                "Capture to verified release (ms)",
                &[
                    ("p99", |point| point.figures.latency_p99_ms),
                    ("p50", |point| point.figures.latency_p50_ms),
                ],
            ),
            render_plot(
                self,
                "Join to first play (ms)",
                &[
                    ("p99", |point| point.figures.join_p99_ms),
                    ("p50", |point| point.figures.join_p50_ms),
                ],
            ),
            render_plot(
                self,
                "Audience",
                &[("viewers", |point| Some(point.viewer_count as f64))],
            ),
            render_plot(
                self,
                "Traffic (Mbit/s)",
                &[
                    ("sent by relays", |point| Some(point.sent_mbit_s)),
                    ("played", |point| Some(point.played_mbit_s)),
                ],
            ),
            render_plot(
                self,
                "Last part to saved (ms)",
                &[
                    ("p99", |point| point.save_p99_ms),
                    ("p50", |point| point.save_p50_ms),
                ],
            ),
            render_plot(
                self,
                "Honest-path viewer time (%)",
                &[("not live", |point| {
                    point.figures.live_share.map(|share| (1.0 - share) * 100.0)
                })],
            ),
        ]
    }

    fn render_properties(&self) -> Markup {
        let rows = self.properties.iter().map(|result| {
            let (class, verdict) = match result {
                PropertyResult {
                    is_judged: false, ..
                } => ("", "not judged"),
                PropertyResult {
                    violation_count: 1..,
                    ..
                } => ("failed", "failed"),
                PropertyResult { check_count: 0, .. } => ("", "not exercised"),
                _ => ("passed", "passed"),
            };
            html! {
                td { (get_title(result.property)) }
                td { (result.check_count) }
                td { (result.violation_count) }
                td { span class={ "badge " (class) } { (verdict) } }
            }
        });
        render_table(
            "Properties",
            &["Property", "Checks", "Violations", ""],
            rows,
        )
    }

    fn render_faults(&self) -> Markup {
        let rows = self.faults.iter().enumerate().map(|(index, fault)| {
            let end = fault.end_s.map_or(String::new(), |end_s| format!(" to {end_s:.1}"));
            html! { td { (index + 1) } td.nowrap { (format!("{:.1}{end} s", fault.start_s)) } td { (fault.description) } }
        });
        render_table("Events", &["", "Time", "Event"], rows)
    }

    fn render_goals(&self) -> Markup {
        let rows = self.goals.iter().map(|goal| {
            html! {
                td { (goal.figure) }
                td { (goal.limit) }
                td { (format_figure(goal.value, if goal.figure.ends_with("_ms") { 0 } else { 3 }, "")) }
                td { @match goal.is_met {
                    Some(true) => span.badge.passed { "met" },
                    Some(false) => span.badge.void { "missed" },
                    None => {},
                } }
            }
        });
        render_table("Goals", &["Figure", "Goal", "Measured", ""], rows)
    }

    fn render_tails(&self) -> Markup {
        let rows = self.tails.iter().map(|tail| {
            html! {
                td { (tail.name) }
                td { (tail.count) }
                @for value in [tail.p50_ms, tail.p90_ms, tail.p99_ms, tail.last_ms] {
                    td.nowrap { (format_milliseconds(value)) }
                }
                td { (tail.unfinished_count) }
            }
        });
        render_table(
            "Tails",
            &["Wait", "Count", "Half", "90%", "99%", "Last", "Never"],
            rows,
        )
    }

    fn render_cohorts(&self) -> Markup {
        let rows = self.cohorts.iter().map(|cohort| {
            let figures = cohort.figures;
            html! {
                td { (cohort.name) }
                td { (format!("{:.0} s", cohort.judged_viewer_s)) }
                td { (format_share(figures.live_share)) }
                @for value in [figures.latency_p50_ms, figures.latency_p99_ms, figures.join_p50_ms, figures.join_p99_ms] {
                    td.nowrap { (format_milliseconds(value)) }
                }
            }
        });
        render_table(
            "Cohorts",
            &[
                "Cohort",
                "Judged time",
                "Live",
                "Latency p50",
                "Latency p99",
                "Join p50",
                "Join p99",
            ],
            rows,
        )
    }
}

fn render_worst_cases(title: &str, cases: &[WorstCase]) -> Markup {
    let rows = cases.iter().take(MAX_SHOWN_CASES).map(|case| {
        html! {
            td.nowrap { (format!("{:.2} s", case.duration_s)) }
            td.nowrap { (format!("{:.2} s", case.start_s)) }
            td { (case.viewer) }
            td { (case.channel) }
            td { (case.detail) }
        }
    });
    render_table(
        title,
        &["Length", "From", "Viewer", "Channel", "Detail"],
        rows,
    )
}

/// Renders a titled table, or nothing if there are no rows.
fn render_table(
    title: &str,
    headings: &[&str],
    rows: impl ExactSizeIterator<Item = Markup>,
) -> Markup {
    html! {
        @if rows.len() > 0 {
            h2 { (title) }
            div.table { table {
                thead { tr { @for heading in headings { th { (heading) } } } }
                tbody { @for row in rows { tr { (row) } } }
            } }
        }
    }
}

fn get_title(property: Property) -> &'static str {
    match property {
        Property::P1 => "P1 Authenticity",
        Property::P2 => "P2 Order and gaps",
        Property::P3 => "P3 Conflicting signatures",
        Property::P4 => "P4 Saved segments",
        Property::P5a => "P5a Stale is never live",
        Property::P5b => "P5b Live on an honest path",
        Property::P6 => "P6 Revocation spreads",
        Property::P7 => "P7 Raids do not reach the streamer",
        Property::P8 => "P8 Any honest relay is enough",
        Property::Stability => "No unexpected process exit",
        Property::Resilience => "Recovery and overload",
    }
}
