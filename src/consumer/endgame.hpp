// Redundant requests for the last slices of a range, where waiting costs a round trip with idle links.
#pragma once

#include "consumer/path_scheduler.hpp"

namespace rankcast {

/// A second request for the remaining slices of an outstanding request.
struct Duplicate {
  GenerationFetch* fetch = nullptr;
  NextHop* hop = nullptr;
  StripeCounts counts{};
  double expected_waste_slices = 0;
};

/// Returns the duplicate that shortens the fetch most, if the content's budget of wasted slices permits it.
std::optional<Duplicate> select_duplicate(TimePoint now, const RequestTable::Requests& requests,
                                          const HopLister& list_hops);

}  // namespace rankcast
