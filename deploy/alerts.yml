# Prometheus alert rules for one deployment, scraped as the job "epochstore".
# docs/monitoring.md has the scrape configuration.
groups:
  - name: epochstore-availability
    rules:
      - alert: EpochstoreNoPrimary
        expr: absent(epochstore_lease_held == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node holds a lease, so no write is accepted.
          action: Run "epochstore status". If the primary is down and the standby is healthy, run "epochstore failover".

      - alert: EpochstoreFailoverBlocked
        expr: max(epochstore_failover_blocked) == 1
        labels: {severity: critical}
        annotations:
          summary: The primary has failed, and the standby is too far behind to be promoted automatically.
          action: Restart the primary, or read its last backlog in "epochstore status" and run "epochstore failover".

      # Only a leader that a quorum confirms exports a shard's series.
      - alert: EpochstoreShardsUnavailable
        expr: |
          max by (site) (epochstore_shards{site!="witness"})
            - (count by (site) (count by (site, shard) (epochstore_shard_backlog_objects)) or 0 * max by (site) (epochstore_shards))
            > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards of cluster {{ $labels.site }} have no leader. Their backlog is unknown."
          action: Restart the nodes that "epochstore status" lists as unreachable. If their disks are lost, run "epochstore shard restore".

      - alert: EpochstoreNodeDown
        expr: up{job="epochstore"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Restart or replace the node.

      - alert: EpochstoreRequestsFailing
        expr: |
          sum by (site) (rate(epochstore_s3_requests_total{result=~"refusal|server_error"}[5m]))
            / sum by (site) (rate(epochstore_s3_requests_total[5m]))
            > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Cluster {{ $labels.site }} fails {{ $value | humanizePercentage }} of its requests."
          action: On the standby, clients write to the wrong cluster. On the primary, check for overload and full disks.

      - alert: EpochstoreReadsSlow
        expr: |
          histogram_quantile(0.99, sum by (site, le) (rate(epochstore_s3_request_duration_seconds_bucket{operation=~"GetObject|HeadObject"}[5m])))
            > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 read latency of cluster {{ $labels.site }} is {{ $value | humanizeDuration }}."
          action: Compare CPU use and epochstore_log_sync_seconds_total across its nodes.

  - name: epochstore-replication
    rules:
      - alert: EpochstoreReplicationLagging
        expr: max by (site) (epochstore_shard_backlog_age_seconds) > 300
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The oldest unshipped change of cluster {{ $labels.site }} is {{ $value | humanizeDuration }} old."
          action: Check the link and the other cluster with "epochstore status --watch".

      - alert: EpochstoreEpochUndrained
        expr: max(epochstore_undrained_epochs) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Acknowledged changes of an earlier epoch may exist only on the old primary.
          action: Restart the old primary on its own disks. It drains without a command.

      - alert: EpochstoreObjectsUnshippable
        expr: sum by (site) (epochstore_replication_retrying_objects) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} objects of cluster {{ $labels.site }} repeatedly fail to ship."
          action: The nodes' logs name each key and its error.

      - alert: EpochstoreControlTrafficRelayed
        expr: sum(rate(epochstore_transport_relayed_requests_total[2m])) > 0 unless on () up{job="epochstore"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: All nodes run, but the clusters reach each other only through the witness.
          action: Repair the link between the clusters.

  - name: epochstore-storage
    rules:
      - alert: EpochstoreDiskFull
        expr: epochstore_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.node }} has no space for uploads."
          action: Add nodes or delete objects.

      - alert: EpochstoreDiskFilling
        expr: predict_linear(epochstore_disk_available_bytes[6h], 3 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of node {{ $labels.node }} fills within three days."
          action: Add nodes.

      - alert: EpochstoreLostBodies
        expr: epochstore_lost_bodies > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.node }} has corrupt bodies that no replica or cluster can supply."
          action: Run "epochstore verify --bodies" to name the objects, and upload them again or delete them.

      - alert: EpochstoreCorruptBodies
        expr: increase(epochstore_corrupt_bodies_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} found bodies that fail their checksum."
          action: They are restored from other replicas. Replace the disk if this recurs.

      - alert: EpochstoreReplicasRecovering
        expr: epochstore_replicas_recovering > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas on node {{ $labels.node }} still cannot vote."
          action: Check that epochstore_snapshot_imported_bytes_total rises on the node.

      - alert: EpochstoreCertificateExpiring
        expr: epochstore_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of node {{ $labels.node }} expires within 21 days."
          action: Run epochstore certificates renew, or renew it with its own authority, and copy the files to the node.
