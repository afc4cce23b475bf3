// Decides which pending generation starts next. Contents share the request windows by weighted fair queueing,
// and small objects go first (journal/upstream-scheduling.md).
#pragma once

#include "consumer/availability_tracker.hpp"
#include "consumer/interest_sender.hpp"

namespace rankcast {

class GenerationStarter {
 public:
  GenerationStarter(ConsumerTables& tables, ForwardingStrategy& strategy, InterestSender& sender,
                    AvailabilityTracker& tracker)
      : tables_(&tables), strategy_(&strategy), sender_(&sender), tracker_(&tracker) {}

  /// Makes the next start_generations() check whether the pending generation needs to wait for its turn.
  void add_request(const GenerationKey& key) {
    if (strategy_->has_competing_requesters()) requested_keys_.push_back(key);
  }

  /// Calls add_request() for the pending generations that a neighbor with an idle link has cached.
  void add_cached_requests();

  /// Starts generations until the request windows or the decoders are used up.
  void start_generations(TimePoint now);

 private:
  /// Small objects may go ahead of other contents by this much, and after that by half of all slices.
  static constexpr size_t kMaxPrioritySlices = 32 * kGenerationSize * kStripeCount;

  void start_out_of_turn(TimePoint now, GenerationFetch& fetch);

  /// Returns the number of slices that it has requested, or 0 if the content's next generation must wait.
  size_t start_next_generation(TimePoint now, ContentFetch& content);
  size_t start_generation(TimePoint now, GenerationFetch& fetch, HopList hops, RequestPriority priority);

  ConsumerTables* tables_;
  ForwardingStrategy* strategy_;
  InterestSender* sender_;
  AvailabilityTracker* tracker_;
  std::vector<GenerationKey> requested_keys_;
  double virtual_time_ = 0;
  size_t priority_slices_ = kMaxPrioritySlices;
};

}  // namespace rankcast
