//! Line plots of the timeline as inline SVG, with the faults marked.

use maud::{Markup, html};

use super::{Report, TimelinePoint};

const WIDTH: f64 = 540.0;
const HEIGHT: f64 = 210.0;
const LEFT: f64 = 58.0;
const RIGHT: f64 = WIDTH - 14.0;
const TOP: f64 = 22.0;
const BOTTOM: f64 = HEIGHT - 24.0;

/// A line's label, and the function that reads its value.
pub type Series = (&'static str, fn(&TimelinePoint) -> Option<f64>);

/// An axis from zero, mapped to the pixels from `start` to `end`.
struct Axis {
    maximum: f64,
    step: f64,
    start: f64,
    end: f64,
}

impl Axis {
    /// Creates an axis with about five ticks at round values.
    fn new(largest_value: f64, start: f64, end: f64) -> Self {
        let maximum = if largest_value > 0.0 {
            largest_value
        } else {
            1.0
        };
        let magnitude = 10f64.powf((maximum / 5.0).log10().floor());
        let factor = [1.0, 2.0, 5.0]
            .into_iter()
            .find(|factor| factor * magnitude * 6.0 >= maximum);
        Self {
            maximum,
            step: factor.unwrap_or(10.0) * magnitude,
            start,
            end,
        }
    }

    fn to_pixels(&self, value: f64) -> f64 {
        let pixels = self.start + (self.end - self.start) * (value / self.maximum).clamp(0.0, 1.0);
        (pixels * 10.0).round() / 10.0
    }

    fn iter_ticks(&self) -> impl Iterator<Item = (f64, String)> {
        let decimals = (-self.step.log10().floor()).max(0.0) as usize;
        let values = (0..)
            .map(|index| f64::from(index) * self.step)
            .take_while(|&value| value <= self.maximum);
        values.map(move |value| (self.to_pixels(value), format!("{value:.decimals$}")))
    }
}

pub fn render_plot(report: &Report, title: &str, series: &[Series]) -> Markup {
    let values = series
        .iter()
        .flat_map(|(_, read)| report.timeline.iter().filter_map(read));
    let x = Axis::new(
        report.timeline.last().map_or(0.0, |point| point.time_s),
        LEFT,
        RIGHT,
    );
    let y = Axis::new(
        values.filter(|value| value.is_finite()).fold(0.0, f64::max) * 1.08,
        BOTTOM,
        TOP,
    );
    html! {
        figure {
            figcaption {
                (title)
                @for (index, (label, _)) in series.iter().enumerate() { span class={ "legend series-" (index) } { (label) } }
            }
            svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img" aria-label=(title) {
                @for (pixels, label) in y.iter_ticks() {
                    line.grid x1=(LEFT) x2=(RIGHT) y1=(pixels) y2=(pixels) {}
                    text x=(LEFT - 6.0) y=(pixels + 4.0) text-anchor="end" { (label) }
                }
                @for (pixels, label) in x.iter_ticks() { text x=(pixels) y=(HEIGHT - 6.0) text-anchor="middle" { (label) " s" } }
                (render_faults(report, &x))
                @for (index, (_, read)) in series.iter().enumerate() {
                    path class={ "series-" (index) } d=(build_path(report, *read, &x, &y)) {}
                    @for point in report.timeline.iter().filter(|point| read(point).is_some_and(f64::is_infinite)) {
                        circle.infinite cx=(x.to_pixels(point.time_s)) cy=(TOP) r="2.5" { title { "infinite" } }
                    }
                }
            }
        }
    }
}

fn render_faults(report: &Report, x: &Axis) -> Markup {
    html! {
        @for (index, fault) in report.faults.iter().enumerate() {
            @let start = x.to_pixels(fault.start_s);
            g.fault {
                title { (fault.description) }
                @if let Some(end_s) = fault.end_s { rect x=(start) y=(TOP) width=(x.to_pixels(end_s) - start) height=(BOTTOM - TOP) {} }
                line x1=(start) x2=(start) y1=(TOP - 4.0) y2=(BOTTOM) {}
                // Events at nearly the same time share the first one's number.
                @if index == 0 || start - x.to_pixels(report.faults[index - 1].start_s) >= 10.0 {
                    text x=(start) y=(TOP - 8.0) text-anchor="middle" { (index + 1) }
                }
            }
        }
    }
}

/// Builds a path that is interrupted wherever the value is missing or infinite.
fn build_path(
    report: &Report,
    read: fn(&TimelinePoint) -> Option<f64>,
    x: &Axis,
    y: &Axis,
) -> String {
    let mut path = String::new();
    let mut is_drawing = false;
    for point in &report.timeline {
        let value = read(point).filter(|value| value.is_finite());
        if let Some(value) = value {
            let coordinates = format!("{} {}", x.to_pixels(point.time_s), y.to_pixels(value));
            if !is_drawing {
                path += &format!("M{coordinates}");
            }
            path += &format!("L{coordinates}");
        }
        is_drawing = value.is_some();
    }
    path
}
