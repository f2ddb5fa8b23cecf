# Prometheus alert rules for ChainWitness. They expect its nodes to be scraped under job="chainwitness".
# A window needs two samples, so each is three times Prometheus' default scrape interval of a minute.
groups:
  - name: chainwitness
    rules:
      - alert: ChainWitnessNodeDown
        expr: up{job="chainwitness"} == 0
        for: 15s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: ChainWitnessNodeUnhealthy
        expr: chainwitness_healthy == 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} cannot do its job. Its /healthz says why."}

      - alert: ChainWitnessNodeRestarting
        expr: changes(process_start_time_seconds{job="chainwitness"}[5m]) > 2
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps restarting."}

      - alert: ChainWitnessVerdictsBehind
        expr: chainwitness_chains_behind > 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Verdicts from {{ $labels.instance }} are more than 2 s late."}

      # A verifier tells first, and while the ledger is down. The ledger remembers, whatever restarts.
      - alert: ChainWitnessTampering
        expr: >
          group by (kind) (increase(chainwitness_finding_packets_total{kind!="drop"}[3m]) > 0
                           or chainwitness_finding_age_seconds{kind!="drop"} < 180)
        labels: {severity: critical}
        annotations: {summary: "Tampering was found: {{ $labels.kind }}."}

      # Ordinary loss on a link is a drop too, so this looks at the share of packets.
      - alert: ChainWitnessPacketsDropped
        expr: >
          (sum by (instance) (increase(chainwitness_finding_packets_total{kind="drop"}[3m])) > 10)
          / sum by (instance) (increase(chainwitness_verdict_packets_total[3m])
                               or increase(chainwitness_counted_packets_total[3m])) > 0.001
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Over 0.1% of the packets that {{ $labels.instance }} judges were dropped."}

      - alert: ChainWitnessCoverageLow
        expr: >
          sum by (instance) (rate(chainwitness_verdict_packets_total{verdict="unverifiable"}[3m])
                             or rate(chainwitness_counted_packets_total[3m]))
          / (sum by (instance) (rate(chainwitness_verdict_packets_total[3m])
                                or rate(chainwitness_counted_packets_total[3m])) > 100) > 0.05
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Over 5% of the packets that {{ $labels.instance }} judges are unverifiable."}

      - alert: ChainWitnessTapLosingPackets
        expr: sum by (instance) (rate(chainwitness_tap_lost_total[3m])) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is losing tenants' packets."}

      - alert: ChainWitnessGroupLeaderless
        expr: >-
          max by (group) (max_over_time(chainwitness_replica_leading[1d]))
          unless max by (group) (chainwitness_replica_leading) == 1
        for: 5s
        labels: {severity: critical}
        annotations: {summary: "Group {{ $labels.group }} has no leader, so it saves and shows nothing."}

      - alert: ChainWitnessGroupDegraded
        expr: max by (group) (chainwitness_group_voters - chainwitness_group_healthy_voters) > 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} is short of healthy replicas."}

      - alert: ChainWitnessDiskFilling
        expr: chainwitness_disk_left_seconds < 7 * 86400
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full within a week."}

      - alert: ChainWitnessStoreFailed
        expr: chainwitness_store_failed == 1
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is full."}

      - alert: ChainWitnessConnectionsRefused
        expr: rate(chainwitness_refused_connections_total[3m]) > 0
        for: 4m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps refusing connections. Its log says whose."}
