// Removes demand from a consumer, so that a source without faces can satisfy it.
#pragma once

#include "consumer/fetch_table.hpp"

namespace rankcast {

/// Implements Consumer::take_range().
std::optional<ContentRange> take_content_range(FetchTable& fetches, TakenGenerations selection,
                                               const RangeLimit& get_range_end);

}  // namespace rankcast
