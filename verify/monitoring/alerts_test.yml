# For `promtool test rules`. In each test all is well for an hour, and then it is not.
rule_files: [../../docs/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="a",job="bulkhead"}', values: 1x60 0x90}
    alert_rule_test:
      - {alertname: BulkheadNodeDown, eval_time: 21m}
      - {alertname: BulkheadNodeDown, eval_time: 60m}
      - alertname: BulkheadNodeDown
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: page, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "A node does not answer"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_ready{instance="a",job="bulkhead"}', values: 1x20 0 1x38 0x90}
    alert_rule_test:
      - {alertname: BulkheadNotReady, eval_time: 21m}
      - {alertname: BulkheadNotReady, eval_time: 60m}
      - alertname: BulkheadNotReady
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: page, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "A node does not take its full part"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_awaits_administrator{instance="a",job="bulkhead",command="bulkhead vouch 7"}', values: _x61 1x90}
    alert_rule_test:
      - {alertname: BulkheadAwaitsAdministrator, eval_time: 21m}
      - {alertname: BulkheadAwaitsAdministrator, eval_time: 60m}
      - alertname: BulkheadAwaitsAdministrator
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: page, instance: "a", job: "bulkhead", command: "bulkhead vouch 7"}
            exp_annotations: {summary: "A process waits for your word"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_shards_without_quorum{instance="a",job="bulkhead",deployment="lane"}', values: 0x60 1x90}
    alert_rule_test:
      - {alertname: BulkheadRoundsStopped, eval_time: 21m}
      - {alertname: BulkheadRoundsStopped, eval_time: 60m}
      - alertname: BulkheadRoundsStopped
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: page, instance: "a", job: "bulkhead", deployment: "lane"}
            exp_annotations: {summary: "Too few operators serve a shard"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_peer_voting{instance="a",job="bulkhead",operator="0"}', values: 0x150}
      - {series: 'bulkhead_peer_voting{instance="a",job="bulkhead",operator="1"}', values: 1x60 0x90}
      - {series: 'bulkhead_peer_voting{instance="a",job="bulkhead",operator="2"}', values: 1x150}
      - {series: 'bulkhead_peer_voting{instance="a",job="bulkhead",operator="3"}', values: 1x150}
      - {series: 'bulkhead_peer_voting{instance="a",job="bulkhead",operator="4"}', values: 1x150}
      - {series: 'bulkhead_peer_voting{instance="a",job="bulkhead",operator="5"}', values: 1x150}
    alert_rule_test:
      - {alertname: BulkheadNoOperatorToSpare, eval_time: 21m}
      - {alertname: BulkheadNoOperatorToSpare, eval_time: 60m}
      - alertname: BulkheadNoOperatorToSpare
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: page, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "One more failure stops the rounds"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_log_pending_entries{instance="a",job="bulkhead"}', values: 3x150}
      - {series: 'bulkhead_log_tip{instance="a",job="bulkhead"}', values: 0+1x60 60x90}
    alert_rule_test:
      - {alertname: BulkheadLogStuck, eval_time: 21m}
      - {alertname: BulkheadLogStuck, eval_time: 60m}
      - alertname: BulkheadLogStuck
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: page, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "Entries wait, and the log does not move"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_agreed_rounds{instance="a",job="bulkhead",deployment="lane"}', values: 1+1x60 61x90}
      - {series: 'bulkhead_published_rounds{instance="a",job="bulkhead",deployment="lane"}', values: 0+1x60 60x90}
    alert_rule_test:
      - {alertname: BulkheadRoundNotClearing, eval_time: 21m}
      - {alertname: BulkheadRoundNotClearing, eval_time: 60m}
      - alertname: BulkheadRoundNotClearing
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: page, instance: "a", job: "bulkhead", deployment: "lane"}
            exp_annotations: {summary: "A round is agreed, and has no results"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_shards_stalled{instance="a",job="bulkhead"}', values: 0x60 1x90}
    alert_rule_test:
      - {alertname: BulkheadShardStalled, eval_time: 21m}
      - {alertname: BulkheadShardStalled, eval_time: 60m}
      - alertname: BulkheadShardStalled
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: page, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "A worker cannot compute a window"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_worker_serving{instance="a",job="bulkhead"}', values: 2x60 1x90}
      - {series: 'bulkhead_worker_shards{instance="a",job="bulkhead"}', values: 2x150}
    alert_rule_test:
      - {alertname: BulkheadWorkerNotServing, eval_time: 21m}
      - {alertname: BulkheadWorkerNotServing, eval_time: 60m}
      - alertname: BulkheadWorkerNotServing
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: page, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "A worker gives no receipts for some shards"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_named_operators{instance="a",job="bulkhead"}', values: 0x60 1x90}
    alert_rule_test:
      - {alertname: BulkheadOperatorNamed, eval_time: 21m}
      - {alertname: BulkheadOperatorNamed, eval_time: 60m}
      - alertname: BulkheadOperatorNamed
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: page, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "The log holds evidence against an operator"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_receipt_wait_seconds_bucket{instance="a",job="bulkhead",le="1.0"}', values: 0+9x60 540x90}
      - {series: 'bulkhead_receipt_wait_seconds_bucket{instance="a",job="bulkhead",le="10.0"}', values: 0+9x150}
      - {series: 'bulkhead_receipt_wait_seconds_bucket{instance="a",job="bulkhead",le="+Inf"}', values: 0+9x150}
    alert_rule_test:
      - {alertname: BulkheadSlowReceipts, eval_time: 21m}
      - {alertname: BulkheadSlowReceipts, eval_time: 60m}
      - alertname: BulkheadSlowReceipts
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "Bidders wait long for this worker's receipts"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_result_wait_seconds_bucket{instance="a",job="bulkhead",le="5.0"}', values: 0+1x60 60x90}
      - {series: 'bulkhead_result_wait_seconds_bucket{instance="a",job="bulkhead",le="60.0"}', values: 0+1x150}
      - {series: 'bulkhead_result_wait_seconds_bucket{instance="a",job="bulkhead",le="+Inf"}', values: 0+1x150}
    alert_rule_test:
      - {alertname: BulkheadSlowResults, eval_time: 21m}
      - {alertname: BulkheadSlowResults, eval_time: 60m}
      - alertname: BulkheadSlowResults
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "Results come long after the close"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_disk_free_bytes{instance="a",job="bulkhead"}', values: 9x150}
      - {series: 'bulkhead_disk_size_bytes{instance="a",job="bulkhead"}', values: 80x60 100x90}
    alert_rule_test:
      - {alertname: BulkheadDiskNearlyFull, eval_time: 21m}
      - {alertname: BulkheadDiskNearlyFull, eval_time: 60m}
      - alertname: BulkheadDiskNearlyFull
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: page, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "A node's disk is nine tenths full"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_disk_free_bytes{instance="a",job="bulkhead"}', values: 9000x60 9000-10x90}
    alert_rule_test:
      - {alertname: BulkheadDiskFilling, eval_time: 21m}
      - {alertname: BulkheadDiskFilling, eval_time: 60m}
      - alertname: BulkheadDiskFilling
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "A node's disk will be full within a week"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_cold_store_failures_total{instance="a",job="bulkhead"}', values: 0x20 1x39 1+6x90}
    alert_rule_test:
      - {alertname: BulkheadColdStoreFailing, eval_time: 21m}
      - {alertname: BulkheadColdStoreFailing, eval_time: 60m}
      - alertname: BulkheadColdStoreFailing
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "The cold store cannot be used"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_cold_store_losses_total{instance="a",job="bulkhead"}', values: 0x60 1x90}
    alert_rule_test:
      - {alertname: BulkheadColdStoreLostData, eval_time: 21m}
      - {alertname: BulkheadColdStoreLostData, eval_time: 60m}
      - alertname: BulkheadColdStoreLostData
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "The cold store has lost something"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_link_share_of_period{instance="a",job="bulkhead"}', values: 0.4x60 0.6x90}
    alert_rule_test:
      - {alertname: BulkheadPoorLink, eval_time: 21m}
      - {alertname: BulkheadPoorLink, eval_time: 60m}
      - alertname: BulkheadPoorLink
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "A link has little room to spare"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_link_round_trip_seconds{instance="a",job="bulkhead",kind="bulkhead-joint/1",transport="QUIC"}', values: 1x150}
      - {series: 'bulkhead_link_round_trip_seconds{instance="a",job="bulkhead",kind="bulkhead-joint/1",transport="TCP"}', values: _x61 1x90}
    alert_rule_test:
      - {alertname: BulkheadLinkOnTcp, eval_time: 21m}
      - {alertname: BulkheadLinkOnTcp, eval_time: 60m}
      - alertname: BulkheadLinkOnTcp
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "a", job: "bulkhead", kind: "bulkhead-joint/1", transport: "TCP"}
            exp_annotations: {summary: "A link between workers stays on TCP"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_ceremony_running{instance="a",job="bulkhead"}', values: 0x60 1x90}
    alert_rule_test:
      - {alertname: BulkheadCeremonyStuck, eval_time: 21m}
      - {alertname: BulkheadCeremonyStuck, eval_time: 60m}
      - alertname: BulkheadCeremonyStuck
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "Somebody is holding up new seeds"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_workers_without_circuits{instance="a",job="bulkhead",deployment="lane"}', values: 0x60 1x90}
    alert_rule_test:
      - {alertname: BulkheadReleaseLacksCircuits, eval_time: 21m}
      - {alertname: BulkheadReleaseLacksCircuits, eval_time: 60m}
      - alertname: BulkheadReleaseLacksCircuits
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "a", job: "bulkhead", deployment: "lane"}
            exp_annotations: {summary: "A worker's release cannot compute a rule"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_operator_release{instance="a",job="bulkhead",operator="0",release="1"}', values: 1x150}
      - {series: 'bulkhead_operator_release{instance="a",job="bulkhead",operator="1",release="1"}', values: 1x60}
      - {series: 'bulkhead_operator_release{instance="a",job="bulkhead",operator="1",release="2"}', values: _x61 1x90}
    alert_rule_test:
      - {alertname: BulkheadReleasesDiffer, eval_time: 21m}
      - {alertname: BulkheadReleasesDiffer, eval_time: 60m}
      - alertname: BulkheadReleasesDiffer
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "The operators run different releases"}
  - interval: 1m
    input_series:
      - {series: 'bulkhead_motions_awaiting_approval{instance="a",job="bulkhead"}', values: 0x20 1 0x38 1x90}
    alert_rule_test:
      - {alertname: BulkheadMotionAwaitsApproval, eval_time: 21m}
      - {alertname: BulkheadMotionAwaitsApproval, eval_time: 60m}
      - alertname: BulkheadMotionAwaitsApproval
        eval_time: 140m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "a", job: "bulkhead"}
            exp_annotations: {summary: "Other operators ask for your approval"}
