# Prometheus rules. They need /metrics from every log node, and /metrics/cluster from two or three.
groups:
  - name: shredlog
    rules:
      - alert: ShredlogGroupWithoutLeader
        expr: max(shredlog_groups_without_leader) > 0
        for: 30s
        labels: {severity: page, promise: P1}
        annotations: {summary: "Some partitions or shards take no writes. See `shredlog cluster status`."}
      - alert: ShredlogFewerReplicas
        expr: min(shredlog_healthy) == 0
        for: 10m
        labels: {severity: ticket, promise: P1}
        annotations: {summary: "A node is down, or a replica is behind. See `shredlog cluster status`."}
      - alert: ShredlogKeysAtRisk
        expr: max by (kind) (shredlog_alarms{kind=~"keeper-down|keeper-behind|kms-failing|unsafe-keepers|lost-shares|master-key-locked|keys-lost|unreadable"}) > 0
        for: 1m
        labels: {severity: page, promise: P2}
        annotations: {summary: "Alarm {{ $labels.kind }}. See `shredlog keeper status`."}
      - alert: ShredlogKeysNotDestroyed
        expr: max(shredlog_erasures{state="accepted"} offset 1m) > max(shredlog_erasures{state="key-destroyed"})
        labels: {severity: page, promise: P3}
        annotations: {summary: "An erasure has waited a minute for its key's destruction. See `shredlog erasure list`."}
      - alert: ShredlogErasureUnfinished
        expr: max(shredlog_erasures{state="accepted"} offset 1d) > max(shredlog_erasures{state="erased"})
        labels: {severity: ticket, promise: P3}
        annotations: {summary: "Plaintext has held an erasure up for a day. See `shredlog copy list`."}
      - alert: ShredlogStreamsDiverge
        expr: max by (kind) (shredlog_alarms{kind=~"mismatch|import-mismatch|consumer-stalled|consumer-wrong-stream|consumer-missed-type|erased-key-lives"}) > 0
        labels: {severity: page, promise: P4}
        annotations: {summary: "Alarm {{ $labels.kind }}. See `shredlog alarms`."}
      - alert: ShredlogLateWrites
        expr: max(shredlog_alarms{kind=~"late-writes"}) > 0
        labels: {severity: ticket}
        annotations: {summary: "Events about erased people are stored without their values. See `shredlog alarms`."}
      - alert: ShredlogSchemaMissing
        expr: max by (kind) (shredlog_alarms{kind=~"unknown-schema|schema-conflict"}) > 0
        labels: {severity: page}
        annotations: {summary: "Alarm {{ $labels.kind }}. See `shredlog alarms`."}
      - alert: ShredlogRegistryUnreachable
        # A node that hears nobody can't check the scraper's token, so its scrape fails.
        expr: shredlog_leased == 0 or (up == 0 and on (job, instance) last_over_time(shredlog_leased[1d]))
        for: 15s
        labels: {severity: page, promise: P5}
        annotations: {summary: "{{ $labels.instance }} has no lease, and refuses appends. See `shredlog keeper status`."}
      - alert: ShredlogAppendsSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(shredlog_append_seconds_bucket[5m]))) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "On {{ $labels.instance }}, over 1% of appends take half a second. See `shredlog cluster status`."}
      - alert: ShredlogConsumerBehind
        expr: max by (stream) (shredlog_consumer_lag_seconds) > 300
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A consumer of {{ $labels.stream }} is over five minutes behind. See `shredlog consumer lag`."}
      - alert: ShredlogErasuresSlow
        expr: max(shredlog_erasure_waiting_seconds{state="key-destroyed"}) > 10
        for: 5m
        labels: {severity: ticket, promise: P3}
        annotations: {summary: "Erasures keep waiting over 10 s for their keys' destruction. See `shredlog keeper status`."}
      - alert: ShredlogAlarm
        expr: max by (kind) (shredlog_alarms) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Alarm {{ $labels.kind }}. See `shredlog alarms`."}
      - alert: ShredlogNotWatched
        expr: absent(shredlog_scrape_failures == 0)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "No node gives complete cluster metrics, so the other rules are blind."}
      - alert: ShredlogStreamsHidden
        expr: min(shredlog_streams_hidden) > 0
        for: 10m
        labels: {severity: ticket, promise: P4}
        annotations: {summary: "Some streams' lag is not watched. Run `shredlog grant USER monitor --stream '*'` for the user that scrapes."}
