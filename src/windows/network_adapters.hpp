// The network interfaces of Windows. Their names are those of the settings, such as "Ethernet" or "Wi-Fi".
#pragma once

#include "runtime/platform.hpp"

namespace rankcast {

struct NetworkAdapter : NetworkInterface {
  unsigned index = 0;
  bool has_gateway = false;
};

/// Returns those that are up.
std::vector<NetworkAdapter> list_network_adapters();

/// Returns 0 unless the adapter is up.
unsigned find_adapter_index(const std::string& name);

}  // namespace rankcast
