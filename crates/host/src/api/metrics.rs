//! Prometheus metrics, built from the host's status at each scrape.

use std::fmt;
use std::sync::atomic::Ordering;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde_json::json;
use trackmesh_host_core::HostStatus;
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::http::OPENMETRICS_CONTENT_TYPE;

use crate::handle::HostHandle;

#[derive(Debug)]
struct StatusCollector {
    status: HostStatus,
    reader_dropped_frames: u64,
}

/// Returns metrics in the OpenMetrics text format.
#[utoipa::path(get, path = "/metrics", responses(
    (status = 200, body = String),
    (status = "default", body = Problem),
))]
pub async fn get_metrics(State(host): State<HostHandle>) -> Result<impl IntoResponse, Problem> {
    let collector = StatusCollector {
        status: host.get_status().await?,
        reader_dropped_frames: host.reader_dropped_frames.load(Ordering::Relaxed),
    };
    let mut registry = Registry::with_prefix("trackmesh_host");
    registry.register_collector(Box::new(collector));
    let mut body = String::new();
    text::encode(&mut body, &registry)
        .map_err(|error| Problem::new(500, "internal_error", error))?;
    Ok(([(header::CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], body))
}

fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}

impl Collector for StatusCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let status = &self.status;
        let reachable_count = status.links.iter().filter(|link| link.reachable).count();
        for (name, help, value) in [
            ("joined", "Whether the host has joined", status.name.is_some().into()),
            ("director_connected", "Whether a replica responds", status.director_connected.into()),
            ("manifest_version", "The version applied last", status.manifest_version),
            ("uplink_limit_bps", "The configured uplink limit", status.uplink_limit_bps),
            ("uplink_estimate_bps", "The usable uplink", status.uplink_estimate_bps),
            ("links", "Established links", status.links.len() as u64),
            ("reachable_links", "Links that work in both directions", reachable_count as u64),
            (
                "tracks_over_bitrate",
                "Tracks above their declared bitrate",
                status.tracks_over_bitrate.len() as u64,
            ),
        ] {
            encode_metric(&mut encoder, name, help, ConstGauge::new(value))?;
        }
        for (prefix, counters) in [
            ("", json!(status.counters)),
            ("transport_", json!(status.transport)),
            ("reader_", json!({ "dropped_frames": self.reader_dropped_frames })),
            ("log_", json!({ "dropped_lines": trackmesh_support::get_dropped_line_total() })),
        ] {
            for (field, value) in counters.as_object().into_iter().flatten() {
                let Some(value) = value.as_u64() else { continue };
                let help = format!("Total {} since the host started", field.replace('_', " "));
                encode_metric(
                    &mut encoder,
                    &format!("{prefix}{field}"),
                    &help,
                    ConstCounter::new(value),
                )?;
            }
        }
        Ok(())
    }
}
