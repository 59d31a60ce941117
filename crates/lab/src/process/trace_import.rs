//! Adds to the recording what only the hosts' traces show: duplicates and received media.

use std::collections::HashMap;

use anyhow::Context;
use trackmesh_checker::Event;
use trackmesh_host::TraceRecord;
use trackmesh_host_core::TraceEvent;

use crate::cluster::HostNode;
use crate::recorder::Recorder;
use crate::workload::Workload;

/// One in this many received frames is recorded.
const MEDIA_SAMPLE_INTERVAL: u64 = 16;

pub(super) fn import_traces(
    workload: &Workload,
    hosts: &[HostNode],
    recorder: &Recorder,
) -> anyhow::Result<()> {
    let unix_offset_us = recorder.clock.measure_unix_offset_us();
    let mut track_indices = HashMap::new();
    let mut receipts = Vec::new();
    for (node, host) in hosts.iter().zip(0..) {
        let Some(path) = &node.trace_path else { continue };
        let session = workload.hosts[host as usize].session;
        for record in TraceRecord::read_file(path)? {
            let time_us = record.unix_time_us - unix_offset_us;
            match record.event {
                TraceEvent::Duplicate { repair, .. } => {
                    recorder.record_event_at(
                        time_us,
                        Event::DuplicatesReceived { host, count: 1, repair },
                    );
                }
                TraceEvent::Published { stream, track, .. } => {
                    let index = workload.get_host_session(host).tracks.get(&track);
                    let index =
                        index.with_context(|| format!("unknown track={track:?} in {path:?}"))?;
                    track_indices.insert((session, stream.track), *index);
                }
                TraceEvent::FrameCompleted { stream, frame, .. }
                    if frame % MEDIA_SAMPLE_INTERVAL == 0 =>
                {
                    receipts.push((time_us, host, (session, stream.track)));
                }
                _ => {}
            }
        }
    }
    for (time_us, host, key) in receipts {
        if let Some(&track) = track_indices.get(&key)
            && workload.tracks[track as usize].publisher != host
        {
            recorder.record_event_at(time_us, Event::MediaReceived { host, track });
        }
    }
    Ok(())
}
