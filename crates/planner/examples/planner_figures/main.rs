//! Prints plan quality and planning time for generated sessions.
//!
//! Usage: `cargo run --release -p trackmesh-planner --example planner_figures [WORKLOAD]...`

mod frame_delay;
#[path = "../../tests/planner/model.rs"]
mod model;

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::Instant;

use model::{GLOBAL, HEAVY, HOME_NETWORKS, OVERLOAD, Parameters, REAL_SHOW, REFERENCE, Session};
use trackmesh_planner::{compute_host_loads, plan_session, validate_delta};
use trackmesh_protocol::ids::{HostId, StreamId};
use trackmesh_protocol::plan::DegradationState::{Downgraded, Shed, Staged, Unprotected};
use trackmesh_protocol::route::Route;

const SEED_COUNT: u64 = 5;
const CHANGE_COUNT: u32 = 20;
/// Subscriptions of each kind that a scene change replaces at each host.
const SCENE_REPLACED_COUNT: usize = 2;

const WORKLOADS: [(&str, Parameters); 13] = [
    ("reference", REFERENCE),
    ("global", GLOBAL),
    ("heavy", HEAVY),
    ("ratio-0.85", Parameters { video_bps: 1_920_000, ..REFERENCE }),
    ("overload", OVERLOAD),
    ("overload-renditions", Parameters { rendition_bps: Some(1_000_000), ..OVERLOAD }),
    ("overload-relays", Parameters { relay_count: 2, ..OVERLOAD }),
    ("home-networks", HOME_NETWORKS),
    ("large-session", Parameters { performer_count: 100, ..REFERENCE }),
    ("real-show", REAL_SHOW),
    ("real-show-18", Parameters { uplink_bps: 18_000_000, ..REAL_SHOW }),
    ("real-show-overload", Parameters { uplink_bps: 7_000_000, ..REAL_SHOW }),
    ("real-show-large", Parameters { performer_count: 100, ..REAL_SHOW }),
];

#[derive(Default)]
struct Samples(BTreeMap<String, Vec<f64>>);

impl Samples {
    fn add_sample(&mut self, metric: impl Into<String>, value: f64) {
        self.0.entry(metric.into()).or_default().push(value);
    }

    /// Takes the fastest of three identical runs, to exclude interference from other processes.
    #[expect(clippy::disallowed_methods, reason = "the example measures wall-clock time")]
    fn time_planner(&mut self, event: &str, session: &Session) {
        let durations_ms = [(); 3].map(|()| {
            let start = Instant::now();
            let delta = plan_session(&session.get_input());
            black_box(delta.map(|delta| validate_delta(&session.get_input(), &delta)));
            start.elapsed().as_secs_f64() * 1e3
        });
        let duration_ms = durations_ms.into_iter().fold(f64::INFINITY, f64::min);
        self.add_sample(format!("{event}: plan and validate, ms"), duration_ms);
    }

    /// Measures the deltas after `event` until the plan has settled.
    fn measure_transition(&mut self, event: &str, session: &mut Session) {
        let parents = session.collect_parents();
        self.time_planner(event, session);
        session.run_planner();
        let interrupted = session.plan.degradations.iter().filter(|entry| {
            let was_served = |rendition| {
                parents.contains_key(&(StreamId { track: entry.track, rendition }, entry.host))
            };
            [Staged, Shed].contains(&entry.state) && (0..4).any(was_served)
        });
        self.add_sample(format!("{event}: interrupted subscriptions"), interrupted.count() as f64);
        for state in [Staged, Shed, Unprotected, Downgraded] {
            self.add_sample(
                format!("{event}: {state:?} after one delta"),
                session.count_degradations(state) as f64,
            );
        }
        session.adopt_routes();
        self.time_planner("retirement", session);
        let delta_count = 1 + usize::from(session.run_planner().is_some());
        self.add_sample(
            format!("{event}: Staged after two deltas"),
            session.count_degradations(Staged) as f64,
        );
        self.add_sample(format!("{event}: deltas"), (delta_count + session.settle_plan()) as f64);
        self.add_sample(
            format!("{event}: moved edges"),
            session.count_moved_edges(&parents) as f64,
        );
    }

