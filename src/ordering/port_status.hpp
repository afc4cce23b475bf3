// The load of a router's port.
#pragma once

#include <cstddef>
#include <cstdint>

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

  /// The same without the excess of the largest declarations, which can be false. It directs the overflow.
  uint64_t trusted_backlog_bytes = 0;
  size_t console_count = 0;
  size_t served_count = 0;  ///< Consoles.
  size_t waiting_count = 0;
};

}  // namespace rankcast
