# Run with: promtool test rules alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: a witness proves a loss, which a cut-off layout server does not know
    interval: 1m
    input_series:
      - series: 'sealstore_cluster_commits_lost{job="tickets", instance="a"}'
        values: 0 0 1
      - series: 'sealstore_cluster_commits_lost{job="tickets", instance="b"}'
        values: 0 0 0
    promql_expr_test:
      - expr: count(ALERTS{alertname="SealstoreCommitsLost"})
        eval_time: 1m
        exp_samples: []
      - expr: count(ALERTS{alertname="SealstoreCommitsLost", alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{}', value: 1}
  - name: clocks disagree, and log time is ahead after their correction
    interval: 1m
    input_series:
      - series: 'sealstore_cluster_available{job="tickets", instance="a"}'
        values: 1x9
      - series: 'sealstore_cluster_clock_uncertainty_seconds{job="tickets", instance="a"}'
        values: 3600x4 0x4
      - series: 'sealstore_cluster_log_time_lead_seconds{job="tickets", instance="a"}'
        values: 0x4 3600x4
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="SealstoreClocksDisagree"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="SealstoreLogTimeAhead"}', value: 1}
  - name: one layout server is cut off, and then none answers
    interval: 30s
    input_series:
      - series: 'sealstore_cluster_available{job="tickets", instance="a"}'
        values: 1x40
      - series: 'sealstore_cluster_available{job="tickets", instance="b"}'
        values: 0x40
      - series: 'sealstore_cluster_fully_replicated{job="tickets", instance="a"}'
        values: 1x40
      - series: 'sealstore_cluster_fully_replicated{job="tickets", instance="b"}'
        values: 0x40
      - series: 'sealstore_cluster_problems{job="tickets", instance="a"}'
        values: 0x40
      - series: 'sealstore_cluster_problems{job="tickets", instance="b"}'
        values: 3x40
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="SealstoreNoLayoutServer"}', value: 1}
  - name: a node cannot be scraped, and neither can a target of another job
    interval: 30s
    input_series:
      - series: 'sealstore_cluster_available{job="tickets", instance="a"}'
        values: 1x10
      - series: 'sealstore_epoch{job="tickets", instance="a"}'
        values: 1x10
      - series: 'up{job="tickets", instance="b"}'
        values: 0x10
      - series: 'up{job="other", instance="c"}'
        values: 0x10
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="SealstoreNodeUnreachable", instance="b"}', value: 1}
  - name: refusals at the default scrape interval
    interval: 1m
    input_series:
      - series: 'sealstore_cluster_available{job="tickets", instance="a"}'
        values: 1x20
      - series: 'sealstore_gateway_disk_full_refusals_total{job="tickets", instance="a"}'
        values: 0x20
      - series: 'sealstore_gateway_memory_full_refusals_total{job="tickets", instance="a"}'
        values: 0+1x20
      - series: 'sealstore_gateway_refusals_total{job="tickets", instance="a"}'
        values: 0+1x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m30s
        exp_samples:
          - {labels: '{alertname="SealstoreOverloaded"}', value: 1}
          - {labels: '{alertname="SealstoreWritesRefused"}', value: 1}
  - name: everything fails
    interval: 30s
    input_series:
      - series: 'sealstore_cluster_available{job="tickets", instance="a"}'
        values: 0x40
      - series: 'sealstore_cluster_fully_replicated{job="tickets", instance="a"}'
        values: 0x40
      - series: 'sealstore_cluster_problems{job="tickets", instance="a"}'
        values: 1x40
      - series: 'sealstore_epoch{job="tickets", instance="a"}'
        values: 0+2x40
      - series: 'sealstore_gateway_disk_full_refusals_total{job="tickets", instance="a"}'
        values: 0x40
      - series: 'sealstore_gateway_memory_full_refusals_total{job="tickets", instance="a"}'
        values: 0+1x40
      - series: 'sealstore_gateway_refusals_total{job="tickets", instance="a"}'
        values: 0+1x40
      - series: 'sealstore_storage_log_bytes{job="tickets", instance="a"}'
        values: 95x40
      - series: 'sealstore_storage_capacity_bytes{job="tickets", instance="a"}'
        values: 100x40
      - series: 'sealstore_reader_used_bytes{job="tickets", instance="a"}'
        values: 90x40
      - series: 'sealstore_reader_memory_limit_bytes{job="tickets", instance="a"}'
        values: 100x40
      - series: 'sealstore_process_failed_incarnations_total{job="tickets", instance="a"}'
        values: 0x20 1x20
      - series: 'sealstore_storage_damaged_entries_total{job="tickets", instance="a"}'
        values: 0x20 1x20
      - series: 'sealstore_reader_divergences_total{job="tickets", instance="a"}'
        values: 0x40
      - series: 'sealstore_reader_digest_mismatches_total{job="tickets", instance="a"}'
        values: 0x20 1x20
      - series: 'sealstore_tls_certificate_remaining_seconds{job="tickets", instance="a"}'
        values: 86400x40
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SealstoreUnavailable"}', value: 1}
          - {labels: '{alertname="SealstoreNotFullyReplicated"}', value: 1}
          - {labels: '{alertname="SealstoreUnhealthy"}', value: 1}
          - {labels: '{alertname="SealstoreFrequentEpochChanges"}', value: 1}
          - {labels: '{alertname="SealstoreWritesRefused"}', value: 1}
          - {labels: '{alertname="SealstoreOverloaded"}', value: 1}
          - {labels: '{alertname="SealstoreDiskAlmostFull"}', value: 1}
          - {labels: '{alertname="SealstoreReaderMemoryAlmostFull"}', value: 1}
          - {labels: '{alertname="SealstoreNodeFailed"}', value: 1}
          - {labels: '{alertname="SealstoreDiskDamaged"}', value: 1}
          - {labels: '{alertname="SealstoreReaderDiverged"}', value: 1}
          - {labels: '{alertname="SealstoreCertificateExpiring"}', value: 1}
  - name: a start finds damage
    interval: 30s
    input_series:
      - series: 'sealstore_cluster_available{job="tickets", instance="a"}'
        values: 1x200
      - series: 'sealstore_storage_lost_records_total{job="tickets", instance="a"}'
        values: 0x150 1x50
      - series: 'sealstore_storage_lost_files_total{job="tickets", instance="b"}'
        values: _x150 1x50
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="SealstoreDiskDamaged", instance="a"}', value: 1}
          - {labels: '{alertname="SealstoreDiskDamaged", instance="b"}', value: 1}
  - name: one of two clusters is down
    interval: 30s
    input_series:
      - series: 'sealstore_cluster_available{job="tickets", instance="a"}'
        values: 1x40
      - series: 'sealstore_cluster_available{job="parking", instance="b"}'
        values: 1x5 stale
      - series: 'up{job="parking", instance="b"}'
        values: 1x5 0x35
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SealstoreNoLayoutServer", job="parking"}', value: 1}
  - name: a named feed falls behind, and is overtaken
    interval: 30s
    input_series:
      - series: 'sealstore_cluster_available{job="tickets", instance="a"}'
        values: 1x30
      - series: 'sealstore_feed_retention_used_percent{job="tickets", instance="a"}'
        values: 0+5x20 100x9
      - series: 'sealstore_feed_overtaken{job="tickets", instance="a"}'
        values: 0x20 1x9
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="SealstoreFeedBehind"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="SealstoreFeedBehind"}', value: 1}
          - {labels: '{alertname="SealstoreFeedOvertaken"}', value: 1}
