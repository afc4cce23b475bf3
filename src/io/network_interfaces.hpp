// Finds the network interfaces over which this host reaches the Internet.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace rankcast {

struct NetworkInterface {
  std::string name;

  /// False only for wired Ethernet. The kernel cannot tell a phone's hotspot from a home's Wi-Fi, and a
  /// tunnel can cross any link.
  bool may_be_metered = true;

  bool operator==(const NetworkInterface&) const = default;
};

/// Reads `root`/sys.
NetworkInterface describe_network_interface(const std::string& name, const std::filesystem::path& root = "/");

/// Describes the result of list_routed_interfaces().
std::vector<NetworkInterface> list_network_interfaces();

}  // namespace rankcast
