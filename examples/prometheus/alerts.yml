# Prometheus alert rules for trackmesh. Add this file to `rule_files`.
#
# Scrape every replica of one director group in the job `trackmesh-director`, and the agency's own
# hosts and relay nodes in `trackmesh-host`. All replicas report the sessions, so those rules read
# the leader. Metrics carry no names: `trackmesh session list` shows which session is affected.
groups:
  - name: trackmesh-directors
    rules:
      - alert: TrackmeshNoLeader
        expr: sum(trackmesh_director_is_leader) < 1 or absent(trackmesh_director_is_leader)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The directors have no leader. Media continues, but no change or edit is saved.
      - alert: TrackmeshReplicaDown
        expr: up{job="trackmesh-director"} == 0 or trackmesh_director_has_leader == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down or cut off. The next failure may cost the majority."
      - alert: TrackmeshReplicaWaitsAtStart
        expr: trackmesh_director_missing_replicas > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} waits for other replicas. Start them, or see `trackmesh director trust-disk`."
      - alert: TrackmeshReplicaLagging
        expr: scalar(max(trackmesh_director_raft_applied_index)) - trackmesh_director_raft_applied_index > 10000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} log entries behind."
      - alert: TrackmeshFrequentElections
        expr: max(delta(trackmesh_director_raft_term[15m])) > 5
        labels: { severity: warning }
        annotations:
          summary: The leader keeps changing. Check the replicas' disks, CPU and links.
      - alert: TrackmeshRestoreUnconfirmed
        expr: max(trackmesh_director_restore_unconfirmed) > 0
        labels: { severity: critical }
        annotations:
          summary: Tokens and invitations are suspended until `trackmesh director confirm-restore`.
      - alert: TrackmeshSlowChanges
        expr: histogram_quantile(0.99, sum by (le) (rate(trackmesh_director_request_duration_seconds_bucket{route="/v1/sessions/{session}/changes"}[5m]))) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The slowest 1% of the crew's changes take over 1 s.
  - name: trackmesh-sessions
    rules:
      - alert: TrackmeshSessionCritical
        expr: max(trackmesh_director_sessions_critical and trackmesh_director_is_leader == 1) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Sessions that miss media: {{ $value }}. Run `trackmesh session list`."
      - alert: TrackmeshSessionAtRisk
        expr: max(trackmesh_director_sessions_warning and trackmesh_director_is_leader == 1) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Sessions with freezes, lower quality or no backup path: {{ $value }}."
      - alert: TrackmeshManyHostsDown
        expr: max(trackmesh_director_hosts_down > 10 and trackmesh_director_hosts_down > 0.05 * trackmesh_director_hosts_up and trackmesh_director_is_leader == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} hosts are down, which suggests a fault of a network or of the relay machines."
      - alert: TrackmeshHostsNeedUpgrade
        expr: max(trackmesh_director_hosts_needing_upgrade and trackmesh_director_is_leader == 1) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Hosts that run another release and cannot join: {{ $value }}."
  - name: trackmesh-pool
    rules:
      - alert: TrackmeshPoolMachineDown
        expr: max(trackmesh_director_pool_relays_down and trackmesh_director_is_leader == 1) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Machines of the relay pool that do not report: {{ $value }}."
      - alert: TrackmeshPoolNearlyFull
        expr: max(trackmesh_director_pool_load_bps > 0.8 * trackmesh_director_pool_uplink_limit_bps and trackmesh_director_is_leader == 1)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The relay pool has under 20% of its uplink left. Add a machine.
  - name: trackmesh-hosts
    rules:
      - alert: TrackmeshHostNotJoined
        expr: up{job="trackmesh-host"} == 0 or trackmesh_host_joined == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not in its session."
      - alert: TrackmeshHostWithoutDirector
        expr: trackmesh_host_director_connected == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no direct connection to a replica."
      - alert: TrackmeshHostMissesFrames
        expr: rate(trackmesh_host_skipped_frames_total[2m]) > 0.01 * rate(trackmesh_host_delivered_frames_total[2m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} misses over 1% of its frames."
