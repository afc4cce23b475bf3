// The router's side of cache warming. Each requesting face has one job, which ends with its session.
#pragma once

#include <deque>

#include "forwarder/disk_cache.hpp"
#include "forwarder/local_fetcher.hpp"
#include "forwarder/prefetch_messages.hpp"
#include "routing/routing_agent.hpp"

namespace rankcast {

class PrefetchService final : private FaceListener {
 public:
  /// Registers itself with `faces`. `disk_cache` is nullptr if the router has none.
  PrefetchService(FaceTable& faces, const RoutingAgent& routing, LocalFetcher& fetcher,
                  const MemoryBudget& budget, DiskCache* disk_cache);

  /// Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Ends the jobs of revoked contents.
  void cancel_jobs(const ContentSet& content_ids);

 private:
  struct Job {
    ContentReference reference;
    std::vector<std::shared_ptr<const Manifest>> manifests;  ///< The name's aliases, then its own.
    PrefetchProgress progress;
    size_t next_manifest_index = 0;
    GenerationIndex next_index = 0;
    std::map<GenerationKey, DemandId> pending_demands;
    std::deque<std::pair<const Manifest*, GenerationIndex>> rejected_generations;
    TimePoint retry_time;
    TimePoint report_time;
  };

  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;
  void cancel_demands(Job& job);
  void resolve_name(Job& job) const;
  void advance_job(TimePoint now, const std::shared_ptr<Job>& job);
  void request_generation(const std::shared_ptr<Job>& job, const Manifest& manifest, GenerationIndex index);
  void send_progress(FaceId face_id, const PrefetchProgress& progress);

  FaceTable* faces_;
  const RoutingAgent* routing_;
  LocalFetcher* fetcher_;
  DiskCache* disk_cache_;
  size_t capacity_generations_;
  std::map<FaceId, std::shared_ptr<Job>> jobs_;
  size_t pending_count_ = 0;  ///< Over all jobs, ended ones included.
};

}  // namespace rankcast
