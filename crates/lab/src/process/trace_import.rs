//! Adds to the recording what only the hosts' traces show: duplicates and received media.

use std::collections::BTreeMap;

use anyhow::Context;
use trackmesh_host::TraceRecord;
use trackmesh_host_core::TraceEvent;

use crate::cluster::HostNode;
use crate::recorder::Recorder;
use crate::workload::Workload;

pub(super) fn import_traces(
    workload: &Workload,
    hosts: &[HostNode],
    recorder: &Recorder,
) -> anyhow::Result<()> {
    let unix_offset_us = recorder.clock.measure_unix_offset_us();
    let mut track_indices = BTreeMap::new();
    let mut receipts = Vec::new();
    for (node, host) in hosts.iter().zip(0..) {
        let Some(path) = &node.trace_path else { continue };
        let session = workload.hosts[host as usize].session;
        for record in TraceRecord::read_file(path)? {
            let time_us = record.unix_time_us - unix_offset_us;
            match record.event {
                TraceEvent::Published { stream, track, .. } => {
                    let index = workload.get_host_session(host).tracks.get(&track);
                    let index =
                        index.with_context(|| format!("unknown track={track:?} in {path:?}"))?;
                    track_indices.insert((session, stream.track), *index);
                }
                TraceEvent::Duplicate { .. } | TraceEvent::FrameCompleted { .. } => {
                    receipts.push((time_us, host, record.event));
                }
                _ => {}
            }
        }
    }
    for (time_us, host, event) in receipts {
        if let Some(event) = workload.describe_trace(host, &event, &track_indices) {
            recorder.record_event_at(time_us, event);
        }
    }
    Ok(())
}
