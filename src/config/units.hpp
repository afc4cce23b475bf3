// Sizes, rates and durations as users type and read them. Errors are ErrorCode::kInvalidArgument.
#pragma once

#include <string_view>

#include "base/result.hpp"
#include "base/time.hpp"

namespace rankcast {

/// Converts only ASCII letters.
/// Parses a byte count such as "4096", "1.5GB", "8GiB" or "8 gib". "8G" is ambiguous and is refused.
Result<uint64_t> parse_size(std::string_view text);

/// Parses a rate such as "20Mbit/s", "20 mbit", "20Mbps" or "2.5MB/s". Returns bits per second.
Result<double> parse_rate(std::string_view text);

/// Returns a decimal size such as "512 B" or "4.1 GB".
std::string format_size(uint64_t size_bytes);

/// Returns a rate such as "93.4 Mbit/s".
std::string format_rate(double bits_per_second);

/// Returns a duration such as "0.4 s", "2 min 05 s" or "1 h 12 min".
std::string format_duration(Duration duration);

}  // namespace rankcast
