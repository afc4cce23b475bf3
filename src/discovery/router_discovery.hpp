// The discovery settings of a router, and the state that its workers share.
#pragma once

#include <functional>

#include "discovery/load_meter.hpp"
#include "discovery/referral_table.hpp"

namespace rankcast {

struct DiscoveryOptions {
  std::optional<SocketAddress> public_address;  ///< Without it, no other router refers clients to this one.
  std::vector<IpPrefix> client_prefixes;

  /// Returns the CPU time of the calling thread. Without it, only the egress limit makes the router busy.
  std::function<Duration()> get_thread_cpu_time;
};

struct RouterDiscovery {
  DiscoveryOptions options;
  LoadMeter load_meter;
  ReferralTable referral_table;
};

}  // namespace rankcast
