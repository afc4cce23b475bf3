// Decides which generation of a long read starts next, and which hops supply it
// (journal/request-order.md). These functions decide; the consumer acts.
#pragma once

#include "consumer/next_hop_table.hpp"

namespace rankcast {

struct Selection {
  GenerationIndex index = 0;
  HopList hops;
};

/// Returns whether any of `hops` has stated which generations it has.
bool has_scarce_source(const ContentFetch& content, HopSpan hops);

/// Returns whether the generation has lost its requests before its first slice, and should be selected again
/// instead of being requested from any hop.
bool should_reselect(TimePoint now, const GenerationFetch& fetch, NextHopTable& hops);

/// Returns nullopt if the windows of all `hops` are full. `content.unordered_generations` must not be empty.
std::optional<Selection> select_generation(TimePoint now, ContentFetch& content, HopSpan hops,
                                           size_t max_active_generations);

}  // namespace rankcast
