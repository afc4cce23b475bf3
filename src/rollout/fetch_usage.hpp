// The bytes and the failures of fetches, as their consoles report them.
#pragma once

#include <array>
#include <optional>

#include "base/result.hpp"

namespace rankcast {

/// The values are those on the wire.
enum class FailureCause : uint8_t {
  kOther,
  kUnavailable,
  kNotFound,
  kUntrusted,
  kNotEntitled,
  kIo,
};

/// By FailureCause, for metric labels and JSON keys.
inline constexpr std::array kFailureCauseNames{"other",     "unavailable",  "not_found",
                                               "untrusted", "not_entitled", "io"};

FailureCause classify_failure(ErrorCode code);

struct DownloadedBytes {
  uint64_t from_routers = 0;  ///< The payload of innovative slices.
  uint64_t from_mirrors = 0;  ///< Verified generations.

  [[nodiscard]] uint64_t get_total() const { return from_routers + from_mirrors; }
  bool operator==(const DownloadedBytes&) const = default;
};

struct FetchUsage {
  DownloadedBytes bytes;
  std::array<uint64_t, kFailureCauseNames.size()> failure_counts{};  ///< By FailureCause.

  void add_report(const DownloadedBytes& new_bytes, std::optional<FailureCause> failure);
  void add_usage(const FetchUsage& other);
  bool operator==(const FetchUsage&) const = default;
};

}  // namespace rankcast
