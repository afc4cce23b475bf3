// How the publisher's commands name an origin, and what they report about it.
#pragma once

#include "base/address.hpp"
#include "content/manifest.hpp"
#include "content/store_id.hpp"

namespace rankcast {

struct OriginEndpoint {
  SocketAddress address;
  std::string label;  ///< The address as the user typed it. If empty, the numeric address is shown.
};

struct OriginStatus {
  std::string label;
  std::optional<StoreId> store_id;
  uint64_t stored_bytes = 0;
  uint64_t sent_bytes = 0;    ///< UDP payload.
  bool is_confirmed = false;  ///< The origin has made the operation durable.
  bool is_stalled = false;    ///< The origin is silent, or has deferred or rejected the request.
  std::string description;    ///< Such as "no response", "confirmed" or the origin's error message.
};

/// Returns why the first stalled origin makes no progress, or an empty string.
inline std::string describe_stalled_origin(const std::vector<OriginStatus>& origins) {
  const auto origin = std::ranges::find(origins, true, &OriginStatus::is_stalled);
  return origin == origins.end() ? "" : fmt::format("origin {}: {}", origin->label, origin->description);
}

}  // namespace rankcast
