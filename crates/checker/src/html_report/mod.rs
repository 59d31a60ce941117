//! A self-contained HTML page with plots of delay and uplink use, and the text report.

mod chart;

use std::collections::BTreeMap;
use std::ops::Range;

use html_escape::encode_text;
use plotters::style::RGBColor;

use self::chart::{Chart, Series};
use crate::event::Event;
use crate::interval::{DEADLINE_US, to_milliseconds};
use crate::run::Run;
use crate::{Analysis, Report, metrics};

const BIN_US: i64 = 100_000;
/// Longer delays and lost frames are drawn at this height.
const MAX_DELAY_MS: f64 = 500.0;
/// The distribution ends at the 99.999th percentile.
const MAX_NINES: u32 = 5;
const COLORS: [RGBColor; 3] = [RGBColor(0, 140, 90), RGBColor(0, 100, 200), RGBColor(225, 125, 0)];
const LIMIT_COLOR: RGBColor = RGBColor(200, 0, 0);
const FAULT_COLOR: RGBColor = RGBColor(140, 0, 200);

pub fn render_page(analysis: &Analysis, report: &Report) -> String {
    format!(
        "<!doctype html><html lang=\"en\"><meta charset=\"utf-8\"><title>trackmesh report</title>\n\
         <style>body {{ font-family: sans-serif; max-width: 1140px; margin: auto }} \
         figure {{ display: inline-block; margin: 4px 0; text-align: center }}</style>\n\
         <h2>Delay in ms by capture time</h2><p>Lost frames are drawn at {MAX_DELAY_MS} ms.</p>{}\n\
         <h2>Delay in ms by percentile</h2>{}\n\
         <h2>Each uplink in Mbps against its limit</h2>{}\n\
         <h2>Report</h2><pre>{}</pre></html>\n",
        draw_delay_over_time(analysis),
        draw_delay_distribution(analysis),
        draw_uplinks(analysis.run),
        encode_text(&report.to_string()),
    )
}

fn draw_delay_over_time(analysis: &Analysis) -> String {
    let run = analysis.run;
    let mut bins = BTreeMap::<i64, Vec<i64>>::new();
    for frame in analysis.outcomes.iter().flat_map(|outcome| &outcome.frames) {
        bins.entry(frame.capture.start_us.div_euclid(BIN_US)).or_default().push(frame.delay_us);
    }
    bins.values_mut().for_each(|delays| delays.sort_unstable());
    let lines = [("median", 0.5), ("p99", 0.99), ("maximum", 1.0)].map(|(label, quantile)| {
        let points = bins.iter().map(|(bin, delays)| {
            (run.to_report_time(bin * BIN_US), get_quantile_ms(delays, quantile))
        });
        (label, points.collect())
    });
    let mut chart = build_delay_chart(get_time_range(run), format_seconds, lines);
    chart.series.extend(run.faults.iter().enumerate().map(|(index, period)| {
        let time_s = run.to_report_time(period.interval.start_us);
        Series {
            label: if index == 0 { "fault" } else { "" },
            color: FAULT_COLOR,
            points: vec![(time_s, 0.0), (time_s, MAX_DELAY_MS)],
        }
    }));
    chart.render_svg()
}

fn draw_delay_distribution(analysis: &Analysis) -> String {
    let delays = metrics::collect_delays(analysis);
    let lines = [("audio", delays.audio), ("video", delays.video), ("keyframe", delays.keyframe)]
        .map(|(label, mut delays)| {
            delays.sort_unstable();
            let positions = (0..=MAX_NINES * 50)
                .filter(|_| !delays.is_empty())
                .map(|step| f64::from(step) / 50.0);
            (
                label,
                positions
                    .map(|nines| (nines, get_quantile_ms(&delays, to_quantile(nines))))
                    .collect(),
            )
        });
    let format_percentile = |nines: &f64| format!("{}%", (100.0 * to_quantile(*nines)) as f32);
    build_delay_chart(0.0..MAX_NINES.into(), format_percentile, lines).render_svg()
}

fn build_delay_chart(
    x_range: Range<f64>,
    format_x: fn(&f64) -> String,
    lines: [(&'static str, Vec<(f64, f64)>); 3],
) -> Chart {
    let series = lines.into_iter().zip(COLORS).map(|((label, points), color)| Series {
        label,
        color,
        points,
    });
    let deadline = build_limit_line("deadline", &x_range, to_milliseconds(DEADLINE_US));
    Chart {
        size: (1120, 340),
        x_range,
        y_range: 0.0..MAX_DELAY_MS,
        format_x,
        series: series.chain([deadline]).collect(),
    }
}

fn draw_uplinks(run: &Run) -> String {
    // The bits sent and the microseconds covered, by host and bin.
    let mut hosts = BTreeMap::<_, BTreeMap<i64, (f64, f64)>>::new();
    for (time_us, event) in run
        .events()
        .filter(|(time_us, _)| (run.measurement.start_us..run.measurement.end_us).contains(time_us))
    {
        if let Event::WireSent { host, interval_us: interval_us @ 1.., ip_bytes } = *event {
            let (bits, covered_us) =
                hosts.entry(host).or_default().entry(time_us.div_euclid(BIN_US)).or_default();
            *bits += ip_bytes as f64 * 8.0;
            *covered_us += f64::from(interval_us);
        }
    }
    let figures = hosts.into_iter().map(|(host, bins)| {
        let limit_mbps = run.hosts[&host].uplink_limit_bps.max(1) as f64 / 1e6;
        let points = bins
            .into_iter()
            .map(|(bin, (bits, covered_us))| (run.to_report_time(bin * BIN_US), bits / covered_us));
        let x_range = get_time_range(run);
        let series = vec![
            Series { label: "", color: COLORS[1], points: points.collect() },
            build_limit_line("", &x_range, limit_mbps),
        ];
        let chart = Chart {
            size: (280, 130),
            x_range,
            y_range: 0.0..limit_mbps * 1.15,
            format_x: format_seconds,
            series,
        };
        format!(
            "<figure><figcaption>{}</figcaption>{}</figure>",
            encode_text(&run.hosts[&host].name),
            chart.render_svg()
        )
    });
    figures.collect()
}

fn build_limit_line(label: &'static str, x_range: &Range<f64>, limit: f64) -> Series {
    Series { label, color: LIMIT_COLOR, points: vec![(x_range.start, limit), (x_range.end, limit)] }
}

fn get_time_range(run: &Run) -> Range<f64> {
    0.0..run.to_report_time(run.measurement.end_us).max(1.0)
}

fn format_seconds(seconds: &f64) -> String {
    format!("{} s", *seconds as f32)
}

/// Converts 1 to 0.9, 2 to 0.99 and so on.
fn to_quantile(nines: f64) -> f64 {
    1.0 - 10_f64.powf(-nines)
}

fn get_quantile_ms(sorted_delays_us: &[i64], quantile: f64) -> f64 {
    let index = ((sorted_delays_us.len() - 1) as f64 * quantile).ceil() as usize;
    to_milliseconds(sorted_delays_us[index]).min(MAX_DELAY_MS)
}
