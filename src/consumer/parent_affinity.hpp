// Lets a router fetch each generation from one parent. A parent that is asked for any share of a generation
// fetches all of it, so splitting would multiply upstream traffic and store it in every parent's cache.
#pragma once

#include "consumer/fetch_state.hpp"

namespace rankcast {

/// Returns the hop with the highest hash of `key` and its node ID, so routers with common parents agree.
/// Returns nullptr if that hop is too slow or too busy to supply the generation alone.
NextHop* select_preferred_parent(const GenerationKey& key, HopSpan hops);

/// Returns the parent that already has the generation, or else the one on which routers with the same scarce
/// parents agree. Returns nullptr if that does not apply, or if the link to that parent has a backlog.
NextHop* select_scarce_parent(const GenerationFetch& fetch, HopSpan hops);

}  // namespace rankcast
