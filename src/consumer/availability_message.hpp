// The messages of the channel kReadPosition. They flow in one direction only: a router states which
// generations it has, and learns nothing of what a console has.
#pragma once

#include "base/identifiers.hpp"
#include "base/time.hpp"
#include "content/generation_set.hpp"

namespace rankcast {

struct AvailabilityMessage {
  enum class Kind : uint8_t {
    kPosition,        ///< The start of a long read, or the start that a router proposes instead.
    kQuery,           ///< Asks for one of the following.
    kAnyOrder,        ///< The order of the requests does not matter to the router.
    kAvailability,    ///< Generations outside the two sets cost the router scarce upstream traffic.
    kRouterQuery,     ///< A kQuery of a router. It selects a parent, so any saturated one states what it has.
    kSelectingQuery,  ///< The same for a console that has a scarce router, and thus takes no coded shares.
  };

  GenerationKey key;  ///< In a kAvailability, the index follows the latest miss.
  Kind kind = Kind::kPosition;
  GenerationSet cached;
  GenerationSet pending;        ///< Other consoles have requested them.
  GenerationSet upstream;       ///< The best misses: a scarce parent has them, or is fetching them.
  Duration upstream_latency{};  ///< Of a miss, without the router's own queue. Whole milliseconds.
  uint32_t upstream_rate_pps = 0;
  bool is_cache_scarce = false;  ///< Otherwise only the uplink is.
  bool operator==(const AvailabilityMessage&) const = default;
};

/// Bounds the size of a message, and the work of a console for each generation.
inline constexpr size_t kMaxAvailableRangeCount = 128;

/// Also bounds the misses that a router can make a console keep outstanding.
inline constexpr Duration kMaxUpstreamLatency = 2s;

Bytes encode_availability_message(const AvailabilityMessage& message);
std::optional<AvailabilityMessage> parse_availability_message(ByteSpan bytes);

}  // namespace rankcast
