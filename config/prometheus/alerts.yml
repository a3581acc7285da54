# Alert rules for one scrape job per cluster. A layout server that is cut off sees every node as
# down, so the rules for the whole cluster take the best view. A range needs two samples, so each
# spans at least four of the default scrape intervals of 1 minute.
groups:
  - name: sealstore
    rules:
      - alert: SealstoreUnavailable
        expr: max by (job) (sealstore_cluster_available) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Transactions cannot commit or a shard cannot be read. Run 'sealstore status'."
      - alert: SealstoreCommitsLost
        expr: max by (job) (sealstore_cluster_commits_lost) == 1
        labels: {severity: critical}
        annotations:
          summary: "Disks were rolled back and acknowledged commits are lost, so the cluster has stopped. Bring back the original disks, restore a backup, or run 'sealstore accept-loss'."
      - alert: SealstoreNoLayoutServer
        # The second operand finds one cluster among several.
        expr: >-
          absent(sealstore_cluster_available)
          or (count by (job) (up and on (job) max_over_time(sealstore_cluster_available[7d]))
            unless on (job) sealstore_cluster_available) and on () sealstore_cluster_available
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No layout server is scraped, so the cluster cannot recover from a failure."
      # The second operand selects the jobs of Sealstore.
      - alert: SealstoreNodeUnreachable
        expr: up == 0 and on (job) sealstore_epoch
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer over HTTP. Run 'sealstore status'."
      - alert: SealstoreNotFullyReplicated
        expr: max by (job) (sealstore_cluster_fully_replicated) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A group tolerates fewer failures than configured. Run 'sealstore status'."
      - alert: SealstoreUnhealthy
        expr: min by (job) (sealstore_cluster_problems) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "'sealstore status' lists a problem and its remedy."
      - alert: SealstoreClocksDisagree
        expr: max by (job) (sealstore_cluster_clock_uncertainty_seconds) >= 3
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Records can expire late, because clocks disagree. 'sealstore status' lists them; correct the wrong ones."
      - alert: SealstoreLogTimeAhead
        expr: max by (job) (sealstore_cluster_log_time_lead_seconds) >= 3
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Nothing expires and keys with a deadline fail, because log time is ahead of the clocks. Check the clocks, then run 'sealstore reset-time'."
      - alert: SealstoreFrequentEpochChanges
        expr: max by (job) (delta(sealstore_epoch[15m])) > 30
        labels: {severity: warning}
        annotations:
          summary: "The cluster keeps reconfiguring. 'sealstore status --json' has the reasons."
      - alert: SealstoreWritesRefused
        expr: rate(sealstore_gateway_disk_full_refusals_total[4m]) + rate(sealstore_gateway_memory_full_refusals_total[4m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses commits because disks or readers are full."
      - alert: SealstoreOverloaded
        expr: rate(sealstore_gateway_refusals_total[4m]) > 0
        for: 8m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests for overload."
      - alert: SealstoreDiskAlmostFull
        expr: sealstore_storage_log_bytes > 0.9 * sealstore_storage_capacity_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Checkpoints do not free the disk of {{ $labels.instance }}."
      - alert: SealstoreReaderMemoryAlmostFull
        expr: sealstore_reader_used_bytes > 0.89 * sealstore_reader_memory_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has too little to evict, and may soon slow or refuse puts. Add shards or memory."
      - alert: SealstoreNodeFailed
        expr: increase(sealstore_process_failed_incarnations_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The roles of {{ $labels.instance }} restarted after an exception, which is in its log."
      # A start counts what it finds before the first scrape, so a new series counts too.
      - alert: SealstoreDiskDamaged
        expr: >-
          increase(sealstore_storage_damaged_entries_total[1h]) > 0
          or increase(sealstore_storage_damaged_files_total[1h]) > 0
          or increase(sealstore_storage_lost_records_total[1h]) > 0
          or increase(sealstore_storage_lost_files_total[1h]) > 0
          or (sealstore_storage_lost_records_total > 0 unless sealstore_storage_lost_records_total offset 1h)
          or (sealstore_storage_lost_files_total > 0 unless sealstore_storage_lost_files_total offset 1h)
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has lost a log file or holds a record with a wrong checksum."
      - alert: SealstoreReaderDiverged
        expr: increase(sealstore_reader_divergences_total[1h]) + increase(sealstore_reader_digest_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The state of {{ $labels.instance }} differs from that of the log. Run 'sealstore log verify'."
      - alert: SealstoreFeedBehind
        expr: max by (job) (sealstore_feed_retention_used_percent) >= 50
        labels: {severity: warning}
        annotations:
          summary: "A named feed of {{ $labels.job }} has used half of its retention or disk space. Run 'sealstore feed list'."
      - alert: SealstoreFeedOvertaken
        expr: max by (job) (sealstore_feed_overtaken) > 0
        labels: {severity: critical}
        annotations:
          summary: "A named feed of {{ $labels.job }} has lost changes. Run 'sealstore feed list'."
      - alert: SealstoreCertificateExpiring
        expr: sealstore_tls_certificate_remaining_seconds < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} or its authority expires within 30 days. Run 'sealstore credentials renew', or replace the authority."
      - alert: SealstoreCredentialsUnusable
        expr: sealstore_tls_reload_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot load its changed credentials and uses the previous ones. Its log says why."
