// What the load generator's clients request, and over which links.
#pragma once

#include "base/address.hpp"
#include "base/time.hpp"
#include "bench/router/access_link.hpp"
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
  AccessLinkClass access_links;
  double shared_rate_mbps = 0;  ///< If positive, the clients of each thread also share a link of this rate.
  bool has_external_links = false;  ///< The clients have the addresses of access_links_benchmark.
  bool requests_source_segments = true;

  /// If false, clients only check each packet's checksum, so that fewer cores can saturate a large router.
  bool verifies_generations = true;
  TimePoint connect_time;  ///< The handshakes are spread from here to `request_time`.
  TimePoint request_time;
  TimePoint measurement_time;  ///< The end of the warm-up.
};

}  // namespace rankcast
