// What the load generator's clients request, and over which links.
#pragma once

#include "base/address.hpp"
#include "base/time.hpp"
#include "content/manifest.hpp"

namespace rankcast {

enum class RequestPattern : uint8_t {
  kScattered,       ///< Each client reads cyclically from its own position.
  kPartitioned,     ///< Each client reads its own part once, so every request misses a cold cache.
  kSameGeneration,  ///< Each client requests generation 0 repeatedly.
  kSingleRequest,   ///< Each client requests generation 0 once.
};

struct LoadOptions {
  SocketAddress router_address;
  std::shared_ptr<const Manifest> manifest;
  RequestPattern pattern = RequestPattern::kScattered;
  size_t client_count = 16;
  size_t thread_count = 8;

  /// If `max_rate_mbps` is positive, each client has an emulated link with a log-uniform rate, a round trip
  /// of 20 to 60 ms, and 1 to 8% loss in both directions.
  double min_rate_mbps = 0;
  double max_rate_mbps = 0;
  bool requests_source_segments = true;

  /// If false, clients only check each packet's checksum, so that fewer cores can saturate a large router.
  bool verifies_generations = true;
  TimePoint connect_time;  ///< The handshakes are spread from here to `request_time`.
  TimePoint request_time;
};

}  // namespace rankcast
