# Prometheus alert rules. They expect one cluster, whose admin listeners are the job "tristore".
# Only the control leader exports the cluster-wide metrics; max() and min() hide a change of leader.
# docs/operations.md has the runbooks.
groups:
  - name: tristore-critical
    rules:
      - alert: TristoreControlUnavailable
        expr: absent(tristore_control_leader == 1)
        for: 45s
        labels: { severity: critical }
        annotations:
          summary: No node is the control leader.
          remedy: Restore five of the nine control voters.
      - alert: TristoreHealthUnknown
        expr: absent(tristore_cluster_findings) or absent(tristore_cluster_live_voters)
        for: 45s
        labels: { severity: critical }
        annotations:
          summary: No scraped node exports the cluster's health.
          remedy: Run "tristore admin health", and scrape every node with the control role.
      # The two rules for findings cover every ID that has no rule of its own.
      - alert: TristoreCriticalFinding
        expr: max by (id) (tristore_cluster_findings{severity="critical", id!~"DATA_UNREADABLE|MARGIN_EXHAUSTED|NO_WRITABLE_GROUP"}) > 0
        for: 45s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.id }} affects {{ $value }} components."
          remedy: Run "tristore admin health".
      - alert: TristoreMarginExhausted
        expr: min(tristore_cluster_minimum_margin) <= 0
        labels: { severity: critical }
        annotations:
          summary: Objects are unreadable, or will be after one more drive loss (margin {{ $value }}).
          remedy: Stop nothing, and bring offline nodes and drives back.
      - alert: TristoreNoWritableGroup
        expr: max(tristore_cluster_writable_groups) == 0
        for: 45s
        labels: { severity: critical }
        annotations:
          summary: No placement group accepts writes.
          remedy: Restore offline nodes, or free or add space.
      - alert: TristoreDataLost
        expr: sum(tristore_scrub_lost_records) > 0 or sum(increase(tristore_gc_dangling_entries_total[1h])) > 0
        labels: { severity: critical }
        annotations:
          summary: Stored objects cannot be decoded, or index entries address no data.
          remedy: Run "tristore admin damaged" and "tristore admin audit" for the keys.
      - alert: TristoreReplicaDiverged
        expr: increase(tristore_replication_diverged_replicas_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: A {{ $labels.store }} replica on {{ $labels.instance }} failed a consistency check.
          remedy: Keep the node's log, and check its memory and its index drive.
      - alert: TristoreReplicasDisagree
        expr: increase(tristore_index_replica_disagreements_total[1h]) > 0 or increase(tristore_control_replica_disagreements_total[1h]) > 0 or increase(tristore_index_damaged_commands_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has found a damaged write, or replicas that give different answers."
          remedy: Run "tristore admin health", keep the nodes' logs and index drives, and check their memory.
      - alert: TristoreSiteDark
        expr: max by (site) (tristore_cluster_site_dark) == 1
        for: 45s
        labels: { severity: critical }
        annotations:
          summary: Most nodes of site {{ $labels.site }} are down.
          remedy: Follow the site outage runbook.
      - alert: TristoreServerErrors
        expr: |
          sum(rate(tristore_s3_requests_total{status=~"5.."}[5m]))
            / sum(rate(tristore_s3_requests_total[5m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of S3 requests get a 5xx status."
          remedy: Run "tristore admin health" and "tristore admin trace --errors".

  - name: tristore-warning
    rules:
      - alert: TristoreWarningFinding
        expr: |
          max by (id) (tristore_cluster_findings{severity="warning",
            id!~"SITE_DARK|NODE_DOWN|NODE_IN_MAINTENANCE|VOTER_DOWN|DRIVE_FAILED|DRIVE_FULL|SPACE_LOW|REPAIR_PENDING|RANGE_CANNOT_SPLIT"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.id }} affects {{ $value }} components."
          remedy: Run "tristore admin health".
      - alert: TristoreNodeDown
        expr: max by (site) (tristore_cluster_nodes_down) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} nodes of site {{ $labels.site }} are down."
          remedy: Restart them before rebuild_delay ends, or set a maintenance period.
      - alert: TristoreVoterDown
        expr: max(tristore_cluster_findings{id="VOTER_DOWN"}) > 0 unless max(tristore_cluster_findings{id="NODE_IN_MAINTENANCE"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} voter sets have fewer than nine live voters."
          remedy: Run "tristore admin health".
      - alert: TristoreNodeDisconnected
        expr: |
          (tristore_control_connected == 0 or up{job="tristore"} == 0)
            unless on (instance) label_replace(tristore_cluster_node_maintenance == 1, "instance", "$1", "admin_address", "(.*)")
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not reach the control leader, or is not scraped."
          remedy: Check its process, its network and its log.
      - alert: TristoreDriveFailed
        expr: sum(max by (full) (tristore_cluster_drives{state="failed"})) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} drives have failed."
          remedy: Follow the drive replacement runbook.
      - alert: TristoreDriveFull
        expr: max(tristore_cluster_drives{state="active", full="true"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} drives are full."
          remedy: Follow the full cluster runbook.
      - alert: TristoreSpaceLow
        expr: min by (site) (tristore_cluster_available_bytes / tristore_cluster_capacity_bytes) < 0.15
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Site {{ $labels.site }} has {{ $value | humanizePercentage }} of its capacity available.
          remedy: Add drives to every site.
      - alert: TristoreRepairStalled
        expr: max(tristore_cluster_repair_backlog_bytes) > 0 and sum(rate(tristore_repair_written_bytes_total[10m])) == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Shards are missing, and repair writes nothing.
          remedy: Run "tristore admin health"; a site may be dark or lack a spare drive.
      - alert: TristoreShardsDamaged
        expr: sum(increase(tristore_drive_corrupt_reads_total[1h])) by (instance) > 0
        labels: { severity: warning }
        annotations:
          summary: A drive of {{ $labels.instance }} returned corrupt blocks.
          remedy: Repair is automatic. Drain the drive if it recurs.
      - alert: TristoreRangeWithoutLeader
        expr: tristore_replication_leaderless_replicas > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} {{ $labels.store }} replicas on {{ $labels.instance }} know no leader."
          remedy: Run "tristore admin health".
      - alert: TristoreRangeCannotSplit
        expr: sum(tristore_index_obstructed_ranges) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} index ranges are overloaded and cannot split."
          remedy: Run "tristore admin ranges --hot 5" for the cause.
      - alert: TristoreSlowPuts
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(tristore_s3_request_duration_seconds_bucket{operation="PutObject"}[5m]))) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The 99th percentile of PUT latency is {{ $value | humanizeDuration }}.
          remedy: Run "tristore admin trace --operation PutObject --slower-than 1s".
      - alert: TristoreCertificateExpiring
        expr: min(tristore_s3_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A node's S3 certificate expires in {{ $value | humanizeDuration }}.
          remedy: Replace s3.certificate_file and s3.key_file on every node. No restart is needed.
