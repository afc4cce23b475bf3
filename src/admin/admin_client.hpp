// Reads the admin endpoint of a daemon.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/address.hpp"
#include "base/result.hpp"
#include "base/time.hpp"

namespace rankcast {

/// Blocks for at most `timeout`, and returns the response body for `path`. The process must ignore SIGPIPE.
Result<std::string> request_text(const SocketAddress& address, const std::string& path, Duration timeout);

/// Returns the JSON object at /status, as request_text() does.
Result<nlohmann::json> request_status(const SocketAddress& address, Duration timeout);

}  // namespace rankcast
