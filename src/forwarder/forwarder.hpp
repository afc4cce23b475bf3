// Connects the modules that a router has only once: routing, the miss pipeline, prefetch, re-verification and
// revocation. It runs on the thread of worker 0 and uses that worker's faces.
#pragma once

#include "forwarder/miss_pipeline.hpp"
#include "forwarder/prefetch_service.hpp"
#include "forwarder/record_file.hpp"
#include "forwarder/record_head_file.hpp"
#include "forwarder/reverifier.hpp"
#include "forwarder/revocation_tracker.hpp"
#include "forwarder/revoked_node_files.hpp"
#include "forwarder/rollout/rollout_monitor.hpp"

namespace rankcast {

class Forwarder final : private RoutingDelegate {
 public:
  /// `disk_cache` is nullptr if the router has none.
  Forwarder(const RouterOptions& options, const TrustStore& trust_store, FaceTable& faces,
            WorkerChannels& channels, ContentStore& store, DiskCache* disk_cache,
            const LoadMeter& load_meter);

  /// Call it before FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

  [[nodiscard]] RoutingAgent& get_routing_agent() { return routing_; }
  [[nodiscard]] RolloutMonitor& get_rollout_monitor() { return rollout_; }
  [[nodiscard]] nlohmann::json get_status() const;
  void collect_metrics(MetricList& metrics) const;

 private:
  void handle_worker_message(TimePoint now, Demand demand);
  void handle_worker_message(TimePoint now, const DemandCancellation& cancellation);
  void handle_worker_message(TimePoint now, const DirectoryMessage& request);
  void handle_worker_message(TimePoint now, const MismatchNotice& notice);
  void handle_worker_message(TimePoint now, const ReadPositionMessage& request);
  void handle_worker_message(TimePoint now, const FetchReportMessage& message) {
    rollout_.add_report(now, message);
  }
  void handle_worker_message(TimePoint now, const StarvationSample& sample) {
    rollout_.add_sample(now, sample);
  }

  /// Ends the PIT entries, upstream requests, prefetches and queued answers of revoked contents.
  void cancel_transfers(TimePoint now, ContentSet content_ids);

  void handle_routes_changed(TimePoint now) override;
  void handle_node_revoked(const NodeRevocation& revocation) override;
  void handle_content_revoked(TimePoint now, const ContentId& content_id) override;

  FaceTable* faces_;
  WorkerChannels* channels_;
  ContentStore* store_;
  DiskCache* disk_cache_;
  RoutingAgent routing_;
  LocalFetcher local_fetcher_;
  MissPipeline misses_;
  Reverifier reverifier_;
  PrefetchService prefetch_service_;
  RolloutMonitor rollout_;
  RevocationTracker revocations_;
  std::optional<RecordFile> record_file_;
  std::optional<RecordHeadFile> head_file_;
  std::optional<RevokedNodeWriter> revoked_node_writer_;
  bool has_started_ = false;
};

}  // namespace rankcast
