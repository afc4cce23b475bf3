# Example Prometheus rules. They expect the scrape job to be named "rankcast".
groups:
  - name: rankcast
    rules:
      - record: instance:rankcast_rank_waste:ratio_rate5m
        expr: rate(rankcast_slices_non_innovative_total[5m]) / rate(rankcast_slices_received_total[5m])
      - record: instance:rankcast_merged_interests:ratio_rate5m
        expr: rate(rankcast_pit_merged_interests_total[5m]) / rate(rankcast_pit_interests_total[5m])
      - record: instance:rankcast_retried_interests:ratio_rate5m
        expr: rate(rankcast_interests_retried_total[5m]) / rate(rankcast_interests_sent_total[5m])

      - alert: RankcastDown
        expr: up{job="rankcast"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The daemon does not answer scrapes."}
      - alert: RankcastCannotServe
        expr: rankcast_service_error{reason!="draining"} == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The node cannot serve ({{ $labels.reason }}); /healthz has the details."}
      - alert: RankcastNoRoute
        expr: rankcast_routing_reachable_origins == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The node has no route to any origin but itself."}
      - alert: RankcastPeerUnreachable
        expr: rankcast_routing_neighbors < max_over_time(rankcast_routing_neighbors[1h])
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node has lost a neighbor within the last hour."}
      - alert: RankcastQuarantine
        expr: increase(rankcast_quarantines_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "A neighbor sent corrupt slices; rankcast status shows which one."}
      - alert: RankcastRankWaste
        expr: >-
          instance:rankcast_rank_waste:ratio_rate5m > 0.01
          and rate(rankcast_slices_received_total[5m]) > 100
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "More than 1% of the received slices add no rank."}
      - alert: RankcastRetries
        expr: >-
          instance:rankcast_retried_interests:ratio_rate5m > 0.2
          and rate(rankcast_interests_sent_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "More than 20% of the upstream Interests are retries."}
      - alert: RankcastPitStalled
        expr: rankcast_pit_entries > 0 and rate(rankcast_slices_received_total[2m]) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Interests wait in the PIT, and no upstream delivers."}
      - alert: RankcastSocketOverflow
        expr: rate(rankcast_drops_total{reason=~"(receive|send)_buffer_full"}[5m]) > 10
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A socket buffer or an interface queue overflows; raise socket-buffer or threads, or check tc -s qdisc."}
      - alert: RankcastWorkerSaturated
        expr: rate(rankcast_worker_cpu_seconds_total[5m]) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A worker thread uses more than 90% of a core."}
      - alert: RankcastStoreDamaged
        expr: rankcast_store_damaged_contents + rankcast_store_unreadable_records > 0
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "The store has damage that has not been repaired."}
      - alert: RankcastReplicationBacklog
        expr: rankcast_origin_replication_backlog > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The origin lacks published content; check its disk space."}
      - alert: RankcastReleaseKeyMissing
        expr: rankcast_origin_missing_release_keys > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The origin lacks the key of an embargoed name, and reaches no origin that has it."}
      - alert: RankcastCannotVote
        expr: rankcast_origin_voting == 0 or rankcast_routing_reachable_origins + 1 < rankcast_origin_majority
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The origin has not caught up or reaches no majority, so it cannot change a name."}
      - alert: RankcastReloadFailed
        expr: rankcast_config_last_reload_successful == 0
        labels: {severity: warning}
        annotations: {summary: "The configuration is invalid, so a restart would fail."}
