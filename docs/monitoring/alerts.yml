# Alert rules for one operator's nodes. "Alerts" in runbook.md says what to do about each.
groups:
  - name: bulkhead
    rules:
      - alert: BulkheadNodeDown
        expr: up{job="bulkhead"} == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A node does not answer"}
      - alert: BulkheadNotReady
        expr: bulkhead_ready == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "A node does not take its full part"}
      - alert: BulkheadAwaitsAdministrator
        expr: bulkhead_awaits_administrator
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A process waits for your word"}
      - alert: BulkheadRoundsStopped
        expr: bulkhead_shards_without_quorum > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Too few operators serve a shard"}
      - alert: BulkheadNoOperatorToSpare
        expr: sum without (operator) (bulkhead_peer_voting) <= count without (operator) (bulkhead_peer_voting) * 2 / 3
        for: 1m
        labels: {severity: page}
        annotations: {summary: "One more failure stops the rounds"}
      - alert: BulkheadLogStuck
        expr: bulkhead_log_pending_entries > 0 and changes(bulkhead_log_tip[2m]) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Entries wait, and the log does not move"}
      - alert: BulkheadRoundNotClearing
        expr: bulkhead_agreed_rounds > bulkhead_published_rounds and changes(bulkhead_published_rounds[2m]) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A round is agreed, and has no results"}
      - alert: BulkheadShardStalled
        expr: bulkhead_shards_stalled > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A worker cannot compute a window"}
      - alert: BulkheadWorkerNotServing
        expr: bulkhead_worker_serving < bulkhead_worker_shards
        for: 2m
        labels: {severity: page}
        annotations: {summary: "A worker gives no receipts for some shards"}
      - alert: BulkheadOperatorNamed
        expr: bulkhead_named_operators > 0
        labels: {severity: page}
        annotations: {summary: "The log holds evidence against an operator"}
      - alert: BulkheadSlowReceipts
        expr: histogram_quantile(0.99, rate(bulkhead_receipt_wait_seconds_bucket[30m])) > 2.5
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Bidders wait long for this worker's receipts"}
      - alert: BulkheadSlowResults
        expr: histogram_quantile(0.9, rate(bulkhead_result_wait_seconds_bucket[1h])) > 10
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Results come long after the close"}
      - alert: BulkheadDiskNearlyFull
        expr: bulkhead_disk_free_bytes < 0.1 * bulkhead_disk_size_bytes
        for: 5m
        labels: {severity: page}
        annotations: {summary: "A node's disk is nine tenths full"}
      - alert: BulkheadDiskFilling
        expr: predict_linear(bulkhead_disk_free_bytes[1d], 7 * 86400) < 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "A node's disk will be full within a week"}
      - alert: BulkheadColdStoreFailing
        expr: increase(bulkhead_cold_store_failures_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The cold store cannot be used"}
      - alert: BulkheadColdStoreLostData
        expr: increase(bulkhead_cold_store_losses_total[1d]) > 0 or (bulkhead_cold_store_losses_total > 0 unless bulkhead_cold_store_losses_total offset 1d)
        labels: {severity: ticket}
        annotations: {summary: "The cold store has lost something"}
      - alert: BulkheadPoorLink
        expr: bulkhead_link_share_of_period > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A link has little room to spare"}
      - alert: BulkheadLinkOnTcp
        expr: bulkhead_link_round_trip_seconds{kind="bulkhead-joint/1",transport!="QUIC"}
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A link between workers stays on TCP"}
      - alert: BulkheadMotionAwaitsApproval
        expr: bulkhead_motions_awaiting_approval > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Other operators ask for your approval"}
      - alert: BulkheadCeremonyStuck
        expr: bulkhead_ceremony_running == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Somebody is holding up new seeds"}
      - alert: BulkheadReleaseLacksCircuits
        expr: bulkhead_workers_without_circuits > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A worker's release cannot compute a rule"}
      - alert: BulkheadReleasesDiffer
        expr: count without (release, circuits) (count without (operator) (bulkhead_operator_release)) > 1
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The operators run different releases"}
