//! Renders `report.html`, which needs no other file.

use super::Report;
use super::chart::{FaultMark, Series, escape_html, render_chart};
use super::latency::{Latency, Percentiles};
use super::timeline::Interval;
use crate::check::Facts;

const SLOWEST_CHAIN_COUNT: usize = 10;
const STYLE: &str = "body{font:15px system-ui,sans-serif;max-width:60rem;margin:2rem auto;\
    padding:0 1rem;color:#222;background:#fff}pre{white-space:pre-wrap;font-size:13px;background:#f4f4f4;\
    padding:1rem}td,th{padding:.2rem .8rem;text-align:right;border-bottom:1px solid #ddd}\
    table{border-collapse:collapse}";

/// Returns the latency chart and the throughput chart.
fn render_charts(intervals: &[Interval], faults: &[FaultMark]) -> [String; 2] {
    let build_series = |name, select: &dyn Fn(&Interval) -> Option<f64>| Series {
        name,
        values: intervals.iter().map(select).collect(),
    };
    let build_latency_series = |name, select: fn(Percentiles) -> Latency| {
        let convert = |percentiles| select(percentiles).get_milliseconds().unwrap_or(f64::INFINITY);
        build_series(name, &|interval| interval.latency.map(convert))
    };
    let latency_series = [
        build_latency_series("p50", |percentiles| percentiles.p50_ms),
        build_latency_series("p99", |percentiles| percentiles.p99_ms),
        build_latency_series("max", |percentiles| percentiles.max_ms),
    ];
    let rate_series = [
        build_series("offered", &|interval| Some(interval.offered_per_second)),
        build_series("settled", &|interval| Some(interval.settled_per_second)),
    ];
    let interval_s = intervals[0].duration_s as f64;
    [&latency_series[..], &rate_series].map(|series| render_chart(series, interval_s, faults))
}

fn render_slowest_chains(report: &Report) -> String {
    let mut chains = Vec::from_iter(&report.latency.by_chain);
    chains.sort_by_key(|chain| std::cmp::Reverse(chain.get_worse_p99()));
    let render_side = |side: Option<Percentiles>| match side {
        Some(side) => format!("<td>{}<td>{}<td>{}", side.row_count, side.p50_ms, side.p99_ms),
        None => "<td>0<td><td>".into(),
    };
    let rows = chains.iter().take(SLOWEST_CHAIN_COUNT).map(|chain| {
        let [sent, received] = [chain.as_source, chain.as_destination].map(render_side);
        format!("<tr><td>{}{sent}{received}\n", chain.chain)
    });
    rows.collect()
}

pub(super) fn render_page(report: &Report, facts: &Facts) -> String {
    let convert_to_seconds = |time_us| facts.convert_to_trace_ms(time_us) as f64 / 1000.0;
    let mut faults = Vec::from_iter(facts.faults.iter().map(|fault| FaultMark {
        label: format!(
            "{}{}",
            fault.row,
            if fault.skip_reason.is_some() { " (skipped)" } else { "" }
        ),
        seconds: convert_to_seconds(fault.started_us)..convert_to_seconds(fault.ended_us),
    }));
    faults.sort_by(|left, right| left.seconds.start.total_cmp(&right.seconds.start));
    let fault_items =
        String::from_iter(faults.iter().map(|fault| format!("<li>{}", escape_html(&fault.label))));
    let fault_list =
        if faults.is_empty() { "<p>None.".into() } else { format!("<ol>{fault_items}</ol>") };
    let [latency_chart, throughput_chart] = render_charts(&report.latency.by_interval, &faults);
    let (summary, chain_rows) = (escape_html(&report.to_string()), render_slowest_chains(report));
    format!(
        "<!doctype html>\n<html lang='en'><meta charset='utf-8'><title>Buttonwood benchmark</title>\n\
         <style>{STYLE}</style>\n<h1>Buttonwood benchmark</h1>\n<pre>{summary}</pre>\n\
         <h2>Latency in ms, by scheduled time</h2>\n{latency_chart}\n\
         <h2>Transfers a second</h2>\n{throughput_chart}\n\
         <h2>Faults</h2>\n{fault_list}\n\
         <h2>Slowest chains</h2>\n<table>\n\
         <tr><th>Chain<th>Rows sent<th>p50 (ms)<th>p99 (ms)<th>Rows received<th>p50 (ms)<th>p99 (ms)\n\
         {chain_rows}</table>\n</html>\n"
    )
}
