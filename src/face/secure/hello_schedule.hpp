// Decides when an outgoing face repeats its Hello. See journal/outage-traffic.md.
#pragma once

#include "base/random.hpp"
#include "base/time.hpp"

namespace rankcast {

struct HandshakeProgress {
  Duration elapsed_time{};  ///< Since the first Hello.
  bool is_client = false;
  bool is_reconnection = false;  ///< The node has lost a neighbor, as many others may have at the same time.
  bool is_refused = false;
  bool is_path_lossy = false;
  Duration rtt{};  ///< Known only for a TLS request, which is too large for the dense repeats of a Hello.
  Duration uplink_packet_time{};  ///< Of a Hello. Known only for a TLS request on a slow link.
};

struct HelloStep {
  int copy_count = 1;
  Duration interval{};  ///< Until the next Hello.
};

HelloStep plan_hello_step(const HandshakeProgress& progress, Random& random);

}  // namespace rankcast
