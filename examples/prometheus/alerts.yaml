# Alert rules for one cluster, scraped as job "pinlog". docs/reference/monitoring.md describes the metrics.
groups:
  - name: pinlog
    rules:
      - alert: PinlogNodeDown
        expr: up{job="pinlog"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."

      - alert: PinlogNodeNotReady
        expr: pinlog_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. /health/ready gives the reason."

      - alert: PinlogGroupWithoutLeader
        expr: pinlog_replicas_leaderless > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A replica on {{ $labels.instance }} has no leader. Run pinlog cluster status."

      - alert: PinlogReplicaRecovering
        expr: pinlog_replicas_recovering > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A replica on {{ $labels.instance }} is recovering, so its group tolerates one failure fewer."

      - alert: PinlogApplyBacklog
        expr: pinlog_unapplied_entries > 10000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} applies log entries more slowly than they commit."

      - alert: PinlogWorkerUnavailable
        expr: pinlog_worker_available == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no worker. See its log."

      - alert: PinlogWorkerUnstable
        expr: increase(pinlog_worker_outages_total[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "The worker of {{ $labels.instance }} exits or pauses repeatedly. Check --worker-heap."

      - alert: PinlogHighLatency
        expr: >-
          histogram_quantile(0.99, sum by (le, operation) (
            rate(pinlog_request_seconds_bucket{operation=~"workflow|store_command"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 latency of {{ $labels.operation }} requests exceeds 250 ms."

      - alert: PinlogRequestsFailing
        expr: sum by (code) (rate(pinlog_request_failures_total{code=~"INTERNAL|UNAVAILABLE|OVERLOADED|LOGIC_FAILED"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Requests fail with {{ $labels.code }}."

      - alert: PinlogStaleWriter
        expr: sum(rate(pinlog_request_failures_total{code="STALE_EPOCH"}[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A fenced writer keeps appending. The store refuses its appends."

      - alert: PinlogDiskSpaceLow
        expr: pinlog_disk_free_bytes < 3 * pinlog_disk_reserve_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The free space of {{ $labels.instance }} is less than three times its reserve."

      - alert: PinlogDiskFillingUp
        expr: pinlog_disk_days_until_full < 14
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within two weeks. Add nodes or set a retention policy."

      - alert: PinlogDiskFull
        expr: pinlog_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full."

      - alert: PinlogDiskSlow
        expr: pinlog_disk_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is much slower than those of its peers."

      - alert: PinlogCorruptionDetected
        expr: increase(pinlog_scrub_corruptions_total[1h]) + increase(pinlog_scrub_divergences_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A scrub on {{ $labels.instance }} started a repair. Check the disk."

      - alert: PinlogCorruptionUnrepaired
        expr: pinlog_scrub_unrepaired > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot repair corrupt data. Run pinlog cluster status."

      - alert: PinlogFileDescriptorsLow
        expr: process_files_open_files{job="pinlog"} / process_files_max_files > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more than 80% of its file descriptors."

      - alert: PinlogStreamsParked
        expr: sum(pinlog_streams{status="parked"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Streams are parked. Run pinlog workflow list --status parked."

      - alert: PinlogTasksFailing
        expr: sum by (kind) (pinlog_tasks_failing) > 0 and max by (kind) (pinlog_task_overdue_seconds) > 300
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Tasks of kind {{ $labels.kind }} keep failing. Run pinlog workflow list --failing."

      - alert: PinlogTasksOverdue
        expr: max by (kind) (pinlog_task_overdue_seconds{kind="timer"}) > 60 or max by (kind) (pinlog_task_overdue_seconds) > 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A task of kind {{ $labels.kind }} is overdue."

      - alert: PinlogCertificateExpiring
        expr: pinlog_certificate_expiry_time_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 30 days."

      - alert: PinlogLogicNotDeterministic
        expr: max by (application) (pinlog_replay_mismatches) > 0
        labels: {severity: critical}
        annotations:
          summary: "A node cannot reproduce records of {{ $labels.application }}. See pinlog release list."

      - alert: PinlogRolloutSlow
        expr: max by (application) (pinlog_rollout_age_seconds) > 3600
        labels: {severity: warning}
        annotations:
          summary: "A rollout of {{ $labels.application }} has run for more than an hour."

      - alert: PinlogImporterStopped
        expr: max by (import) (pinlog_import_stopped) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Import {{ $labels.import }} has no importer. Run pinlog import status."

      - alert: PinlogImportMappingFailed
        expr: max by (import) (pinlog_import_mapping_failed) == 1
        labels: {severity: warning}
        annotations:
          summary: "The workflow cannot fold the rows of import {{ $labels.import }}. Run pinlog import status."

      - alert: PinlogImportLagHigh
        expr: max by (import) (pinlog_import_lag_seconds) > 300
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The lag of import {{ $labels.import }} exceeds 5 minutes."

      - alert: PinlogImportRetainsSourceLog
        expr: max by (import) (pinlog_import_retained_source_bytes) > 10 * 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Import {{ $labels.import }} makes its source retain more than 10 GiB of WAL."

      - alert: PinlogImportChangesQuarantined
        expr: max by (import) (pinlog_import_quarantined_changes) > 0
        labels: {severity: critical}
        annotations:
          summary: "Legacy writes bypassed the fence of import {{ $labels.import }}. Run pinlog import verify."

      - alert: PinlogImportLostFences
        expr: max by (import) (pinlog_import_lost_fences) > 0
        labels: {severity: critical}
        annotations:
          summary: "The source of import {{ $labels.import }} had lost fences, and may have taken legacy writes. Run pinlog import resync."

      - alert: PinlogProjectionLagHigh
        expr: max by (projection) (pinlog_projection_lag_seconds) > 60
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The lag of projection {{ $labels.projection }} exceeds a minute."

      - alert: PinlogProjectionFailed
        expr: max by (projection) (pinlog_projection_failed) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Projection {{ $labels.projection }} does not advance. Run pinlog projection list."

      - alert: PinlogProjectionIncomplete
        expr: max by (projection) (pinlog_projection_incomplete) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Reads of projection {{ $labels.projection }} fail without allowIncomplete. Run pinlog projection list."

      - alert: PinlogProjectionBuildFailed
        expr: max by (projection) (pinlog_projection_build_failed) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The pending build of projection {{ $labels.projection }} cannot go live. Run pinlog projection list."

      - alert: PinlogCollectorFailing
        expr: pinlog_collector_success == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read the state of {{ $labels.collector }}, so their alerts cannot fire."
