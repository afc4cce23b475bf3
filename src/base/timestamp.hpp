// The text form of wall-clock times, which are microseconds since the Unix epoch.
#pragma once

#include "base/result.hpp"

namespace rankcast {

/// Returns an RFC 3339 time in UTC, in whole seconds.
std::string format_timestamp(uint64_t timestamp);

/// Accepts an RFC 3339 time from 1970 on, with its offset from UTC. The error is kInvalidArgument.
Result<uint64_t> parse_timestamp(std::string_view text);

}  // namespace rankcast
