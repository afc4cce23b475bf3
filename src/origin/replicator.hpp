// Copies the publications of other origins, and repairs damaged content from them, until each job succeeds.
#pragma once

#include "origin/membership.hpp"
#include "origin/origin_options.hpp"
#include "origin/transfer_manager.hpp"

namespace rankcast {

class Replicator {
 public:
  Replicator(const OriginOptions& options, RoutingAgent& routing, const Membership& membership,
             Inventory& inventory, TransferManager& transfers)
      : options_(&options),
        routing_(&routing),
        membership_(&membership),
        inventory_(&inventory),
        transfers_(&transfers) {}

  /// Takes the manifest of a record that the inventory has.
  void handle_publication(const std::shared_ptr<const Manifest>& manifest);

  /// Takes a failed read of stored content.
  void handle_damage(const GenerationKey& key, const Error& error);
  void handle_routes_changed() { next_start_time_ = TimePoint(); }

  /// Call it between TransferManager::collect_results() and TransferManager::poll().
  TimePoint poll(TimePoint now);

  /// Omits the jobs for content of an untrusted key that no origin supplies, because waiting cannot help.
  [[nodiscard]] size_t get_backlog() const;
  void collect_metrics(MetricList& metrics) const;

 private:
  struct Job {
    std::shared_ptr<const Manifest> manifest;
    bool is_repair = false;
    Duration retry_delay{};
    TimePoint retry_time;
    TimePoint local_retry_time;  ///< Until then, a stalled repair starts only if it has a source.
    bool is_refused = false;     ///< Every other origin has refused its content.
  };

  struct RunningJob {
    Job job;
    std::shared_ptr<TransferHandle> handle;
    std::weak_ptr<const Inventory::Entry> entry;
    uint64_t step_count = 0;
    TimePoint progress_time;
  };

  void add_job(const Job& job);

  [[nodiscard]] bool is_job_needed(const Job& job) const;
  [[nodiscard]] bool is_trusted(const Job& job) const;

  /// Returns whether this origin, but no majority, rejects the key of the content that `job` copies.
  [[nodiscard]] bool is_disputed(const Job& job) const;
  [[nodiscard]] bool can_start_job(TimePoint now, const Job& job) const;
  void start_jobs(TimePoint now);
  void warn_of_missing_neighbor(const Job& job);

  /// Returns true if the job has ended.
  bool poll_job(TimePoint now, RunningJob& running);
  void finish_job(const Job& job);
  void retry_job(TimePoint now, Job job, const std::string& reason);

  const OriginOptions* options_;
  RoutingAgent* routing_;
  const Membership* membership_;
  Inventory* inventory_;
  TransferManager* transfers_;

  /// At most one per publication of the catalog, and one per damaged content, whose key has no name.
  std::map<ContentReference, Job> waiting_jobs_;
  std::map<ContentReference, RunningJob> running_jobs_;
  TimePoint next_start_time_;
  bool has_warned_of_neighbor_ = false;
  uint64_t replication_count_ = 0;
  uint64_t repair_count_ = 0;
  uint64_t failure_count_ = 0;
};

}  // namespace rankcast
