# For `promtool test rules`. In each case a cluster is healthy, then has a fault, then recovers.
rule_files: [../../../../../apps/distribution/src/share/alerts.yaml]
evaluation_interval: 15s
tests:
  - name: a partition without a leader
    interval: 15s
    input_series:
      - {series: 'shredlog_groups_without_leader{instance="a"}', values: "0 1 0 0 2 2 2 2 0"}
    alert_rule_test:
      - {alertname: ShredlogGroupWithoutLeader, eval_time: 45s, exp_alerts: []}
      - alertname: ShredlogGroupWithoutLeader
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: page, promise: P1}
            exp_annotations: {summary: "Some partitions or shards take no writes. See `shredlog cluster status`."}
      - {alertname: ShredlogGroupWithoutLeader, eval_time: 2m, exp_alerts: []}

  - name: a node that stays down
    interval: 1m
    input_series:
      - {series: 'shredlog_healthy{instance="a"}', values: "1 0x11 1"}
    alert_rule_test:
      - {alertname: ShredlogFewerReplicas, eval_time: 10m, exp_alerts: []}
      - alertname: ShredlogFewerReplicas
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: ticket, promise: P1}
            exp_annotations: {summary: "A node is down, or a replica is behind. See `shredlog cluster status`."}
      - {alertname: ShredlogFewerReplicas, eval_time: 13m, exp_alerts: []}

  - name: alarms, which two nodes report
    interval: 1m
    input_series:
      - {series: 'shredlog_alarms{instance="a",kind="none"}', values: "0x9"}
      - {series: 'shredlog_alarms{instance="a",kind="keeper-down"}', values: "_ 1 1 stale"}
      - {series: 'shredlog_alarms{instance="b",kind="keeper-down"}', values: "_ 1 1 stale"}
      - {series: 'shredlog_alarms{instance="a",kind="mismatch"}', values: "_ _ 3 stale"}
      - {series: 'shredlog_alarms{instance="a",kind="unknown-schema"}', values: "_ _ 1 stale"}
      - {series: 'shredlog_alarms{instance="a",kind="late-writes"}', values: "_ _ 1 stale"}
      - {series: 'shredlog_alarms{instance="a",kind="disk-full"}', values: "_ 1x6 stale"}
    alert_rule_test:
      - {alertname: ShredlogKeysAtRisk, eval_time: 1m, exp_alerts: []}
      - alertname: ShredlogKeysAtRisk
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, promise: P2, kind: keeper-down}
            exp_annotations: {summary: "Alarm keeper-down. See `shredlog keeper status`."}
      - {alertname: ShredlogKeysAtRisk, eval_time: 3m, exp_alerts: []}
      - {alertname: ShredlogStreamsDiverge, eval_time: 1m, exp_alerts: []}
      - alertname: ShredlogStreamsDiverge
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, promise: P4, kind: mismatch}
            exp_annotations: {summary: "Alarm mismatch. See `shredlog alarms`."}
      - {alertname: ShredlogStreamsDiverge, eval_time: 3m, exp_alerts: []}
      - alertname: ShredlogSchemaMissing
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, kind: unknown-schema}
            exp_annotations: {summary: "Alarm unknown-schema. See `shredlog alarms`."}
      - {alertname: ShredlogSchemaMissing, eval_time: 3m, exp_alerts: []}
      - alertname: ShredlogLateWrites
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Events about erased people are stored without their values. See `shredlog alarms`."}
      - {alertname: ShredlogLateWrites, eval_time: 3m, exp_alerts: []}
      - {alertname: ShredlogAlarm, eval_time: 5m, exp_alerts: []}
      - alertname: ShredlogAlarm
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket, kind: disk-full}
            exp_annotations: {summary: "Alarm disk-full. See `shredlog alarms`."}
      - {alertname: ShredlogAlarm, eval_time: 8m, exp_alerts: []}

  - name: steady erasures whose keys stop being destroyed
    interval: 1m
    input_series:
      - {series: 'shredlog_erasures{instance="a",state="accepted"}', values: "10 20 30 40 50 60 70"}
      - {series: 'shredlog_erasures{instance="a",state="key-destroyed"}', values: "5 15 25 25 25 55 65"}
    alert_rule_test:
      - {alertname: ShredlogKeysNotDestroyed, eval_time: 2m, exp_alerts: []}
      - alertname: ShredlogKeysNotDestroyed
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page, promise: P3}
            exp_annotations: {summary: "An erasure has waited a minute for its key's destruction. See `shredlog erasure list`."}
      - {alertname: ShredlogKeysNotDestroyed, eval_time: 5m, exp_alerts: []}

  - name: an erasure that plaintext holds up
    interval: 5m
    input_series:
      - {series: 'shredlog_erasures{instance="a",state="accepted"}', values: "1x320"}
      - {series: 'shredlog_erasures{instance="a",state="erased"}', values: "0x300 1x19"}
    alert_rule_test:
      - {alertname: ShredlogErasureUnfinished, eval_time: 23h, exp_alerts: []}
      - alertname: ShredlogErasureUnfinished
        eval_time: 1d5m
        exp_alerts:
          - exp_labels: {severity: ticket, promise: P3}
            exp_annotations: {summary: "Plaintext has held an erasure up for a day. See `shredlog copy list`."}
      - {alertname: ShredlogErasureUnfinished, eval_time: 1d2h, exp_alerts: []}

  - name: one node cut off from the keepers
    interval: 15s
    input_series:
      - {series: 'shredlog_leased{instance="a"}', values: "1 0 0 1"}
      - {series: 'shredlog_leased{instance="b"}', values: "1 1 1 1"}
    alert_rule_test:
      - {alertname: ShredlogRegistryUnreachable, eval_time: 15s, exp_alerts: []}
      - alertname: ShredlogRegistryUnreachable
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: page, promise: P5, instance: a}
            exp_annotations: {summary: "a has no lease, and refuses appends. See `shredlog keeper status`."}
      - {alertname: ShredlogRegistryUnreachable, eval_time: 45s, exp_alerts: []}

  - name: one node stops answering, then the other answers only in part
    interval: 1m
    input_series:
      - {series: 'shredlog_scrape_failures{instance="a"}', values: "0 stale"}
      - {series: 'shredlog_scrape_failures{instance="b"}', values: "0 0 0 0 2 2 2 0"}
    alert_rule_test:
      - {alertname: ShredlogNotWatched, eval_time: 5m, exp_alerts: []}
      - alertname: ShredlogNotWatched
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No node gives complete cluster metrics, so the other rules are blind."}
      - {alertname: ShredlogNotWatched, eval_time: 7m, exp_alerts: []}

  - name: appends that turn slow
    interval: 1m
    input_series:
      - {series: 'shredlog_append_seconds_bucket{instance="a",le="0.5"}', values: "0+100x10 1090+90x9 2000+100x9"}
      - {series: 'shredlog_append_seconds_bucket{instance="a",le="1.0"}', values: "0+100x30"}
      - {series: 'shredlog_append_seconds_bucket{instance="a",le="+Inf"}', values: "0+100x30"}
    alert_rule_test:
      - {alertname: ShredlogAppendsSlow, eval_time: 13m, exp_alerts: []}
      - alertname: ShredlogAppendsSlow
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "On a, over 1% of appends take half a second. See `shredlog cluster status`."}
      - {alertname: ShredlogAppendsSlow, eval_time: 28m, exp_alerts: []}

  - name: a consumer that falls behind
    interval: 1m
    input_series:
      - {series: 'shredlog_consumer_lag_seconds{instance="a",stream="orders"}', values: "0+60x17 0"}
    alert_rule_test:
      - {alertname: ShredlogConsumerBehind, eval_time: 15m, exp_alerts: []}
      - alertname: ShredlogConsumerBehind
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: ticket, stream: orders}
            exp_annotations: {summary: "A consumer of orders is over five minutes behind. See `shredlog consumer lag`."}
      - {alertname: ShredlogConsumerBehind, eval_time: 18m, exp_alerts: []}

  - name: erasures that are slow, but finish
    interval: 1m
    input_series:
      - {series: 'shredlog_erasure_waiting_seconds{instance="a",state="key-destroyed"}', values: "0 20x6 0"}
    alert_rule_test:
      - {alertname: ShredlogErasuresSlow, eval_time: 5m, exp_alerts: []}
      - alertname: ShredlogErasuresSlow
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: ticket, promise: P3}
            exp_annotations: {summary: "Erasures keep waiting over 10 s for their keys' destruction. See `shredlog keeper status`."}
      - {alertname: ShredlogErasuresSlow, eval_time: 8m, exp_alerts: []}

  - name: a scraper that lacks its grant
    interval: 1m
    input_series:
      - {series: 'shredlog_streams_hidden{instance="a"}', values: "1x11 0"}
    alert_rule_test:
      - {alertname: ShredlogStreamsHidden, eval_time: 9m, exp_alerts: []}
      - alertname: ShredlogStreamsHidden
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: ticket, promise: P4}
            exp_annotations: {summary: "Some streams' lag is not watched. Run `shredlog grant USER monitor --stream '*'` for the user that scrapes."}
      - {alertname: ShredlogStreamsHidden, eval_time: 12m, exp_alerts: []}
