// The multipath policy: request windows, the split of each generation, filling, and moves between faces.
// These functions decide; the consumer acts.
#pragma once

#include "consumer/request_table.hpp"

namespace rankcast {

struct Assignment {
  NextHop* hop = nullptr;
  StripeCounts counts{};
};

/// Returns the number of outstanding slices that keeps the hop busy.
size_t compute_request_window(const NextHop& hop);

/// Returns whether `hop` has a request for the generation that is waiting or cancelled.
bool has_waiting_request(const RequestTable::Requests& requests, const GenerationFetch& fetch,
                         const NextHop* hop);

/// Returns when `hops` would together have delivered `generation_count` more generations.
Duration estimate_delivery_time(HopSpan hops, size_t generation_count);

/// Removes the hops whose next piece would arrive after the others have delivered all `unstarted_slices`.
void remove_late_hops(HopList& hops, size_t unstarted_slices);

/// Returns the hops that share the next new generation, or none if all windows are full.
HopList select_hops_for_new_generation(HopList hops, size_t max_active_generations);

/// Returns whether a new generation of the content may start on the result of
/// select_hops_for_new_generation().
bool can_take_generation(const ContentFetch& content, HopSpan hops);

/// Returns whether the links to the hops can carry more without delaying required slices.
bool has_spare_capacity(HopSpan hops);

/// Returns whether the hops and their own upstreams have the spare capacity to supply full rank.
bool can_fill_generations(HopSpan hops);

/// Returns the hop whose window is least full after one more request.
NextHop* select_least_loaded_hop(HopSpan hops);

/// Splits a new generation in proportion to the hops' rates, corrected for their backlogs.
std::vector<Assignment> split_by_rate(HopSpan hops, const StripeCounts& counts);

/// Splits urgent demand so that its last slice arrives as early as possible.
std::vector<Assignment> split_by_finish_time(const GenerationFetch& fetch, HopSpan hops,
                                             const StripeCounts& counts);

/// Returns the hops that may serve a generation now.
using HopLister = std::function<HopList(const GenerationFetch&)>;

struct Move {
  uint64_t tag = 0;
  NextHop* target = nullptr;
};

/// Returns the requests that another hop would finish clearly earlier. That hop must have an unused window,
/// unless the request is overdue or the rate of its link has collapsed.
std::vector<Move> select_requests_to_move(TimePoint now, const RequestTable::Requests& requests,
                                          const HopLister& list_hops);

}  // namespace rankcast
