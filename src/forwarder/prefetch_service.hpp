// The router's side of cache warming. A job belongs to a requesting face and ends with its session, or to
// the surveys that renew it.
#pragma once

#include <deque>

#include "control_plane/routing_agent.hpp"
#include "forwarder/disk_cache.hpp"
#include "forwarder/local_fetcher.hpp"
#include "forwarder/prefetch_messages.hpp"
#include "forwarder/rollout/name_contents.hpp"

namespace rankcast {

class PrefetchService final : private FaceListener {
 public:
  /// Registers itself with `faces`. `disk_cache` is nullptr if the router has none.
  PrefetchService(FaceTable& faces, RoutingAgent& routing, LocalFetcher& fetcher, ContentStore& store,
                  DiskCache* disk_cache);

  /// Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Starts the job unless it exists, and keeps it for some seconds more.
  PrefetchProgress renew_job(TimePoint now, PrefetchId prefetch_id, const PrefetchTarget& target);

  /// Returns list_name_contents(), or nothing while the catalog can still lack some of them.
  [[nodiscard]] ManifestList list_contents(const ContentReference& reference) const;

  /// Returns the most that a content may have.
  [[nodiscard]] uint64_t get_capacity_bytes() const { return capacity_generations_ * kGenerationBytes; }

  /// Ends the jobs of revoked contents.
  void cancel_jobs(const ContentSet& content_ids);

 private:
  struct Job {
    PrefetchTarget target;
    ManifestList manifests;

    // The scope of an update follows from the footer of the tree, which a first pass fetches alone.
    std::optional<GenerationKey> footer_key;
    GenerationPointer footer;

    PrefetchProgress progress;
    std::deque<std::pair<const Manifest*, GenerationIndex>> missing_generations;  ///< Not yet requested.
    size_t pass_missing_count = SIZE_MAX;  ///< At the start of the running pass.
    std::map<GenerationKey, DemandId> pending_demands;
    size_t cancellation_count = 0;
    bool has_started_read = false;
    bool has_read_logs = false;  ///< The catalog has each change that had ended before the job began.
    TimePoint retry_time;
    TimePoint report_time;  ///< For a face.
    TimePoint expiry_time;  ///< For surveys.
  };

  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;
  void cancel_demands(Job& job);

  /// A successor's aliases keep the content of a withdrawn version, so cancel_jobs() is not called for it.
  void detect_withdrawal(Job& job);
  void read_logs(TimePoint now, const std::shared_ptr<Job>& job);
  void resolve_name(Job& job) const;
  static void select_update(Job& job);

  /// Compares the job with the cache, and ends it or starts a pass over the generations that are missing.
  void start_pass(Job& job) const;
  [[nodiscard]] bool is_cached(const GenerationKey& key) const;
  [[nodiscard]] bool is_key_prefetched(const GenerationKey& key) const;

  /// Keeps the generations of all jobs in the largest tier, where they would otherwise rank below any with a
  /// hit.
  void update_protection();
  void advance_job(TimePoint now, const std::shared_ptr<Job>& job);
  void request_generation(const std::shared_ptr<Job>& job, const Manifest& manifest, GenerationIndex index);

  /// Returns the time of the next report, or kNoDeadline after the last.
  TimePoint report_progress(TimePoint now, FaceId face_id, Job& job);
  void send_progress(FaceId face_id, const PrefetchProgress& progress);

  FaceTable* faces_;
  RoutingAgent* routing_;
  LocalFetcher* fetcher_;
  ContentStore* store_;
  DiskCache* disk_cache_;
  size_t capacity_generations_;
  std::map<std::variant<FaceId, PrefetchId>, std::shared_ptr<Job>> jobs_;
  bool has_protected_keys_ = false;
  size_t pending_count_ = 0;  ///< Over all jobs, ended ones included.
};

}  // namespace rankcast
