// What routers tell each other, and their clients, about full ports. See journal/overflow.md.
#pragma once

#include <algorithm>
#include <climits>
#include <cmath>
#include <optional>
#include <vector>

#include "base/time.hpp"
#include "discovery/referral.hpp"

namespace rankcast {

/// A parser rejects a higher value.
inline constexpr Duration kMaxBacklogTime = 1000h;

/// A router reports a quantity again when it has changed by this fraction.
inline constexpr double kLoadReportTolerance = 0.1;

inline bool is_within_load_tolerance(double reported_value, double value) {
  return std::abs(value - reported_value) <= kLoadReportTolerance * reported_value;
}

/// Returns 0 unless `rate_bps` is positive.
inline Duration compute_send_time(uint64_t size_bytes, double rate_bps) {
  if (rate_bps <= 0) return 0s;
  return from_seconds(
      std::min(CHAR_BIT * static_cast<double>(size_bytes) / rate_bps, to_seconds(kMaxBacklogTime)));
}

/// The default describes a router that has reported nothing.
struct PortLoad {
  Duration backlog_time{};    ///< In which the router sends its backlog at `capacity_bps`. Is 0 with room.
  uint64_t capacity_bps = 0;  ///< The rate of the port when it was last full, or 0.
  bool accepts_remote_clients = true;

  /// The port has gained consoles and its rate still rises, so `capacity_bps` is only a lower bound.
  bool is_filling = false;

  /// Since its overload, the port has become half idle or faster, or has proved not to be the bottleneck. So
  /// the consoles that have left can all return at once.
  bool invites_return = false;

  [[nodiscard]] bool is_full() const { return backlog_time > 0s && !is_filling; }
  bool operator==(const PortLoad&) const = default;
};

enum class Overload : uint8_t {
  kNone,
  kRefuted,    ///< The clients get less than their links can take, but moves have not raised that.
  kSuspected,  ///< The clients get less than their links can take, and the send rate is at its peak.
  kConfirmed,  ///< The port is the bottleneck, and clients wait for their turn.
};

inline bool is_overloaded(Overload overload) { return overload >= Overload::kSuspected; }

inline constexpr size_t kMaxOfferCount = 4;

/// From a router to a client. The default describes a router that has sent none.
struct LoadNotice {
  Overload overload = Overload::kNone;
  std::optional<uint32_t> rate_limit_pps;  ///< The part of `overflow-limit` for this remote client.

  /// Less loaded or nearer routers, at most kMaxOfferCount. The client should try the first one that has not
  /// failed it.
  std::vector<ReferredRouter> offers;

  bool operator==(const LoadNotice&) const = default;
};

}  // namespace rankcast
