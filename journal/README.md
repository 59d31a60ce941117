# Journal

One entry for each design decision: the problem, the options with their figures, and what failed. An entry describes the code
of its time; [docs/](../docs) describes today's. [bugs/](bugs) has one entry for each bug.

## Renditions and media

- [The libraries that parse peers' audio](audio-libraries.md)
- [Audio on a second path](audio-second-path.md)
- [The samples of an output and its timestamps](audio-sample-count.md)
- [Decoding and scaling in the media stage](codec-choice.md)
- [A codec model for the lab](codec-model.md)
- [Leads on encoders and outputs](connector-leads.md)
- [Declared payload format](declared-payload-format.md)
- [Mapping encoder time, and where a frame ends](encoder-ingest.md)
- [A clear and the delay of an encoder](input-delay.md)
- [Frames whose timestamps lead the clock](leading-timestamps.md)
- [The media stage](media-stage.md)
- [Moving masks](moving-masks.md)
- [The bitrate of a rendition](rate-control.md)
- [Measuring the real show](real-show.md)
- [Rendition switches and keyframes](rendition-switches.md)
- [Planner: renditions by slot](renditions-by-slot.md)
- [Which track a stream goes to](track-mapping.md)
- [Readers that wait for a picture](waiting-pictures.md)
- [WHIP simulcast](whip-simulcast.md)
- [WHIP with real encoders](whip.md)

## Pages

- [The compositor's CPU time](compositor-cpu.md)
- [Takes on the compositor page](compositor-takes.md)
- [Composing in the browser](compositor.md)
- [The crew console](console.md)
- [The page's capture times](page-capture-times.md)
- [Where the talent's Mute and Hide are kept](page-state.md)
- [The talent's page](talent-page.md)
- [Windows, invitation files and keys](windows.md)

## Conversation and crew

- [Breaks](breaks.md)
- [The incident log and the health of sessions](incident-log.md)
- [Isolated recordings](isolated-recordings.md)
- [The monitor bus](monitor-bus.md)
- [The monitor mix](monitor-mix.md)
- [The crew's multiview](multiview.md)
- [One record of what was hidden](off-air-record.md)
- [Silence gate](silence-gate.md)

## Edits

- [Suspected bugs of edits, pages and crew commands](edit-leads.md)
- [Long edit lists](edit-log.md)
- [Edit offsets and wrong clocks](edit-offsets.md)
- [Settling an edit whose publisher does not answer](edit-settlement.md)

## Directors

- [TLS identity and token checks](access-control.md)
- [Retrying writes across replicas](api-retries.md)
- [Director storage, connections and timeouts](consensus-storage.md)
- [Control messages through peers](control-proxy.md)
- [Outcomes, names and memory of crew requests](crew-requests.md)
- [Suspected bugs of the director that were examined and not changed](director-leads.md)
- [The director at 4,000 and 25,000 hosts](director-scaling.md)
- [Continuing after a restore or a rollback](epochs.md)
- [Deciding that a host is down](host-liveness.md)
- [Host status from the link graph](link-graph.md)
- [Containing loops and panics](panic-containment.md)
- [What the leader spends on one session](leader-cost.md)
- [The traffic between replicas](replica-traffic.md)
- [Directors in several regions](leader-placement.md)
- [Hosts and replicas of another release](other-releases.md)
- [Restarting beside a dead replica](restart-record.md)
- [A restore trusts nothing until it is confirmed](restore-confirmation.md)
- [Versions of the rules for log entries](rules-version.md)
- [Seats, groups and shared layouts](show-groups.md)
- [The start-up floor](startup-floor.md)
- [The tuned rules of release 0.2.2, with their thresholds](tuned-rules-0.2.2.md)
- [Sending committed updates to hosts](update-fan-out.md)
- [Witness leases](witness-lease.md)

## Planner

- [Bridging a failed link](bridges.md)
- [The plan after a cut between networks](network-cuts.md)
- [Why planned trees with local repair](design-choice.md)
- [Measured rates, CPU time and small publishers](measured-plans.md)
- [Planner: cost function and search](planner-search.md)
- [Planner: transitions between routes](planner-transitions.md)
- [One relay pool for all sessions](relay-pool.md)
- [Whole tracks against stripes](stripes.md)

## Links and repair

- [Congestion without a director: a lower bitrate, a pause, an early keyframe](adaptive-bitrate.md)
- [Any host as a relay](any-host-relays.md)
- [A best-effort class, and what each repair mechanism is worth](best-effort.md)
- [Links that drop media and pass heartbeats](black-holes.md)
- [Outputs and paths that block silently](blocked-paths.md)
- [Repair under congestion](congestion.md)
- [Delay: scheduler order, planner weights and keyframes](delay-tuning.md)
- [Delivery gaps: queue order, targeted parity and earlier repair](delivery-gap.md)
- [Downlink estimator](downlink-estimator.md)
- [Every low estimate ends](estimate-expiry.md)
- [Every restriction ends](restriction-expiry.md)
- [The size and number of segments](signaling-budget.md)
- [Repairs and standing queues on a full uplink](standing-queues.md)
- [When to request a keyframe](keyframe-requests.md)
- [Hosts that stall](stalling-hosts.md)
- [Repair on links with jitter](jitter-and-repair.md)
- [Host CPU time: batching, the build profile and late wake-ups](host-cpu.md)
- [Keeping stale frames out of the local API](host-driver.md)
- [The cost of 250 hosts](idle-links.md)
- [Large failures and long paths](large-failures.md)
- [Link protocol: NACKs, heartbeats and keys](link-protocol.md)
- [NAT traversal](nat-traversal.md)
- [Repair when every member of a route is full](offload.md)
- [One estimator for uplinks and downlinks](one-estimator.md)
- [Delivery gaps: NACKs, speculative copies and parity](parity.md)
- [What one core forwards, with encryption](relay-throughput.md)
- [Repair: triggers, backups and redundancy](repair.md)
- [Repair on a slow, full uplink](slow-uplink-repair.md)
- [End-to-end encryption of tracks](track-encryption.md)
- [Leads on links and capacity](transport-leads.md)
- [Uplink estimator](uplink-estimator.md)
- [Keeping the uplink limit through a clock jump](uplink-limit.md)

## Tests and measurements

- [Baseline](baseline.md)
- [A campaign that tests repair](campaign-coverage.md)
- [What the checker treats as a violation](checker.md)
- [The schedule of CI](ci-schedule.md)
- [Code and design review](design-review.md)
- [Review of 0.3.0](release-review.md)
- [Trying the upgrade and the manual of 0.3.0](release-trial.md)
- [Limits and defects that the documents had recorded](documented-limits.md)
- [Failure rates instead of single seeds](failure-rates.md)
- [Random faults on small sessions](fault-campaign.md)
- [Figures of releases 0.1.3 to 0.2.2](figures-up-to-0.2.2.md)
- [25,000 hosts on one machine](fleet-harness.md)
- [Freezes at the limits](freezes-at-the-limits.md)
- [Fuzzing depth](fuzzing.md)
- [Independent check of the promises](independent-check.md)
- [Runs on many machines](many-machines.md)
- [The peak load](peak-load.md)
- [Freezes on stalling machines at the peak load](peak-stalls.md)
- [Network emulator of the process engine](network-emulator.md)
- [Comparing with iroh-gossip and moq-relay under caps](other-systems.md)
- [Gating distributions instead of seeds](population-gate.md)
- [Clock and disk faults on real processes](process-faults.md)
- [Stored logs in the simulator](simulated-disks.md)
- [One workload and one network model for two engines](simulator.md)
- [Tests with real deadlines on a machine that stalls](stalled-machines.md)
- [Review of the tests that changed after 0.1.3](test-changes.md)
- [Where the time goes](where-the-time-goes.md)
