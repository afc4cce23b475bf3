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

/// Returns the interfaces that have an IPv4 or IPv6 default route, by name. It reads `root`/proc and
/// `root`/sys.
std::vector<NetworkInterface> list_network_interfaces(const std::filesystem::path& root = "/");

}  // namespace rankcast
