// Turns the unassigned demand of a generation into Interests.
#pragma once

#include "consumer/endgame.hpp"
#include "consumer/forwarding_strategy.hpp"

namespace rankcast {

class InterestSender {
 public:
  InterestSender(ConsumerTables& tables, ForwardingStrategy& strategy, ConsumerDelegate& delegate)
      : tables_(&tables), strategy_(&strategy), delegate_(&delegate) {}

  /// Divides the demand among `hops`.
  void send_interests(TimePoint now, GenerationFetch& fetch, HopList hops, RequestPriority priority);

  /// Requests what earlier Interests have left, or blocks the fetch if no hop can take it.
  void assign_urgent_demand(TimePoint now, GenerationFetch& fetch);

  /// Returns false if the face takes no further request.
  bool send_duplicate(TimePoint now, const Duplicate& duplicate);

  /// Cancels the request, so that its demand is assigned to another hop. A detour must first answer a
  /// reservation.
  void move_request(TimePoint now, const Move& move);

  /// Passes `fetch.is_expedited` on to the hops at which earlier requests wait.
  void expedite_requests(TimePoint now, GenerationFetch& fetch);

  /// Ends the requests at silent hops, unless the strategy waits for those.
  void abandon_silent_hops(TimePoint now);

  /// Reassigns the demand of the requests whose Cancels have not been confirmed in time.
  void expire_cancellations(TimePoint now);

  /// Queues the blocked fetches for an update, the expedited ones first.
  void retry_blocked_fetches();

 private:
  /// Adds the level and the weight to `interest`. Returns false if the face takes no further request.
  bool send_interest(TimePoint now, GenerationFetch& fetch, NextHop& hop, Interest interest,
                     RequestKind kind = RequestKind::kDemand);
  void send_reservation(TimePoint now, GenerationFetch& fetch, NextHop& hop);
  void request_spare_slices(TimePoint now, GenerationFetch& fetch, NextHop& hop);

  /// Returns one of the Nacks if every neighbor that may be asked has rejected the generation.
  std::optional<Nack> find_common_rejection(TimePoint now, const GenerationFetch& fetch);
  [[nodiscard]] bool is_memory_full() const;
  bool must_wait_for_window(const GenerationFetch& fetch, HopSpan hops);

  /// Returns whether a router's unassigned demand is more than a repair, and has no reason of its own to go
  /// first.
  [[nodiscard]] bool is_bulk_demand(const GenerationFetch& fetch) const;
  bool needs_verified_source(TimePoint now, const GenerationFetch& fetch, const NextHop& hop);

  ConsumerTables* tables_;
  ForwardingStrategy* strategy_;
  ConsumerDelegate* delegate_;
  std::vector<GenerationKey> blocked_keys_;
};

}  // namespace rankcast
