//! Renders values over time as an SVG line chart, with the faults marked.

use std::ops::Range;

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 280.0;
const PLOT_X: Range<f64> = 70.0..WIDTH - 20.0;
const PLOT_Y: Range<f64> = 30.0..HEIGHT - 30.0;
const COLORS: [&str; 3] = ["#0072b2", "#d55e00", "#777777"];
const MAX_TICK_COUNT: f64 = 6.0;

pub(super) struct Series {
    pub name: &'static str,
    /// By interval. `None` breaks the line, and infinity is a marker at the top.
    pub values: Vec<Option<f64>>,
}

pub(super) struct FaultMark {
    pub label: String,
    pub seconds: Range<f64>,
}

pub(super) fn escape_html(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

/// Returns evenly spaced round values from 0 to at least `maximum`, which is at least 1.
fn list_ticks(maximum: f64) -> Vec<f64> {
    let minimum_step = (maximum / MAX_TICK_COUNT).max(1.0);
    let magnitude = 10f64.powf(minimum_step.log10().floor());
    let steps = [1.0, 2.0, 5.0].map(|factor| factor * magnitude);
    let step = steps.into_iter().find(|step| *step >= minimum_step).unwrap_or(10.0 * magnitude);
    (0..=(maximum / step).ceil() as u32).map(|index| f64::from(index) * step).collect()
}

pub(super) fn render_chart(series: &[Series], interval_s: f64, faults: &[FaultMark]) -> String {
    let interval_count = series.iter().map(|series| series.values.len()).max().unwrap_or(0);
    let values = series.iter().flat_map(|series| series.values.iter().flatten().copied());
    let y_ticks = list_ticks(values.filter(|value| value.is_finite()).fold(1.0, f64::max));
    let x_ticks = list_ticks((interval_count as f64 * interval_s).max(1.0));
    let (x_max, y_max) = (x_ticks[x_ticks.len() - 1], y_ticks[y_ticks.len() - 1]);
    let get_x = |seconds: f64| {
        PLOT_X.start + (PLOT_X.end - PLOT_X.start) * (seconds / x_max).clamp(0.0, 1.0)
    };
    let get_y = |value: f64| PLOT_Y.end - (PLOT_Y.end - PLOT_Y.start) * (value / y_max).min(1.0);

    let mut svg = format!("<svg viewBox='0 0 {WIDTH} {HEIGHT}' role='img' font-size='12'>\n");
    for (number, FaultMark { label, seconds }) in (1..).zip(faults) {
        let (x, top) = (get_x(seconds.start), PLOT_Y.start);
        let (width, height) = ((get_x(seconds.end) - x).max(2.0), PLOT_Y.end - top);
        svg += &format!(
            "<rect x='{x:.1}' y='{top}' width='{width:.1}' height='{height}' fill='#cc79a7' \
             opacity='0.3'><title>{}</title></rect><text x='{x:.1}' y='{top}' dx='3' dy='12'>{number}</text>\n",
            escape_html(label)
        );
    }
    for tick in &y_ticks {
        let (Range { start: left, end: right }, y) = (PLOT_X, get_y(*tick));
        svg += &format!(
            "<path d='M{left} {y:.1}H{right}' stroke='#ddd'/>\
             <text x='{left}' y='{y:.1}' dx='-6' dy='4' text-anchor='end'>{tick}</text>\n"
        );
    }
    for tick in &x_ticks {
        let (x, y) = (get_x(*tick), PLOT_Y.end + 18.0);
        svg += &format!("<text x='{x:.1}' y='{y}' text-anchor='middle'>{tick} s</text>\n");
    }
    for (index, (Series { name, values }, color)) in series.iter().zip(COLORS).enumerate() {
        let (mut path, mut is_line_open) = (String::new(), false);
        for (interval, value) in values.iter().enumerate() {
            if let Some(value) = value {
                let (x, y) = (get_x((interval as f64 + 0.5) * interval_s), get_y(*value));
                if value.is_finite() {
                    path += &format!("{}{x:.1} {y:.1}h0", if is_line_open { 'L' } else { 'M' });
                } else {
                    svg += &format!(
                        "<text x='{x:.1}' y='{y}' text-anchor='middle' fill='{color}'>∞</text>"
                    );
                }
            }
            is_line_open = value.is_some_and(f64::is_finite);
        }
        let legend_x = PLOT_X.start + 90.0 * index as f64;
        svg += &format!(
            "<path d='{path}' fill='none' stroke='{color}' stroke-width='2' stroke-linecap='round'/>\
             <text x='{legend_x}' y='14' fill='{color}' font-weight='bold'>— {name}</text>\n"
        );
    }
    svg + "</svg>"
}
