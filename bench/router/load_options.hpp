// What the load generator's consoles request, and over which links.
#pragma once

#include "base/address.hpp"
#include "base/time.hpp"
#include "bench/router/access_link.hpp"
#include "bench/router/shared_port.hpp"
#include "entitlement/credentials.hpp"
#include "identity/identity.hpp"

namespace rankcast {

enum class RequestPattern : uint8_t {
  kScattered,       ///< Each console reads cyclically from its own position.
  kPartitioned,     ///< Each console reads its own part once, so every request misses a cold cache.
  kSameGeneration,  ///< Each console requests the first generation repeatedly.
  kSingleRequest,   ///< Each console requests the first generation once.
  kIdle,            ///< Each console only connects, and resolves a name if `resolves_names` is set.
};

struct LoadOptions {
  SocketAddress router_address;
  IdentityPointer router_identity;                        ///< If set, the consoles connect as child routers.
  std::vector<std::shared_ptr<Credentials>> credentials;  ///< Empty, or one for each UDP console.
  RequestPattern pattern = RequestPattern::kScattered;
  size_t client_count = 16;
  double tcp_fraction = 0;  ///< The last consoles use TCP.
  size_t thread_count = 8;  ///< For UDP consoles.
  size_t first_subnet = 1;  ///< Console C of thread T has the address 127.(first_subnet + T).0.0 + C + 1.
  AccessLinkClass access_links;
  double shared_rate_mbps = 0;  ///< If positive, each `group_size` UDP consoles share a link of this rate.
  size_t group_size = 100;
  double port_rate_mbps = 0;  ///< If positive, the rate of the router's port.
  std::shared_ptr<SharedPort> port;
  uint64_t fetch_bytes = 0;  ///< If positive, a console declares a demand of this size, and another after it.
  bool has_external_links = false;  ///< The consoles have the addresses of access_links_benchmark.
  bool requests_source_segments = true;
  bool resolves_names = false;  ///< A console resolves each name before its first Interest.
  size_t max_request_count = 128;
  Duration connect_duration{};  ///< The handshakes are spread over this time from `start_time`.
  TimePoint start_time;
  TimePoint measurement_time;  ///< The end of the warm-up.

  [[nodiscard]] bool emulates_links() const { return access_links.is_emulated() && !has_external_links; }

  [[nodiscard]] size_t get_udp_client_count() const {
    return client_count - std::llround(tcp_fraction * static_cast<double>(client_count));
  }

  [[nodiscard]] double get_port_share_bps() const {
    return port_rate_mbps > 0 ? port_rate_mbps * 1e6 / static_cast<double>(client_count) : INFINITY;
  }

  [[nodiscard]] IpAddress get_client_address(size_t thread_index, size_t index_in_thread) const {
    const size_t network = has_external_links ? 10 : 127;
    return IpAddress::from_ipv4(static_cast<uint32_t>(
        (network << 24) | ((first_subnet + thread_index) << 16) | (index_in_thread + 1)));
  }
};

}  // namespace rankcast
