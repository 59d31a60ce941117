//! Builds one binary tree per track.

use std::sync::Arc;

use trackmesh_protocol::ids::{RouteId, StreamId};
use trackmesh_protocol::plan::PlanDelta;
use trackmesh_protocol::route::{Route, RouteNode};

use crate::PlanInput;

/// Returns the next change to the plan, or `None` if nothing changes.
pub fn plan_session(input: &PlanInput) -> Option<PlanDelta> {
    let manifest_version = input.manifest.version;
    let empty =
        PlanDelta { base_version: input.plan.version, manifest_version, ..Default::default() };
    let mut delta = empty.clone();
    for (id, track) in &input.manifest.tracks {
        let stream = StreamId::primary(*id);
        let routes = input.plan.streams.get(&stream);
        if routes.is_some_and(|routes| routes.previous.is_some()) {
            if !input.retirable.contains(&stream) {
                continue;
            }
            delta.retired.push(stream);
        }
        let is_up = |host: &_| input.measurements.contains_key(host);
        let mut nodes = vec![RouteNode {
            host: track.publisher,
            parent: None,
            backup: None,
            subscriber: false,
        }];
        for host in track.subscriptions.keys().copied().filter(is_up) {
            let parent = (nodes.len() as u8 - 1) / 2;
            let backup = parent.checked_sub(1);
            nodes.push(RouteNode { host, parent: Some(parent), backup, subscriber: true });
        }
        if is_up(&track.publisher)
            && routes.map_or(nodes.len() > 1, |old| old.current.nodes != nodes)
        {
            delta.routes.push(Arc::new(Route {
                id: RouteId(input.plan.next_route_id.0 + delta.routes.len() as u32),
                stream,
                manifest_version,
                track_name: track.name.clone(),
                kind: track.kind,
                bitrate_bps: track.bitrate_bps,
                nodes,
            }));
        }
    }
    (delta != empty).then_some(delta)
}
