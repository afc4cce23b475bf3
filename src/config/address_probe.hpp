// Finds the address of a DNS name on which a daemon responds. The functions block.
#pragma once

#include <optional>
#include <vector>

#include "base/address.hpp"
#include "base/result.hpp"
#include "base/time.hpp"

namespace rankcast {

struct ProbeOptions {
  IpAddress local_ip;
  Duration attempt_delay = 250ms;  ///< For this long, only the first address is probed.
};

/// Sends Hellos, which create no state in a daemon. Returns the first address that replies, or nullopt if
/// none has replied 1 s after `attempt_delay`.
std::optional<SocketAddress> find_responding_address(const std::vector<SocketAddress>& addresses,
                                                     const ProbeOptions& options);

/// Resolves the HOST:PORT on which a daemon listens. Of several addresses, it prefers one that responds.
Result<SocketAddress> resolve_daemon_address(std::string_view text);

}  // namespace rankcast
