# Prometheus rules for Varde. They take each job for one cluster. docs/operating/monitoring.md has the scrape configuration.
groups:
  - name: varde-cluster
    rules:
      - alert: VardeNodeDown
        expr: max by (job) (varde_nodes - varde_nodes_up) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are down. `varde status` names them."
      - alert: VardeNotScraped
        expr: up == 0 and on (job) last_over_time(varde_build_info[1d])
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gives no metrics. It is down or cut off, or refuses the token."
      - alert: VardeShardsLeaderless
        expr: max by (job) (varde_shards_leaderless) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no leader, so part of the map is unavailable."
      - alert: VardeCatalogueDown
        expr: max by (job) (varde_catalogue_up) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: The catalogue does not answer. New collections, workspaces and repairs wait.
      - alert: VardeReplicasMissing
        expr: max by (job) (varde_replicas_missing) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas are missing or behind. See `varde status`."
      - alert: VardeLinkBroken
        expr: max by (job) (varde_links_broken) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A link between running nodes loses packets. `varde status` names it.
      - alert: VardeHistoryLarge
        expr: max by (job) (varde_history_bytes > 1e9 and varde_history_bytes > 2 * varde_live_bytes)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Old versions take twice the room of the map. Look for a forgotten pin in `varde status`.
      - alert: VardeArchiveBehind
        expr: min by (job) (varde_archive_lag_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A disaster would lose {{ $value | humanizeDuration }}. See `varde archive status`."
      - alert: VardeArchiveFailing
        expr: max by (job) (varde_archive_troubled) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The archive cannot be written. See `varde archive status`.

  - name: varde-node
    rules:
      - alert: VardeRequestsRefused
        expr: >
          sum by (job, instance) (rate(varde_http_replies_total{status=~"429|5.."}[5m]))
          / sum by (job, instance) (rate(varde_http_replies_total[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} fails {{ $value | humanizePercentage }} of its requests: overload, or no majority."
      - alert: VardeRequestsSlow
        expr: >
          histogram_quantile(0.99, rate(varde_request_seconds_bucket{kind=~"search|feature|write"}[5m])) > 0.5
          and rate(varde_request_seconds_count[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One {{ $labels.kind }} request in 100 on {{ $labels.instance }} is slow. Its log says where the time goes."
      - alert: VardeDiskLow
        expr: varde_disk_free_bytes < 2^30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize }}B of disk left. Release old pins, or add disk or nodes."
      - alert: VardeDiskFilling
        expr: predict_linear(varde_disk_free_bytes[6h], 24 * 3600) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At this rate, the disk of {{ $labels.instance }} is full within a day."
      - alert: VardeDiskSlow
        expr: histogram_quantile(0.9, rate(varde_log_write_seconds_bucket[5m])) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is slow to sync, and commits wait for it."
      - alert: VardeDiskDamaged
        expr: increase(varde_damaged_replicas_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} returns bad blocks. They are repaired from peers; replace it."
      - alert: VardeMergesBehind
        expr: varde_merge_backlog / varde_lanes > 10
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot keep up with merging its files, which slows searches."
      - alert: VardeThreadsStalling
        expr: histogram_quantile(0.99, rate(varde_loop_turn_seconds_bucket[5m])) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Threads of {{ $labels.instance }} are short of CPU, or wait for the disk."
      - alert: VardePeersFallingSilent
        expr: increase(varde_peer_silences_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Peers of {{ $labels.instance }} keep falling silent. Look for a paused machine or a bad network."
      - alert: VardeCertificateExpiring
        expr: varde_certificate_expiry_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is cut off in {{ $value | humanizeDuration }}, when its certificate or authority expires."
