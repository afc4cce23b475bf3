// Finds the network interfaces over which this host reaches the Internet.
#pragma once

#include "runtime/platform.hpp"

namespace rankcast {

/// Reads `root`/sys.
NetworkInterface describe_network_interface(const std::string& name, const std::filesystem::path& root = "/");

/// Describes the result of list_routed_interfaces().
std::vector<NetworkInterface> list_network_interfaces();

}  // namespace rankcast
