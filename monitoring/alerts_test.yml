# promtool test rules monitoring/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: one stuck log is not hidden by the healthy ones
    interval: 1m
    input_series:
      - {series: 'harbor_peer_lag_seconds{cluster="p",log="0",peer="dr"}', values: 0.05x10}
      - {series: 'harbor_peer_lag_seconds{cluster="p",log="1",peer="dr"}', values: 0.05 9 0.05 5 20 90 0.05}
      - {series: 'harbor_peer_lag_seconds{cluster="p",log="1",peer="near"}', values: 0.01x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: HarborLagHigh}
      - eval_time: 4m
        alertname: HarborLagHigh
        exp_alerts:
          - exp_labels: {severity: warning, cluster: p, peer: dr}
            exp_annotations: {summary: "dr is 20s behind p on its worst log."}
      - {eval_time: 4m, alertname: HarborLagCritical}
      - eval_time: 5m
        alertname: HarborLagCritical
        exp_alerts:
          - exp_labels: {severity: critical, cluster: p, peer: dr}
            exp_annotations: {summary: "Losing p now would lose 1m 30s of writes that dr lacks."}
      - {eval_time: 6m, alertname: HarborLagHigh}

  - name: an unknown lag is not taken for none
    interval: 1m
    input_series:
      - {series: 'harbor_peer_stalled{cluster="p",log="0",peer="dr"}', values: 0x5}
      - {series: 'harbor_peer_lag_seconds{cluster="p",log="0",peer="dr"}', values: 0x5}
      - {series: 'harbor_peer_stalled{cluster="p",log="1",peer="dr"}', values: 0x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: HarborLagUnknown}
      - eval_time: 3m
        alertname: HarborLagUnknown
        exp_alerts:
          - exp_labels: {severity: critical, cluster: p, peer: dr}
            exp_annotations: {summary: "p does not know how far behind dr is on 1 logs."}

  - name: a silent owner's log is not taken for current
    interval: 1m
    input_series:
      - {series: 'harbor_cluster_logs{cluster="p",node="a"}', values: 2x5}
      - {series: 'harbor_peer_lag_seconds{cluster="p",log="0",peer="dr"}', values: 0.05x5}
      - {series: 'harbor_relayed_lag_seconds{cluster="p",log="0",peer="dr"}', values: 1x5}
      - {series: 'harbor_peer_lag_seconds{cluster="p",log="1",peer="dr"}', values: 0.05 stale}
      - {series: 'harbor_relayed_lag_seconds{cluster="p",log="1",peer="dr"}', values: 1 4 stale}
    promql_expr_test:
      - expr: cluster_peer:harbor_peer_lag_seconds:max
        eval_time: 0m
        exp_samples:
          - {labels: 'cluster_peer:harbor_peer_lag_seconds:max{cluster="p",peer="dr"}', value: 0.05}
      - expr: cluster_peer:harbor_peer_lag_seconds:max
        eval_time: 1m
        exp_samples:
          - {labels: 'cluster_peer:harbor_peer_lag_seconds:max{cluster="p",peer="dr"}', value: 4}
    alert_rule_test:
      - {eval_time: 2m, alertname: HarborLagUnknown}
      - eval_time: 4m
        alertname: HarborLagUnknown
        exp_alerts:
          - exp_labels: {severity: critical, cluster: p, peer: dr}
            exp_annotations: {summary: "p does not know how far behind dr is on 1 logs."}

  - name: a peer that lacks keys is reported though it has no lag
    interval: 1m
    input_series:
      - {series: 'harbor_peer_stalled{cluster="p",log="0",peer="dr"}', values: 0 1x7}
      - {series: 'harbor_peer_lag_seconds{cluster="p",log="0",peer="dr"}', values: 0x8}
    alert_rule_test:
      - {eval_time: 4m, alertname: HarborPeerStalled}
      - eval_time: 7m
        alertname: HarborPeerStalled
        exp_alerts:
          - exp_labels: {severity: critical, cluster: p, peer: dr}
            exp_annotations: {summary: "1 logs of p cannot bring dr up to date."}

  - name: the standby notices a silent source by itself
    interval: 1m
    input_series:
      - {series: 'harbor_log_staleness_seconds{cluster="dr",log="0"}', values: 0.5 1 45}
      - {series: 'harbor_log_open{cluster="dr",log="0"}', values: 1x3}
      - {series: 'harbor_log_open{cluster="dr",log="1"}', values: 1x3}
      - {series: 'harbor_cluster_primary{cluster="dr"}', values: 0x3}
      - {series: 'harbor_log_open{cluster="p",log="0"}', values: 1x3}
      - {series: 'harbor_cluster_primary{cluster="p"}', values: 1x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: HarborSourceSilent}
      - eval_time: 2m
        alertname: HarborSourceSilent
        exp_alerts:
          - exp_labels: {severity: critical, cluster: dr}
            exp_annotations: {summary: "A log of dr has no entry newer than 45s."}
      - eval_time: 3m
        alertname: HarborSourceUnknown
        exp_alerts:
          - exp_labels: {severity: critical, cluster: dr}
            exp_annotations: {summary: "1 logs of dr have never heard from a source."}

  - name: two claimants of one log do not make up for a log with none
    interval: 1m
    input_series:
      - {series: 'harbor_cluster_logs{cluster="p",node="a"}', values: 3x9}
      - {series: 'harbor_log_open{cluster="p",node="a",log="0"}', values: 1x9}
      - {series: 'harbor_log_open{cluster="p",node="b",log="0"}', values: 1x9}
      - {series: 'harbor_log_open{cluster="p",node="a",log="1"}', values: 1 1 1 1 0 0 0 0}
      - {series: 'harbor_log_open{cluster="p",node="c",log="2"}', values: 1 1 1 1 stale}
      - {series: 'harbor_cluster_logs{cluster="dr",node="a"}', values: _x3 4x5}
    alert_rule_test:
      - {eval_time: 2m, alertname: HarborLogsUnserved}
      - eval_time: 7m
        alertname: HarborLogsUnserved
        exp_alerts:
          - exp_labels: {severity: critical, cluster: p}
            exp_annotations: {summary: "2 logs of p have no owner that serves them."}
          - exp_labels: {severity: critical, cluster: dr}
            exp_annotations: {summary: "4 logs of dr have no owner that serves them."}

  - name: a switchover is not reported as a deposed cluster, but a lasting one is
    interval: 1m
    input_series:
      - {series: 'harbor_cluster_deposed{cluster="p"}', values: 0 1 0 1 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: HarborDeposed}
      - eval_time: 4m
        alertname: HarborDeposed
        exp_alerts:
          - exp_labels: {severity: critical, cluster: p}
            exp_annotations: {summary: "p is no longer the primary, and has not rejoined as a standby."}

  - name: only a primary with a witness is expected to be ready for a fence
    interval: 1m
    input_series:
      - {series: 'harbor_cluster_primary{cluster="p"}', values: 1x10}
      - {series: 'harbor_cluster_witness{cluster="p"}', values: 1x10}
      - {series: 'harbor_fence_ready{cluster="p",node="a"}', values: 1 1 0x8}
      - {series: 'harbor_fence_ready{cluster="p",node="b"}', values: 0x10}
      - {series: 'harbor_lease_lapsed{cluster="p",node="b"}', values: 0 0 1x8}
      - {series: 'harbor_cluster_primary{cluster="q"}', values: 1x10}
      - {series: 'harbor_cluster_witness{cluster="q"}', values: 0x10}
      - {series: 'harbor_fence_ready{cluster="q",node="a"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 6m, alertname: HarborCannotBeFenced}
      - eval_time: 8m
        alertname: HarborCannotBeFenced
        exp_alerts:
          - exp_labels: {severity: warning, cluster: p}
            exp_annotations: {summary: "A promotion would not fence p."}
      - {eval_time: 1m, alertname: HarborLeaseLapsed}
      - eval_time: 2m
        alertname: HarborLeaseLapsed
        exp_alerts:
          - exp_labels: {severity: critical, cluster: p}
            exp_annotations: {summary: "1 nodes of p refuse commands for want of a lease."}

  - name: only a primary in automatic mode is expected to be ready for a failover
    interval: 1m
    input_series:
      - {series: 'harbor_cluster_primary{cluster="p"}', values: 1x10}
      - {series: 'harbor_cluster_automatic{cluster="p"}', values: 1x10}
      - {series: 'harbor_failover_ready{cluster="p",node="a"}', values: 1 1 0x8}
      - {series: 'harbor_failover_ready{cluster="p",node="b"}', values: 0x10}
      - {series: 'harbor_cluster_primary{cluster="q"}', values: 1x10}
      - {series: 'harbor_cluster_automatic{cluster="q"}', values: 0x10}
      - {series: 'harbor_failover_ready{cluster="q",node="a"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 6m, alertname: HarborCannotFailOver}
      - eval_time: 8m
        alertname: HarborCannotFailOver
        exp_alerts:
          - exp_labels: {severity: warning, cluster: p}
            exp_annotations: {summary: "A disaster at p would not promote its heir."}

  - name: a short time alone raises no alert
    interval: 1m
    input_series:
      - {series: 'harbor_alone_seconds{cluster="p",node="a"}', values: 0 30 90 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: HarborAnsweringAlone}
      - eval_time: 2m
        alertname: HarborAnsweringAlone
        exp_alerts:
          - exp_labels: {severity: warning, cluster: p}
            exp_annotations: {summary: "For 90 s, p alone has held some users' writes."}
      - {eval_time: 3m, alertname: HarborAnsweringAlone}

  - name: stripes alert by the blocks that they can still lose
    interval: 1m
    input_series:
      - {series: 'harbor_cluster_nodes_down{cluster="dr",node="a"}', values: 3x30}
      - {series: 'harbor_stripes{cluster="dr",node="a",blocks_remaining="13",spare_blocks="3"}', values: 900x30}
      - {series: 'harbor_stripes{cluster="dr",node="a",blocks_remaining="11",spare_blocks="1"}', values: 30x30}
      - {series: 'harbor_stripes{cluster="dr",node="b",blocks_remaining="11",spare_blocks="1"}', values: 12x30}
      - {series: 'harbor_stripes{cluster="dr",node="a",blocks_remaining="10",spare_blocks="0"}', values: 0x19 7x10}
      - {series: 'harbor_stripes_unreadable{cluster="dr",node="a"}', values: 0x24 2x5}
      - {series: 'harbor_logs_unsurveyed{cluster="dr",node="a"}', values: 2x30}
    alert_rule_test:
      - {eval_time: 4m, alertname: HarborNodesDown}
      - {eval_time: 10m, alertname: HarborStripesLowMargin}
      - {eval_time: 16m, alertname: HarborStripesNoMargin}
      - {eval_time: 22m, alertname: HarborStripesUnreadable}
      - eval_time: 6m
        alertname: HarborNodesDown
        exp_alerts:
          - exp_labels: {severity: warning, cluster: dr}
            exp_annotations: {summary: "3 nodes of dr are down."}
      - eval_time: 16m
        alertname: HarborStripesLowMargin
        exp_alerts:
          - exp_labels: {severity: warning, cluster: dr}
            exp_annotations: {summary: "42 stripes of dr can lose only one more block."}
      - eval_time: 16m
        alertname: HarborStripesUnsurveyed
        exp_alerts:
          - exp_labels: {severity: warning, cluster: dr}
            exp_annotations: {summary: "The health of the stripes of 2 logs of dr is unknown."}
      - eval_time: 22m
        alertname: HarborStripesNoMargin
        exp_alerts:
          - exp_labels: {severity: critical, cluster: dr}
            exp_annotations: {summary: "7 stripes of dr cannot lose another block."}
      - eval_time: 25m
        alertname: HarborStripesUnreadable
        exp_alerts:
          - exp_labels: {severity: critical, cluster: dr}
            exp_annotations: {summary: "2 stripes of dr have too few blocks in reach to be read."}

  - name: a repair on pace is quiet, and a slow or stalled one is not
    interval: 1m
    input_series:
      - {series: 'harbor_repair_pending_bytes{cluster="fast"}', values: 8000-35x60}
      - {series: 'harbor_repair_rebuilt_bytes_total{cluster="fast"}', values: 0+35x60}
      - {series: 'harbor_repair_pending_bytes{cluster="slow"}', values: 8000-5x60}
      - {series: 'harbor_repair_rebuilt_bytes_total{cluster="slow"}', values: 0+5x60}
      - {series: 'harbor_repair_pending_bytes{cluster="stalled"}', values: 8000x60}
      - {series: 'harbor_repair_rebuilt_bytes_total{cluster="stalled"}', values: 0x60}
      - {series: 'harbor_repair_pending_bytes{cluster="idle"}', values: 0x60}
      - {series: 'harbor_repair_rebuilt_bytes_total{cluster="idle"}', values: 0x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: HarborRepairSlow
        exp_alerts:
          - exp_labels: {severity: warning, cluster: slow}
            exp_annotations: {summary: "At its present pace, repair in slow will not finish in 8 hours."}
          - exp_labels: {severity: warning, cluster: stalled}
            exp_annotations: {summary: "At its present pace, repair in stalled will not finish in 8 hours."}

  - name: a primary disk warns hours before it fills
    interval: 1m
    input_series:
      - {series: 'harbor_disk_free_bytes{cluster="p",node="filling"}', values: 24000-60x400}
      - {series: 'harbor_disk_full{cluster="p",node="filling"}', values: 0x399 1}
      - {series: 'harbor_cluster_primary{cluster="p",node="filling"}', values: 1x400}
      - {series: 'harbor_disk_free_bytes{cluster="p",node="emptying"}', values: 100+60x400}
      - {series: 'harbor_cluster_primary{cluster="p",node="emptying"}', values: 1x400}
      - {series: 'harbor_disk_free_bytes{cluster="dr",node="standby"}', values: 24000-60x400}
      - {series: 'harbor_cluster_primary{cluster="dr",node="standby"}', values: 0x400}
    alert_rule_test:
      - {eval_time: 40m, alertname: HarborPrimaryDiskFilling}
      - eval_time: 100m
        alertname: HarborPrimaryDiskFilling
        exp_alerts:
          - exp_labels: {severity: warning, cluster: p, node: filling}
            exp_annotations: {summary: "The disk of filling is full in 5h 0m 0s."}
      - {eval_time: 330m, alertname: HarborPrimaryDiskAlmostFull}
      - eval_time: 370m
        alertname: HarborPrimaryDiskAlmostFull
        exp_alerts:
          - exp_labels: {severity: critical, cluster: p, node: filling}
            exp_annotations: {summary: "The disk of filling is full in 30m 0s."}
      - eval_time: 400m
        alertname: HarborDiskFull
        exp_alerts:
          - exp_labels: {severity: critical, cluster: p, node: filling}
            exp_annotations: {summary: "The disk of filling is full."}

  - name: a standby warns once dropping history no longer makes room
    interval: 1m
    input_series:
      - {series: 'harbor_cluster_short_of_room{cluster="dr",node="a"}', values: 0x10 1x5 0 1x40}
      - {series: 'harbor_cluster_primary{cluster="dr",node="a"}', values: 0x60}
      - {series: 'harbor_cluster_short_of_room{cluster="p",node="b"}', values: 1x60}
      - {series: 'harbor_cluster_primary{cluster="p",node="b"}', values: 1x60}
    alert_rule_test:
      - {eval_time: 30m, alertname: HarborStandbyShortOfRoom}
      - eval_time: 40m
        alertname: HarborStandbyShortOfRoom
        exp_alerts:
          - exp_labels: {severity: warning, cluster: dr}
            exp_annotations: {summary: "The disks of dr are nearly full, though its history has given way."}

  - name: a disk that is slow most of the time warns, and a brief spell does not
    interval: 1m
    input_series:
      - {series: 'harbor_disk_slow{cluster="dr",node="brief"}', values: 0x30 1x2 0x60}
      - {series: 'harbor_disk_slow{cluster="dr",node="relapsing"}', values: 0x30 1x20 0 1x40}
    alert_rule_test:
      - {eval_time: 50m, alertname: HarborDiskSlow}
      - eval_time: 65m
        alertname: HarborDiskSlow
        exp_alerts:
          - exp_labels: {severity: warning, cluster: dr, node: relapsing}
            exp_annotations: {summary: "The disk of relapsing is slow."}

  - name: a node that is shunned most of the time warns, unless its disk has the alert
    interval: 1m
    input_series:
      - {series: 'harbor_node_shunned{cluster="dr",node="a",reason="cpu"}', values: 0x30 1x60}
      - {series: 'harbor_node_shunned{cluster="dr",node="b",reason="disk"}', values: 0x30 1x60}
    alert_rule_test:
      - eval_time: 65m
        alertname: HarborNodeSlow
        exp_alerts:
          - exp_labels: {severity: warning, cluster: dr, node: a, reason: cpu}
            exp_annotations: {summary: "a is shunned, since its cpu is slow."}

  - name: a disk that keeps failing to write pages, and one error does not
    interval: 15s
    input_series:
      - {series: 'harbor_disk_unwritable{cluster="dr",node="once"}', values: 0 1 0x10}
      - {series: 'harbor_disk_unwritable{cluster="dr",node="broken"}', values: 0 1x11}
    alert_rule_test:
      - eval_time: 2m
        alertname: HarborDiskUnwritable
        exp_alerts:
          - exp_labels: {severity: critical, cluster: dr, node: broken}
            exp_annotations: {summary: "The disk of broken fails to write."}

  - name: logs that cannot commit page
    interval: 1m
    input_series:
      - {series: 'harbor_log_stalled_seconds{cluster="p",node="a",log="0"}', values: 0 0 20}
      - {series: 'harbor_log_stalled_seconds{cluster="p",node="b",log="1"}', values: 0 0 15}
      - {series: 'harbor_log_stalled_seconds{cluster="p",node="b",log="2"}', values: 0 0 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: HarborLogsStalled}
      - eval_time: 2m
        alertname: HarborLogsStalled
        exp_alerts:
          - exp_labels: {severity: critical, cluster: p}
            exp_annotations: {summary: "2 logs of p cannot commit."}

  - name: the first certificate to expire warns 30 days ahead
    interval: 1m
    input_series:
      - {series: 'harbor_certificate_expiry_timestamp_seconds{cluster="p",node="a"}', values: 2592060x3}
      - {series: 'harbor_certificate_expiry_timestamp_seconds{cluster="p",node="b"}', values: 9999999x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: HarborCertificateExpiring}
      - eval_time: 2m
        alertname: HarborCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, cluster: p}
            exp_annotations: {summary: "A node certificate of p expires in 29d 23h 59m 0s."}
