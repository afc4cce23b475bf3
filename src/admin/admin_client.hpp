// Reads the admin endpoint of a daemon.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/address.hpp"
#include "base/result.hpp"
#include "base/time.hpp"

namespace rankcast {

/// Blocks for at most `timeout`, and returns the JSON object at /status. The process must ignore SIGPIPE.
Result<nlohmann::json> request_status(const SocketAddress& address, Duration timeout);

}  // namespace rankcast
