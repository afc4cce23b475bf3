// The load of a router's port.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.hpp"

namespace rankcast {

/// Sizes and rates count content bytes.
struct PortStatus {
  bool is_full = false;      ///< Some consoles wait, or would wait if the router ordered its service.
  double rate_bps = 0;       ///< The capacity if the port is full, and otherwise the present rate.
  double fair_rate_bps = 0;  ///< What equal sharing gives a console with a fast link. 0 unless it is full.
  bool is_rate_confirmed = false;  ///< The port has stayed full while most of the excess demand waited.
  double send_bps = 0;             ///< The mean of the last second.
  double demand_bps = 0;  ///< What the links of all consoles could take, those of the waiting ones included.
  double link_bps = 0;    ///< Also counts the links of the consoles for which the router has no data queued.
  uint64_t backlog_bytes = 0;  ///< What this router has yet to send for the running fetches.
  size_t console_count = 0;
  size_t served_count = 0;  ///< Consoles.
  size_t waiting_count = 0;

  /// Returns the time in which the port sends its backlog, or 0 unless it is full. A new console whose fetch
  /// has the size of the others finishes at about that time.
  [[nodiscard]] Duration get_backlog_time() const {
    constexpr double kMaxSeconds = 1e7;
    return from_seconds(is_full ? std::min(8 * static_cast<double>(backlog_bytes) / rate_bps, kMaxSeconds)
                                : 0);
  }
};

}  // namespace rankcast
