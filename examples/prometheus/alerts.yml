# Example alerts. `page` means that pushes or landings fail or a promise is at risk; `ticket` can wait for working hours.
groups:
  - name: weir
    rules:
      - alert: WeirCannotAcknowledge
        expr: (sum(weir_serving) or vector(0)) < 2
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Fewer than two hubs are serving, so no push is acknowledged.

      - alert: WeirNoLeader
        expr: sum(weir_is_leader) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No hub leads, so nothing lands. Pushes continue. `weir cluster status` gives the cause.

      - alert: WeirVoterAwaited
        expr: max by (peer) (weir_peer_awaited) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "A restarted hub cannot vote until it hears from {{ $labels.peer }}. Start that hub, or remove it."

      - alert: WeirNeedsRebuild
        expr: max(weir_needs_rebuild) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Too many voters have lost their logs. Run `weir cluster rebuild`.

      - alert: WeirDigestMismatch
        expr: weir_digest_alarm == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} and a peer keep showing different manifests."

      - alert: WeirDiskFull
        expr: weir_disk_full == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses writes until its disk has space."

      - alert: WeirDiskStalled
        expr: avg_over_time(weir_stalled[2m]) > 0.5
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} waits for over 5 seconds for its disk, or cannot read it. Check its disk."

      - alert: WeirDamageNotRepaired
        expr: weir_damaged_artifacts > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has found no good copy of {{ $value }} damaged artifacts."

      - alert: WeirHubDown
        expr: up{job="weir"} == 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: WeirRecoveryStalled
        expr: weir_recovering == 1 and delta(weir_log_bytes[5m]) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is recovering and receives nothing. Its status names the peers it waits for."

      - alert: WeirPeerUnreachable
        expr: weir_peer_silence_seconds > 60
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has not heard from {{ $labels.peer }} for a minute."

      - alert: WeirReplicationLag
        expr: min_over_time(weir_backlog_batches[2m]) > 1000
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has been over 1,000 batches behind its peers for two minutes."

      - alert: WeirManifestStuck
        expr: max(weir_deferred_oldest_age_seconds) > 600
        labels: { severity: ticket }
        annotations:
          summary: A manifest has been deferred for ten minutes. `weir deferred --hub NAME` lists what it lacks.

      - alert: WeirSlowAcknowledgements
        expr: histogram_quantile(0.99, rate(weir_push_acknowledgement_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The p99 of acknowledgements on {{ $labels.instance }} is over 100 ms."

      - alert: WeirSlowLandings
        expr: histogram_quantile(0.99, sum by (le) (rate(weir_landing_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The p99 of landings is over 500 ms.

      - alert: WeirFrequentElections
        expr: changes(max(weir_consensus_term)[15m:1m]) > 5
        labels: { severity: ticket }
        annotations:
          summary: The leader keeps changing. Check the voters' disks, load and network.

      - alert: WeirTipLogUnwritable
        expr: weir_tip_log_unwritable == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot write its tip log, so it cannot vote. Check its disk."
