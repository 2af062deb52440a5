# For `promtool test rules`: two hours of a well cluster and of a sick one, a sample a minute.
rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'varde_nodes{job="well"}', values: 3x130}
      - {series: 'varde_nodes{job="sick"}', values: 3x130}
      - {series: 'varde_nodes_up{job="well"}', values: 3x130}
      - {series: 'varde_nodes_up{job="sick"}', values: 2x130}
      - {series: 'up{job="well"}', values: 1x130}
      - {series: 'up{job="sick"}', values: 0x130}
      - {series: 'varde_build_info{job="well"}', values: 1x130}
      - {series: 'varde_build_info{job="sick"}', values: 1x10}
      - {series: 'varde_shards_leaderless{job="well"}', values: 0x130}
      - {series: 'varde_shards_leaderless{job="sick"}', values: 4x130}
      - {series: 'varde_catalogue_up{job="well"}', values: 1x130}
      - {series: 'varde_catalogue_up{job="sick"}', values: 0x130}
      - {series: 'varde_replicas_missing{job="well"}', values: 0x115 9x14}
      - {series: 'varde_replicas_missing{job="sick"}', values: 9x130}
      - {series: 'varde_live_bytes{job="well"}', values: 2e9x130}
      - {series: 'varde_live_bytes{job="sick"}', values: 2e9x130}
      - {series: 'varde_history_bytes{job="well"}', values: 2e9x130}
      - {series: 'varde_history_bytes{job="sick"}', values: 5e9x130}
      - {series: 'varde_archive_lag_seconds{job="well"}', values: 15x130}
      - {series: 'varde_archive_lag_seconds{job="sick"}', values: 0+60x130}
      - {series: 'varde_archive_troubled{job="well"}', values: 0x130}
      - {series: 'varde_archive_troubled{job="sick"}', values: 1x130}
      - {series: 'varde_http_replies_total{job="well",status="200"}', values: 0+6000x130}
      - {series: 'varde_http_replies_total{job="sick",status="200"}', values: 0+6000x130}
      - {series: 'varde_http_replies_total{job="well",status="503"}', values: 0+6x130}
      - {series: 'varde_http_replies_total{job="sick",status="503"}', values: 0+600x130}
      - {series: 'varde_request_seconds_count{job="well",kind="search"}', values: 0+600x130}
      - {series: 'varde_request_seconds_count{job="sick",kind="search"}', values: 0+600x130}
      - {series: 'varde_request_seconds_bucket{job="well",kind="search",le="0.5"}', values: 0+599x130}
      - {series: 'varde_request_seconds_bucket{job="sick",kind="search",le="0.5"}', values: 0+500x130}
      - {series: 'varde_request_seconds_bucket{job="well",kind="search",le="2"}', values: 0+600x130}
      - {series: 'varde_request_seconds_bucket{job="sick",kind="search",le="2"}', values: 0+600x130}
      - {series: 'varde_request_seconds_bucket{job="well",kind="search",le="+Inf"}', values: 0+600x130}
      - {series: 'varde_request_seconds_bucket{job="sick",kind="search",le="+Inf"}', values: 0+600x130}
      - {series: 'varde_disk_free_bytes{job="well"}', values: 1e11-1e6x130}
      - {series: 'varde_disk_free_bytes{job="sick"}', values: 9e8-1e6x130}
      - {series: 'varde_log_write_seconds_bucket{job="well",le="0.025"}', values: 0+599x130}
      - {series: 'varde_log_write_seconds_bucket{job="sick",le="0.025"}', values: 0+300x130}
      - {series: 'varde_log_write_seconds_bucket{job="well",le="0.1"}', values: 0+600x130}
      - {series: 'varde_log_write_seconds_bucket{job="sick",le="0.1"}', values: 0+600x130}
      - {series: 'varde_log_write_seconds_bucket{job="well",le="+Inf"}', values: 0+600x130}
      - {series: 'varde_log_write_seconds_bucket{job="sick",le="+Inf"}', values: 0+600x130}
      - {series: 'varde_loop_turn_seconds_bucket{job="well",le="0.025"}', values: 0+599x130}
      - {series: 'varde_loop_turn_seconds_bucket{job="sick",le="0.025"}', values: 0+300x130}
      - {series: 'varde_loop_turn_seconds_bucket{job="well",le="0.1"}', values: 0+600x130}
      - {series: 'varde_loop_turn_seconds_bucket{job="sick",le="0.1"}', values: 0+600x130}
      - {series: 'varde_loop_turn_seconds_bucket{job="well",le="+Inf"}', values: 0+600x130}
      - {series: 'varde_loop_turn_seconds_bucket{job="sick",le="+Inf"}', values: 0+600x130}
      - {series: 'varde_damaged_replicas_total{job="well"}', values: 1x130}
      - {series: 'varde_damaged_replicas_total{job="sick"}', values: 0x100 1x29}
      - {series: 'varde_links_broken{job="well"}', values: 0x130}
      - {series: 'varde_links_broken{job="sick"}', values: 1x130}
      - {series: 'varde_lanes{job="well"}', values: 8x130}
      - {series: 'varde_lanes{job="sick"}', values: 8x130}
      - {series: 'varde_merge_backlog{job="well"}', values: 20x130}
      - {series: 'varde_merge_backlog{job="sick"}', values: 200x130}
      - {series: 'varde_peer_silences_total{job="well"}', values: 0x117 1x12}
      - {series: 'varde_peer_silences_total{job="sick"}', values: 0+1x130}
      - {series: 'varde_certificate_expiry_seconds{job="well"}', values: 1e8x130}
      - {series: 'varde_certificate_expiry_seconds{job="sick"}', values: 1e6x130}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples: [{labels: '{job="sick"}', value: 19}]
