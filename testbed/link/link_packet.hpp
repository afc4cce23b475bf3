// A packet that links store and pass on.
#pragma once

#include "base/address.hpp"
#include "base/time.hpp"
#include "testbed/link/shared_bytes.hpp"

namespace rankcast::testbed {

/// A link generates the packets of these flows itself, and does not pass them on.
inline constexpr uint32_t kFirstTcpFlowId = uint32_t{1} << 31;
inline constexpr uint32_t kCrossTrafficFlowId = UINT32_MAX;

struct LinkPacket {
  TimePoint time;  ///< When it reaches the link that holds it or, after the last link, its destination.
  SharedBytes datagram;
  uint32_t ip_size_bytes = 0;
  uint32_t flow_id = 0;  ///< Stands for the addresses and ports.
  EcnCodepoint ecn = EcnCodepoint::kNotEct;
  uint8_t hop_count = 0;   ///< The links that it has crossed.
  Duration queue_delay{};  ///< The sum over those links.
  uint64_t tag = 0;        ///< For the back end.
};

}  // namespace rankcast::testbed