    /// Measures the deltas after `event`, and the settled plan.
    fn measure_event(&mut self, event: &str, session: &mut Session) {
        self.measure_transition(event, session);
        self.time_planner("no change", session);
        for state in [Shed, Unprotected, Downgraded] {
            self.add_sample(
                format!("settled: {state:?}"),
                session.count_degradations(state) as f64,
            );
        }
        self.add_sample("settled: payload, % of uplinks", session.compute_payload_share() * 100.0);
        for routes in session.plan.streams.values() {
            self.measure_propagation(session, &routes.current);
        }
        for (is_keyframe, delay_ms) in frame_delay::measure_frame_delays(session) {
            self.add_sample("settled: video delay, ms", delay_ms);
            if is_keyframe {
                self.add_sample("settled: keyframe delay, ms", delay_ms);
            }
        }
    }

    fn measure_propagation(&mut self, session: &Session, route: &Route) {
        let mut delays_ms = vec![0.0];
        for node in &route.nodes[1..] {
            let parent = node.parent.unwrap();
            let link = session.measurements[&route.get_node(parent).host].links[&node.host];
            let delay_ms = delays_ms[usize::from(parent)] + f64::from(link.round_trip_us) / 2e3;
            delays_ms.push(delay_ms);
            self.add_sample(format!("settled: {:?} propagation, ms", route.kind), delay_ms);
        }
    }
}

fn find_busiest_performer(session: &Session) -> HostId {
    let loads = compute_host_loads(&session.plan);
    let performers = loads.range(..HostId(session.parameters.performer_count));
    *performers.max_by_key(|(_, load)| load.planned_bps).unwrap().0
}

fn measure_workload(parameters: Parameters) -> Samples {
    let mut samples = Samples::default();
    for seed in 0..SEED_COUNT {
        let mut session = Session::new(parameters, seed);
        samples.measure_event("start", &mut session);
        for change in 1..=CHANGE_COUNT {
            if change % 5 == 0 {
                session.change_scene(SCENE_REPLACED_COUNT);
                samples.measure_event("scene change", &mut session);
            } else {
                session.manifest.version += 1;
                session.replace_subscriptions(HostId(change), 1);
                samples.measure_event("change at one host", &mut session);
            }
        }
        session.measurements.remove(&find_busiest_performer(&session));
        samples.measure_event("host failure", &mut session);
        session.get_measurement_mut(find_busiest_performer(&session)).uplink_estimate_bps /= 3;
        samples.measure_transition("uplink collapse", &mut session);
    }
    samples
}

fn main() -> Result<(), String> {
    let selected: Vec<_> = std::env::args().skip(1).collect();
    let names = WORKLOADS.map(|(name, _)| name);
    if let Some(unknown) = selected.iter().find(|name| !names.contains(&name.as_str())) {
        return Err(format!("WORKLOAD={unknown} must be one of {}", names.join(", ")));
    }
    println!("Metrics that are always 0 are omitted.");
    for (name, parameters) in WORKLOADS {
        if !selected.is_empty() && !selected.iter().any(|other| other == name) {
            continue;
        }
        println!("\n{name:52}{:>8}{:>8}{:>8}", "mean", "p99", "max");
        for (metric, mut values) in measure_workload(parameters).0 {
            values.sort_by(f64::total_cmp);
            let mean = values.iter().sum::<f64>() / values.len() as f64;
            let (p99, max) = (values[values.len() * 99 / 100], values[values.len() - 1]);
            if max > 0.0 {
                println!("  {metric:50}{mean:8.1}{p99:8.1}{max:8.1}");
            }
        }
    }
    Ok(())
}
