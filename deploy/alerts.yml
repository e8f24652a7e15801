# Example Prometheus alerts. They expect the job "almanac" from docs/run/monitoring.md, with every node as a target.
groups:
  - name: almanac
    rules:
      - alert: AlmanacNodeDown
        expr: up{job="almanac"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} doesn't answer. Start it, with an empty folder if its disk is lost."

      - alert: AlmanacNodeNotReady
        expr: almanac_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} hasn't caught up. See waiting_for and note in `almanac status`."

      - alert: AlmanacNodeRefuses
        expr: almanac_identity_refusing == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has met a wrong disk, cluster.json or release. Its /health says which."

      - alert: AlmanacBackgroundWorkFailing
        expr: almanac_background_failing > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Work on {{ $labels.instance }} keeps failing. See background.troubles in `almanac status`."

      - alert: AlmanacCopiesStale
        expr: almanac_serve_lag_ms > 5000
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Copies on {{ $labels.instance }} answer as stale. Check its way to the pointer and store nodes."

      # An edit is answered once it is committed. The node that received it times it.
      - alert: AlmanacCommitsSlow
        expr: |
          histogram_quantile(0.99, sum by (le) (
            rate(almanac_request_seconds_bucket{route=~"(PUT|PATCH|DELETE) T/(row|rows/.*)|POST (T|/v1)/edits", status="200"}[5m])
          )) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One edit in a hundred takes over 100 ms. Check the disks of the store and pointer nodes."

      # POST /v1/edits counts only if it fails as a whole.
      - alert: AlmanacEditsFailing
        expr: |
          sum(rate(almanac_request_seconds_count{route=~"(PUT|PATCH|DELETE) T/(row|rows/.*)|POST (T|/v1)/edits", status=~"5.."}[5m]))
            / sum(rate(almanac_request_seconds_count{route=~"(PUT|PATCH|DELETE) T/(row|rows/.*)|POST (T|/v1)/edits"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of edits get a 5xx."

      # A table's edits wait once it has 48 runs.
      - alert: AlmanacCompactionDebt
        expr: min_over_time(almanac_commit_compaction_debt_runs[10m]) > 32
        labels: {severity: ticket}
        annotations:
          summary: "Merges for {{ $labels.instance }} don't keep up. Check the builders, or add one."

      - alert: AlmanacRepairStuck
        expr: min_over_time(almanac_store_repair_backlog[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has lacked sound copies of some objects for 15 minutes."

      - alert: AlmanacCorruptObjects
        expr: delta(almanac_store_corrupt_objects_found[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found corrupt objects. Check its disk."

      # A store node refuses uploads below at most 4 GiB.
      - alert: AlmanacDiskLow
        expr: almanac_store_free_bytes < 8 * 2^30 or almanac_free_bytes < 8 * 2^30
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B free."

      - alert: AlmanacStoreFilling
        expr: predict_linear(almanac_store_free_bytes[6h], 24 * 3600) < 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "At this pace {{ $labels.instance }} is full within a day. Add a store node, or shorten the history."

      # Leave this out if you take no backups.
      - alert: AlmanacBackupOld
        expr: min(almanac_backup_age_seconds) > 26 * 3600 or absent(almanac_backup_age_seconds)
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "No backup of every table was taken in the last 26 hours. See what `almanac backup` says."

      - alert: AlmanacCertificateExpiring
        expr: almanac_tls_seconds_left < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. Renew it, and restart the node."

      - alert: AlmanacErasureLate
        expr: almanac_erasure_pending_tables > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Purged rows may still be in the store or on a node. A running backup or an open merge holds that up; else see the reasons of `almanac status`."

      - alert: AlmanacRespRefusals
        expr: sum(rate(almanac_resp_refusals_total[5m])) > 0.01 * sum(rate(almanac_resp_keys_total[5m]))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "RESP refuses more than one command for each 100 keys. The metric's labels say why."

      - alert: AlmanacRespSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(almanac_resp_read_seconds_bucket[5m]))) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One RESP read in a hundred takes over 10 ms. Check the serving nodes' cores and memory."
