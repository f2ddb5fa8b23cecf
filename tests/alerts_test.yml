# Each alert is quiet through a minute of normal life, and fires once its fault has lasted.
rule_files: [../packaging/alerts.yml]
evaluation_interval: 5s

tests:
  - interval: 5s
    input_series:
      - {series: 'up{job="chainwitness",instance="a"}', values: 1x12 0x48}
    alert_rule_test:
      - {alertname: ChainWitnessNodeDown, eval_time: 1m}
      - alertname: ChainWitnessNodeDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, job: chainwitness, severity: warning}
            exp_annotations: {summary: "a does not answer."}

  - interval: 5s
    input_series:
      - {series: 'chainwitness_healthy{node="a"}', values: 1x12 0x48}
    alert_rule_test:
      - {alertname: ChainWitnessNodeUnhealthy, eval_time: 1m}
      - alertname: ChainWitnessNodeUnhealthy
        eval_time: 4m
        exp_alerts:
          - exp_labels: {node: a, severity: warning}
            exp_annotations: {summary: "a cannot do its job. Its /healthz says why."}

  - interval: 5s
    input_series:
      - {series: 'process_start_time_seconds{job="chainwitness",instance="a"}', values: 1x5 2x6 3+1x48}
    alert_rule_test:
      - {alertname: ChainWitnessNodeRestarting, eval_time: 1m}
      - alertname: ChainWitnessNodeRestarting
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, job: chainwitness, severity: warning}
            exp_annotations: {summary: "a keeps restarting."}

  - interval: 5s
    input_series:
      - {series: 'chainwitness_chains_behind{instance="a"}', values: 0x10 3 3 3x48}
    alert_rule_test:
      - {alertname: ChainWitnessVerdictsBehind, eval_time: 1m}
      - alertname: ChainWitnessVerdictsBehind
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "Verdicts from a are more than 2 s late."}

  - interval: 5s
    input_series:
      - {series: 'chainwitness_finding_packets_total{instance="a",kind="drop"}', values: 0+1x60}
      - {series: 'chainwitness_finding_packets_total{instance="a",kind="modify"}', values: 0x44 1x16}
    alert_rule_test:
      - {alertname: ChainWitnessTampering, eval_time: 1m}
      - alertname: ChainWitnessTampering
        eval_time: 4m
        exp_alerts:
          - exp_labels: {kind: modify, severity: critical}
            exp_annotations: {summary: "Tampering was found: modify."}

  # The verifier restarts before any scrape has seen its counter rise.
  - interval: 5s
    input_series:
      - {series: 'chainwitness_finding_packets_total{instance="a",kind="inject"}', values: 0x60}
      - {series: 'chainwitness_finding_age_seconds{group="1",kind="inject"}', values: _x12 0+5x48}
      - {series: 'chainwitness_finding_age_seconds{group="1",kind="drop"}', values: 0x60}
    alert_rule_test:
      - {alertname: ChainWitnessTampering, eval_time: 50s}
      - alertname: ChainWitnessTampering
        eval_time: 1m
        exp_alerts:
          - exp_labels: {kind: inject, severity: critical}
            exp_annotations: {summary: "Tampering was found: inject."}
      - {alertname: ChainWitnessTampering, eval_time: 5m}

  # The verifier restarts during a loss that lasts.
  - interval: 5s
    input_series:
      - {series: 'chainwitness_verdict_packets_total{instance="a",verdict="clean"}', values: 0+1000x24 stale _ _ 0+1000x24}
      - {series: 'chainwitness_finding_packets_total{instance="a",kind="drop"}', values: 0+20x24 stale _ _ 0+20x24}
    alert_rule_test:
      - &still_firing
        alertname: ChainWitnessPacketsDropped
        eval_time: 135s
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "Over 0.1% of the packets that a judges were dropped."}
      - {<<: *still_firing, eval_time: 145s}

  # V711: a chain that is only counted loses 1 packet in 10,000, and none of its packets is covered.
  - interval: 5s
    input_series:
      - {series: 'chainwitness_verdict_packets_total{instance="a",verdict="clean"}', values: 0+100x60}
      - {series: 'chainwitness_counted_packets_total{instance="a"}', values: 0+100000x60}
      - {series: 'chainwitness_finding_packets_total{instance="a",kind="drop"}', values: 0+10x60}
    alert_rule_test:
      - {alertname: ChainWitnessPacketsDropped, eval_time: 4m}
      - alertname: ChainWitnessCoverageLow
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Over 5% of the packets that a judges are unverifiable."}

  # At first, and on "busy" throughout, 1 packet in 100,000 is lost.
  - interval: 5s
    input_series:
      - {series: 'chainwitness_verdict_packets_total{instance="a",verdict="clean"}', values: 0+100000x60}
      - {series: 'chainwitness_finding_packets_total{instance="a",kind="drop"}', values: 0+1x12 212+200x48}
      - {series: 'chainwitness_verdict_packets_total{instance="busy",verdict="tampered"}', values: 0+2500000x60}
      - {series: 'chainwitness_finding_packets_total{instance="busy",kind="drop"}', values: 0+25x60}
      - {series: 'chainwitness_verdict_packets_total{instance="quiet",verdict="clean"}', values: 0+5x60}
      - {series: 'chainwitness_finding_packets_total{instance="quiet",kind="drop"}', values: 0x40 1x20}
    alert_rule_test:
      - {alertname: ChainWitnessPacketsDropped, eval_time: 1m}
      - alertname: ChainWitnessPacketsDropped
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "Over 0.1% of the packets that a judges were dropped."}

  - interval: 5s
    input_series:
      - {series: 'chainwitness_verdict_packets_total{instance="a",verdict="clean"}', values: 0+1000x60}
      - {series: 'chainwitness_verdict_packets_total{instance="a",verdict="unverifiable"}', values: 0+10x12 200+200x48}
      - {series: 'chainwitness_verdict_packets_total{instance="quiet",verdict="unverifiable"}', values: 0+5x60}
    alert_rule_test:
      - {alertname: ChainWitnessCoverageLow, eval_time: 1m}
      - alertname: ChainWitnessCoverageLow
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Over 5% of the packets that a judges are unverifiable."}

  - interval: 5s
    input_series:
      - {series: 'chainwitness_tap_lost_total{instance="a",cause="overflow"}', values: 0x12 1+1x48}
    alert_rule_test:
      - {alertname: ChainWitnessTapLosingPackets, eval_time: 1m}
      - alertname: ChainWitnessTapLosingPackets
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a is losing tenants' packets."}

  - interval: 5s
    input_series:
      - {series: 'chainwitness_replica_leading{instance="a",group="1"}', values: 1x5 0x55}
      - {series: 'chainwitness_replica_leading{instance="b",group="1"}', values: 0x5 1x6 0x48}
    alert_rule_test:
      - {alertname: ChainWitnessGroupLeaderless, eval_time: 1m}
      - alertname: ChainWitnessGroupLeaderless
        eval_time: 4m
        exp_alerts:
          - exp_labels: {group: "1", severity: critical}
            exp_annotations: {summary: "Group 1 has no leader, so it saves and shows nothing."}

  # N2960: every replica is down, so none reports.
  - interval: 5s
    input_series:
      - {series: 'chainwitness_replica_leading{instance="a",group="1"}', values: 1x12 stale}
    alert_rule_test:
      - alertname: ChainWitnessGroupLeaderless
        eval_time: 10m
        exp_alerts:
          - exp_labels: {group: "1", severity: critical}
            exp_annotations: {summary: "Group 1 has no leader, so it saves and shows nothing."}

  - interval: 5s
    input_series:
      - {series: 'chainwitness_group_voters{group="1"}', values: 5x60}
      - {series: 'chainwitness_group_healthy_voters{group="1"}', values: 5x12 4x48}
    alert_rule_test:
      - {alertname: ChainWitnessGroupDegraded, eval_time: 1m}
      - alertname: ChainWitnessGroupDegraded
        eval_time: 4m
        exp_alerts:
          - exp_labels: {group: "1", severity: warning}
            exp_annotations: {summary: "Group 1 is short of healthy replicas."}

  - interval: 5s
    input_series:
      - {series: 'chainwitness_store_failed{instance="a"}', values: 0x12 1x48}
    alert_rule_test:
      - {alertname: ChainWitnessStoreFailed, eval_time: 1m}
      - alertname: ChainWitnessStoreFailed
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "The disk of a is full."}

  - interval: 5s
    input_series:
      - {series: 'chainwitness_refused_connections_total{instance="a"}', values: 0x5 1x6 2+1x60}
      - {series: 'chainwitness_refused_connections_total{instance="once"}', values: 0x5 1x66}
    alert_rule_test:
      - {alertname: ChainWitnessConnectionsRefused, eval_time: 1m}
      - alertname: ChainWitnessConnectionsRefused
        eval_time: 5m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a keeps refusing connections. Its log says whose."}

  # Prometheus' default is a scrape a minute. Rules are evaluated between scrapes too.
  - interval: 1m
    input_series:
      - {series: 'chainwitness_verdict_packets_total{instance="a",verdict="clean"}', values: 0+60000x10}
      - {series: 'chainwitness_verdict_packets_total{instance="a",verdict="unverifiable"}', values: 0+6000x10}
      - {series: 'chainwitness_finding_packets_total{instance="a",kind="drop"}', values: 0+600x10}
      - {series: 'chainwitness_finding_packets_total{instance="a",kind="modify"}', values: 0x6 1x3}
      - {series: 'chainwitness_tap_lost_total{instance="a",cause="overflow"}', values: 0+1x10}
      - {series: 'chainwitness_refused_connections_total{instance="a"}', values: 0+1x10}
    alert_rule_test:
      - alertname: ChainWitnessTampering
        eval_time: 7m30s
        exp_alerts:
          - exp_labels: {kind: modify, severity: critical}
            exp_annotations: {summary: "Tampering was found: modify."}
      - alertname: ChainWitnessPacketsDropped
        eval_time: 7m30s
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "Over 0.1% of the packets that a judges were dropped."}
      - alertname: ChainWitnessCoverageLow
        eval_time: 7m30s
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Over 5% of the packets that a judges are unverifiable."}
      - alertname: ChainWitnessTapLosingPackets
        eval_time: 7m30s
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a is losing tenants' packets."}
      - alertname: ChainWitnessConnectionsRefused
        eval_time: 7m30s
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a keeps refusing connections. Its log says whose."}

  - interval: 5s
    input_series:
      - {series: 'chainwitness_disk_left_seconds{instance="a"}', values: 700000x12 500000x48}
    alert_rule_test:
      - {alertname: ChainWitnessDiskFilling, eval_time: 1m}
      - alertname: ChainWitnessDiskFilling
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The disk of a will be full within a week."}
