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

  /// Returns the CPU time of the process, divided by the CPUs of its quota. It is unset without a quota.
  std::function<Duration()> get_quota_time;

  std::optional<double> overflow_limit_bps;     ///< Caps the IP traffic to remote clients.
  std::optional<SocketAddress> second_address;  ///< A public address of the other IP version.

  [[nodiscard]] bool is_own_address(const SocketAddress& address) const {
    return address == public_address || address == second_address;
  }

  /// A router without settings was chosen deliberately, such as a cache in the client's own network.
  [[nodiscard]] bool has_settings() const { return public_address || !client_prefixes.empty(); }
};

struct RouterDiscovery {
  DiscoveryOptions options;
  LoadMeter load_meter;
  ReferralTable referral_table;

  [[nodiscard]] PortLoad get_port_load() const {
    return load_meter.get_port_load(options.overflow_limit_bps);
  }
};

}  // namespace rankcast
