// The configuration and the observable state of one path of a fetch.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"

namespace rankcast {

class MirrorSource;

/// Numbers the paths of a fetch from 0, in the order of their addition. A removed path keeps its index.
using PathIndex = size_t;

/// One local link.
struct PathOptions {
  /// The path starts with the first router, and uses the others if they raise its goodput.
  std::vector<NetworkPath> routers;

  std::string label;       ///< For messages and statistics. The default is the address of the first router.
  bool is_backup = false;  ///< A backup path is used only while no other path makes progress.

  /// The path is closed before its IP bytes, in both directions, exceed this value.
  std::optional<uint64_t> budget_bytes;
  bool is_pinned = false;                ///< The path ignores referrals to other routers.
  std::shared_ptr<MirrorSource> mirror;  ///< If set, the path has no routers.

  /// May be empty. Returns why a proxy does not carry the path's TCP connections, or an empty string.
  std::function<std::string()> describe_proxy_error;
};

enum class PathState : uint8_t {
  kConnecting,
  kActive,
  kSilent,   ///< The router has stopped responding.
  kStandby,  ///< A backup path that is not needed, or any path of a paused fetch.
  kBudgetExhausted,
  kRemoved,
};

struct PathStatistics {
  std::string label;
  PathState state = PathState::kConnecting;
  SocketAddress router;  ///< The router in use.
  bool uses_tcp = false;
  uint64_t bytes_received = 0;  ///< UDP or TLS payload.
  uint64_t bytes_sent = 0;
  bool is_stalled = false;     ///< The fetch needs the path, but receives no innovative slices from it.
  Duration max_rtt{};          ///< Of its open faces.
  uint64_t charged_bytes = 0;  ///< What counts against PathOptions::budget_bytes.
};

}  // namespace rankcast
