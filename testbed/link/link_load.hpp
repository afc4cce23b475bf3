// The record of a QueuedLink.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.hpp"

namespace rankcast::testbed {

inline constexpr Duration kLinkLoadInterval = 500ms;

/// What a link has carried since time 0, without cross traffic and TCP flows. Bytes are IP bytes.
struct LinkLoad {
  uint64_t packets_offered = 0;
  uint64_t packets_dropped = 0;  ///< By the queue or the policer.
  uint64_t packets_marked = 0;

  // Each vector has one element per kLinkLoadInterval from `first_interval_index`.
  size_t first_interval_index = 0;
  std::vector<uint64_t> transmitted_bytes;
  std::vector<uint64_t> offered_counts;
  std::vector<uint64_t> dropped_counts;
  std::vector<uint64_t> tcp_flow_bytes;  ///< Transmitted for the link's TCP flows.
};

}  // namespace rankcast::testbed
