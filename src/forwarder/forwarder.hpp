// The miss path of a router: merges the workers' demands in the PIT, fetches from disk or upstream, and
// answers by its AnswerPolicy. It runs on the thread of worker 0 and uses that worker's faces.
#pragma once

#include "consumer/consumer.hpp"
#include "forwarder/admission_queue.hpp"
#include "forwarder/pit.hpp"
#include "forwarder/prefetch_service.hpp"
#include "forwarder/reverifier.hpp"
#include "forwarder/revocation_tracker.hpp"

namespace rankcast {

class Forwarder final : private ConsumerDelegate, private RoutingDelegate, private AdmissionDelegate {
 public:
  /// `disk_cache` is nullptr if the router has none.
  Forwarder(const RouterOptions& options, const TrustStore& trust_store, FaceTable& faces,
            WorkerChannels& channels, ContentStore& store, DiskCache* disk_cache);

  /// Call it before FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

  [[nodiscard]] RoutingAgent& get_routing_agent() { return routing_; }
  [[nodiscard]] nlohmann::json get_status() const;
  void collect_metrics(MetricList& metrics) const;

 private:
  struct Counters {
    uint64_t demands = 0;
    uint64_t merged_demands = 0;
    uint64_t partial_answers = 0;
    uint64_t preemptions = 0;
    uint64_t no_route_drops = 0;
    uint64_t not_closer_drops = 0;
    uint64_t invalid_drops = 0;
    uint64_t upstream_rejection_drops = 0;
    uint64_t face_limit_drops = 0;
    uint64_t address_limit_drops = 0;
    uint64_t pit_limit_drops = 0;
  };

  void handle_worker_message(TimePoint now, Demand demand);
  void handle_worker_message(TimePoint now, const DemandCancellation& cancellation);
  void handle_worker_message(TimePoint now, const DirectoryMessage& request);
  void handle_worker_message(TimePoint now, const MismatchNotice& notice);

  /// Each check counts the drop if it returns a Nack.
  std::optional<Nack> check_demand(TimePoint now, const Demand& demand, const Manifest* manifest);
  std::optional<Nack> check_route(TimePoint now, const Route& route, Distance requester_distance);
  std::optional<Nack> check_limits(TimePoint now, const Demand& demand);
  void recheck_entry(TimePoint now, const GenerationKey& key, const Route& route);

  void merge_demand(const Demand& demand, const std::shared_ptr<const Manifest>& manifest);
  void request_upstream(const GenerationKey& key, const PitEntry& entry);
  void start_disk_read(TimePoint start_time, const GenerationKey& key, const Manifest& manifest);
  void finish_disk_read(TimePoint now, const GenerationKey& key, GenerationPointer generation);
  [[nodiscard]] bool is_on_disk(const GenerationKey& key) const;

  void send_reply(DemandReply reply);
  void answer_demand(DemandId id, std::shared_ptr<const SliceSource> source);
  void reject_demand(TimePoint now, DemandId id, const Nack& nack);
  void suspend_entry_if_unused(TimePoint now, const GenerationKey& key);
  void retire_entry_if_unused(TimePoint now, const GenerationKey& key);
  void remove_entry(const GenerationKey& key);

  /// Ends the PIT entries, upstream requests, prefetches and queued answers of revoked contents.
  void cancel_transfers(TimePoint now, ContentSet content_ids);

  Route get_route(const ContentId& content_id) override;
  void handle_generation(TimePoint now, const GenerationKey& key, GenerationPointer generation) override;
  void handle_partial_generation(TimePoint now, const GenerationKey& key,
                                 const std::shared_ptr<const PartialGeneration>& generation) override;
  void handle_quarantine(TimePoint now, FaceId face_id, TimePoint end_time) override;
  void handle_generation_rejected(TimePoint now, const GenerationKey& key, const Nack& nack) override;

  void handle_routes_changed(TimePoint now) override;
  void handle_content_revoked(TimePoint now, const ContentId& content_id) override;

  void handle_admission(TimePoint now, const GenerationKey& key) override;
  void handle_preemption(const GenerationKey& key) override;
  void handle_expiry(const GenerationKey& key) override;
  void handle_memory_pressure(bool is_stalled) override;

  AnswerPolicy answer_policy_;
  PitLimits limits_;
  FaceTable* faces_;
  WorkerChannels* channels_;
  ContentStore* store_;
  DiskCache* disk_cache_;
  Pit pit_;
  AdmissionQueue admission_;
  RoutingAgent routing_;
  Consumer consumer_;
  LocalFetcher local_fetcher_;
  Reverifier reverifier_;
  PrefetchService prefetch_service_;
  RevocationTracker revocations_;
  std::set<GenerationKey> disk_reads_;  ///< Their PIT entries stay until the read has finished.
  std::optional<TimePoint> last_route_change_time_;
  Counters counters_;
};

}  // namespace rankcast
