// What one router reports about one name.
#pragma once

#include "base/identifiers.hpp"
#include "rollout/fetch_usage.hpp"
#include "rollout/speed_histogram.hpp"

namespace rankcast {

/// What keeps a router from serving faster.
enum class RouterLimit : uint8_t {
  kNone,  ///< It has Data for its consoles, which take it as fast as the network between them allows.
  kCpu,
  kEgress,
  kUplink,
  kCache,
};

std::string_view to_string(RouterLimit limit);

struct RouterStatus {
  std::optional<ContentId> content_id;  ///< Empty if the router has no trusted manifest of the name.
  uint64_t size_bytes = 0;              ///< With the data that the content reads from its bases.
  uint64_t cached_bytes = 0;
  FetchSpeeds fetches;
  FetchSpeeds primary_fetches;  ///< Those that no other router has as primary.
  FetchUsage usage;             ///< Of the primary fetches.

  // These describe all names together.
  RouterLimit limit = RouterLimit::kNone;
  uint64_t client_face_count = 0;
  uint64_t egress_bps = 0;
  uint8_t cpu_percent = 0;      ///< Of the busiest worker.
  uint8_t starved_percent = 0;  ///< Of the faces with open Interests: all of them wait for a miss.
  bool is_draining = false;
  uint64_t backlog_bytes = 0;    ///< What the router has yet to send for the running fetches.
  uint64_t backlog_seconds = 0;  ///< In which it sends that at the present rate. 0 if it sends nothing.
  uint64_t waiting_count = 0;    ///< Consoles that wait for their turn.

  Bytes prefetch_progress;  ///< Empty, or a result of encode_prefetch_progress().
  std::string version;      ///< Empty before release 0.5.0.
  bool operator==(const RouterStatus&) const = default;
};

Bytes encode_router_status(const RouterStatus& status);
std::optional<RouterStatus> parse_router_status(ByteSpan bytes);

}  // namespace rankcast
