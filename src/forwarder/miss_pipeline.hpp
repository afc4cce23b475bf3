// Takes each PIT entry through its stages: merges demands, fetches from disk or upstream, and answers.
#pragma once

#include "content/layout.hpp"
#include "forwarder/availability_service.hpp"
#include "forwarder/demand_filter.hpp"
#include "forwarder/local_fetcher.hpp"
#include "forwarder/stall_detector.hpp"
#include "forwarder/stripe_limiter.hpp"
#include "tables/admission_queue.hpp"

namespace rankcast {

class MissPipeline final : private ConsumerDelegate, private AdmissionDelegate {
 public:
  /// `disk_cache` is nullptr if the router has none.
  MissPipeline(const RouterOptions& options, FaceTable& faces, RoutingAgent& routing,
               WorkerChannels& channels, LocalFetcher& local_fetcher, ContentStore& store,
               DiskCache* disk_cache);

  void add_demand(TimePoint now, const Demand& demand);
  void cancel_demand(TimePoint now, const DemandCancellation& cancellation);

  /// Drops a cached partial result, or completes a recent one, which identifies the sender of any wrong
  /// slice.
  void verify_partial_result(const GenerationKey& key);

  /// Rejects the demands that the new routes or manifests no longer permit.
  void handle_routes_changed(TimePoint now);

  /// Ends the entries and upstream requests of a content that has lost its manifest.
  void cancel_content(TimePoint now, const ContentId& content_id);

  AvailabilityService& get_availability_service() { return availability_; }

  /// Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Returns an object with the keys "pit" and "upstream".
  [[nodiscard]] nlohmann::json get_status() const;
  void collect_metrics(MetricList& metrics) const;

 private:
  struct Counters {
    uint64_t demands = 0;
    uint64_t merged_demands = 0;
    uint64_t detour_demands = 0;
    uint64_t partial_answers = 0;
    uint64_t preemptions = 0;
    uint64_t stalled_entries = 0;
  };

  /// Returns nullopt if the content has no manifest.
  std::optional<Route> find_route(const ContentId& content_id);
  std::optional<Nack> check_demand(TimePoint now, const Demand& demand, const Manifest* manifest);
  void recheck_entry(TimePoint now, const GenerationKey& key, const std::optional<Route>& route);
  void merge_demand(TimePoint now, const Demand& demand, const std::shared_ptr<const Manifest>& manifest);
  void prioritize_entry(const GenerationKey& key, TimePoint stall_time);
  void demote_entry_if_unneeded(TimePoint now, const GenerationKey& key);
  void request_upstream(const GenerationKey& key, const PitEntry& entry);
  void start_disk_read(TimePoint start_time, const GenerationKey& key, PitEntry& entry);
  void finish_disk_read(TimePoint now, const GenerationKey& key, GenerationPointer generation);
  void cache_hash_pages(const ContentLayout& layout, GenerationKey key);

  void send_reply(DemandReply reply);
  void answer_demand(const PitEntry& entry, const Demand& demand, std::shared_ptr<const SliceSource> source);
  void reject_demand(TimePoint now, const Demand& demand, const Nack& nack);
  void suspend_entry_if_unused(TimePoint now, const GenerationKey& key);
  void retire_entry_if_unused(TimePoint expiry_time, const GenerationKey& key);

  /// Moves the entry's partial result to the content store.
  void remove_entry(const GenerationKey& key);

  Route get_route(const ContentId& content_id) override { return find_route(content_id).value_or(Route{}); }
  void handle_decoder_created(const GenerationKey& key) override;
  void handle_generation(TimePoint now, const GenerationKey& key, GenerationPointer generation) override;
  void handle_partial_generation(TimePoint now, const GenerationKey& key,
                                 const std::shared_ptr<const PartialGeneration>& generation) override;
  void handle_quarantine(TimePoint now, FaceId face_id, TimePoint end_time) override;
  void handle_generation_rejected(TimePoint now, const GenerationKey& key, const Nack& nack) override;

  void handle_admission(TimePoint now, const GenerationKey& key) override;
  void handle_preemption(const GenerationKey& key) override;
  void handle_expiry(const GenerationKey& key) override { remove_entry(key); }
  void handle_memory_pressure(bool is_blocked) override;

  RoutingAgent* routing_;
  WorkerChannels* channels_;
  LocalFetcher* local_fetcher_;
  ContentStore* store_;
  DiskCache* disk_cache_;
  Pit pit_;
  AdmissionQueue admission_;
  RouterContext context_;
  Consumer consumer_;
  DemandFilter filter_;
  AvailabilityService availability_{pit_, context_, consumer_};
  StallDetector stall_detector_{pit_};
  StripeLimiter stripe_limiter_{pit_, admission_, store_->get_budget()};
  Counters counters_;
};

}  // namespace rankcast
