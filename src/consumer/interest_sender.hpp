// Turns the unassigned demand of a generation into Interests.
#pragma once

#include "consumer/endgame.hpp"
#include "consumer/hop_selector.hpp"

namespace rankcast {

class InterestSender {
 public:
  enum class Priority : uint8_t { kNormal, kUrgent };

  InterestSender(ConsumerTables& tables, HopSelector& selector, ConsumerDelegate& delegate)
      : tables_(&tables), selector_(&selector), delegate_(&delegate) {}

  /// Divides the demand among `hops`.
  void send_interests(TimePoint now, GenerationFetch& fetch, std::span<NextHop* const> hops,
                      Priority priority);

  /// Requests what earlier Interests have left, or blocks the fetch if no hop can take it.
  void assign_urgent_demand(TimePoint now, GenerationFetch& fetch);

  /// Returns false if the face takes no further request.
  bool send_duplicate(TimePoint now, const Duplicate& duplicate);

  /// Cancels the request, so that its demand is assigned to another hop. A detour must first answer a
  /// reservation.
  void move_request(TimePoint now, const Move& move);

  /// Passes `fetch.is_stalled` on to the hops at which earlier requests wait.
  void report_stall(TimePoint now, GenerationFetch& fetch);

  /// Ends the requests at silent hops, unless no other hop can take them.
  void abandon_silent_hops(TimePoint now);

  /// Queues the blocked fetches for an update.
  void retry_blocked_fetches();

 private:
  /// Adds the level and the weight to `interest`. Returns false if the face takes no further request.
  bool send_interest(TimePoint now, GenerationFetch& fetch, NextHop& hop, Interest interest,
                     RequestKind kind = RequestKind::kDemand);
  void send_reservation(TimePoint now, GenerationFetch& fetch, NextHop& hop);
  bool must_wait_for_window(const GenerationFetch& fetch, std::span<NextHop* const> hops);
  bool needs_verified_source(TimePoint now, const GenerationFetch& fetch, const NextHop& hop);

  ConsumerTables* tables_;
  HopSelector* selector_;
  ConsumerDelegate* delegate_;
  std::vector<GenerationKey> blocked_keys_;
};

}  // namespace rankcast
