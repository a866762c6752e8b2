# Prometheus alert rules for Harbor. Scrape /metrics on every node of every cluster, every 15 s or
# more often. docs/reference/monitoring.md says what to do about each alert.
groups:
  # One group, since only then do the alerts see this round's recorded figures.
  - name: harbor
    rules:
      # A former owner may report a log for a moment after it was replaced, hence max and not sum.
      - record: cluster_peer:harbor_peer_lag_seconds:max
        # A log whose owner is silent counts with the bound that its relay gives.
        expr: |
          max by (cluster, peer) (
            harbor_peer_lag_seconds
            or on (cluster, log, peer) min by (cluster, log, peer) (harbor_relayed_lag_seconds)
          )

      - record: cluster:harbor_logs_unserved:count
        expr: |
          max by (cluster) (harbor_cluster_logs)
          - (
              sum by (cluster) (max by (cluster, log) (harbor_log_open))
              or 0 * max by (cluster) (harbor_cluster_logs)
            )

      # Infinite while there is work and none of it gets done.
      - record: cluster:harbor_repair_seconds_left:estimate
        expr: |
          (sum by (cluster) (harbor_repair_pending_bytes) > 0)
          / sum by (cluster) (rate(harbor_repair_rebuilt_bytes_total[10m]))

      # Has a value only for a disk that is filling.
      - record: node:harbor_disk_seconds_until_full:estimate
        expr: harbor_disk_free_bytes / (-deriv(harbor_disk_free_bytes[15m]) > 0)

      - alert: HarborLagHigh
        expr: cluster_peer:harbor_peer_lag_seconds:max > 3
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} is {{ $value | humanizeDuration }} behind {{ $labels.cluster }} on its worst log."

      - alert: HarborLagCritical
        expr: cluster_peer:harbor_peer_lag_seconds:max > 60
        labels: {severity: critical}
        annotations:
          summary: "Losing {{ $labels.cluster }} now would lose {{ $value | humanizeDuration }} of writes that {{ $labels.peer }} lacks."

      # Every shipped log has harbor_peer_stalled, but an unknown lag has no series. A log whose
      # owner is silent has neither, so it is missed among the cluster's logs.
      - alert: HarborLagUnknown
        expr: |
          (
            - count by (cluster, peer) (max by (cluster, peer, log) (harbor_peer_lag_seconds))
            + on (cluster) group_left max by (cluster) (harbor_cluster_logs)
          ) > 0
          or count by (cluster, peer) (harbor_peer_stalled unless harbor_peer_lag_seconds)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cluster }} does not know how far behind {{ $labels.peer }} is on {{ $value }} logs."

      # A copy that keeps too narrow a filter lacks keys, and yet has no lag.
      - alert: HarborPeerStalled
        expr: count by (cluster, peer) (harbor_peer_stalled == 1)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} logs of {{ $labels.cluster }} cannot bring {{ $labels.peer }} up to date."

      # Raised by the standby alone, so it fires when the primary's site and its monitoring are gone.
      - alert: HarborSourceSilent
        expr: max by (cluster) (harbor_log_staleness_seconds) > 30
        labels: {severity: critical}
        annotations:
          summary: "A log of {{ $labels.cluster }} has no entry newer than {{ $value | humanizeDuration }}."

      # A log that has never had an entry has no staleness.
      - alert: HarborSourceUnknown
        expr: |
          count by (cluster) (harbor_log_open == 1 unless harbor_log_staleness_seconds)
          unless on (cluster) (harbor_cluster_primary == 1 or harbor_cluster_deposed == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} logs of {{ $labels.cluster }} have never heard from a source."

      - alert: HarborLogsUnserved
        expr: cluster:harbor_logs_unserved:count > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} logs of {{ $labels.cluster }} have no owner that serves them."

      - alert: HarborLogsStalled
        expr: count by (cluster) (max by (cluster, log) (harbor_log_stalled_seconds) > 0)
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} logs of {{ $labels.cluster }} cannot commit."

      - alert: HarborDeposed
        expr: max by (cluster) (harbor_cluster_deposed) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cluster }} is no longer the primary, and has not rejoined as a standby."

      - alert: HarborLeaseLapsed
        expr: sum by (cluster) (harbor_lease_lapsed) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes of {{ $labels.cluster }} refuse commands for want of a lease."

      - alert: HarborCannotBeFenced
        expr: |
          max by (cluster) (harbor_fence_ready) == 0
          and on (cluster) harbor_cluster_witness == 1 and on (cluster) harbor_cluster_primary == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A promotion would not fence {{ $labels.cluster }}."

      - alert: HarborAnsweringAlone
        expr: max by (cluster) (harbor_alone_seconds) > 60
        labels: {severity: warning}
        annotations:
          summary: "For {{ $value }} s, {{ $labels.cluster }} alone has held some users' writes."

      - alert: HarborCannotFailOver
        expr: |
          max by (cluster) (harbor_failover_ready) == 0
          and on (cluster) harbor_cluster_automatic == 1 and on (cluster) harbor_cluster_primary == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A disaster at {{ $labels.cluster }} would not promote its heir."

      - alert: HarborNodesDown
        expr: max by (cluster) (harbor_cluster_nodes_down) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes of {{ $labels.cluster }} are down."

      - alert: HarborStripesLowMargin
        expr: sum by (cluster) (harbor_stripes{spare_blocks="1"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} stripes of {{ $labels.cluster }} can lose only one more block."

      - alert: HarborStripesNoMargin
        expr: sum by (cluster) (harbor_stripes{spare_blocks="0"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} stripes of {{ $labels.cluster }} cannot lose another block."

      - alert: HarborStripesUnreadable
        expr: sum by (cluster) (harbor_stripes_unreadable) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} stripes of {{ $labels.cluster }} have too few blocks in reach to be read."

      - alert: HarborStripesUnsurveyed
        expr: sum by (cluster) (harbor_logs_unsurveyed) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The health of the stripes of {{ $value }} logs of {{ $labels.cluster }} is unknown."

      - alert: HarborRepairSlow
        expr: cluster:harbor_repair_seconds_left:estimate > 8 * 3600
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "At its present pace, repair in {{ $labels.cluster }} will not finish in 8 hours."

      - alert: HarborPrimaryDiskFilling
        expr: node:harbor_disk_seconds_until_full:estimate < 6 * 3600 and harbor_cluster_primary == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is full in {{ $value | humanizeDuration }}."

      - alert: HarborPrimaryDiskAlmostFull
        expr: node:harbor_disk_seconds_until_full:estimate < 3600 and harbor_cluster_primary == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.node }} is full in {{ $value | humanizeDuration }}."

      # History may fill a standby's disks, so their rate says nothing. But it gives way in minutes.
      - alert: HarborStandbyShortOfRoom
        expr: max by (cluster) (harbor_cluster_short_of_room and harbor_cluster_primary == 0) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disks of {{ $labels.cluster }} are nearly full, though its history has given way."

      - alert: HarborDiskFull
        expr: harbor_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.node }} is full."

      - alert: HarborDiskUnwritable
        expr: harbor_disk_unwritable == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.node }} fails to write."

      - alert: HarborDiskSlow
        expr: avg_over_time(harbor_disk_slow[30m]) > 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is slow."

      - alert: HarborNodeSlow
        expr: avg_over_time(harbor_node_shunned{reason!="disk"}[30m]) > 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is shunned, since its {{ $labels.reason }} is slow."

      - alert: HarborCertificateExpiring
        expr: min by (cluster) (harbor_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A node certificate of {{ $labels.cluster }} expires in {{ $value | humanizeDuration }}."
