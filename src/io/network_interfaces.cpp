#include "io/network_interfaces.hpp"

#include <algorithm>
#include <sstream>

#include "io/posix_file_system.hpp"
#include "io/routing_tables.hpp"

namespace rankcast {
namespace {

/// A phone that is tethered by USB looks like Ethernet, and so do a few USB adapters with the same drivers.
constexpr auto kTetheringDrivers = std::to_array<std::string_view>(
    {"cdc_eem", "cdc_ether", "cdc_mbim", "cdc_ncm", "huawei_cdc_ncm", "ipheth", "qmi_wwan", "rndis_host"});

/// The DEVTYPE values of wired Ethernet, besides none.
constexpr auto kWiredDeviceTypes = std::to_array<std::string_view>({"bond", "bridge", "dsa", "vlan"});

bool is_wired_ethernet(const std::filesystem::path& device_directory) {
  if (read_text_file(device_directory / "type").value_or("") != "1\n") return false;  // ARPHRD_ETHER
  std::istringstream properties(read_text_file(device_directory / "uevent").value_or(""));
  for (std::string line; std::getline(properties, line);) {
    if (line.starts_with("DEVTYPE=") &&
        std::ranges::count(kWiredDeviceTypes, line.substr(line.find('=') + 1)) == 0)
      return false;
  }
  std::error_code error;
  const std::string driver =
      std::filesystem::read_symlink(device_directory / "device/driver", error).filename();
  return std::ranges::count(kTetheringDrivers, driver) == 0 &&
         !std::filesystem::exists(device_directory / "tun_flags", error);
}

}  // namespace

NetworkInterface describe_network_interface(const std::string& name, const std::filesystem::path& root) {
  return {name, !is_wired_ethernet(root / "sys/class/net" / name)};
}

std::vector<NetworkInterface> list_network_interfaces() {
  std::vector<NetworkInterface> interfaces;
  for (const std::string& name : list_routed_interfaces())
    interfaces.push_back(describe_network_interface(name));
  return interfaces;
}

}  // namespace rankcast
