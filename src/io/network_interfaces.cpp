#include "io/network_interfaces.hpp"

#include <algorithm>
#include <iterator>
#include <set>
#include <sstream>

#include "io/posix_file_system.hpp"

namespace rankcast {
namespace {

/// A phone that is tethered by USB looks like Ethernet, and so do a few USB adapters with the same drivers.
constexpr auto kTetheringDrivers = std::to_array<std::string_view>(
    {"cdc_eem", "cdc_ether", "cdc_mbim", "cdc_ncm", "huawei_cdc_ncm", "ipheth", "qmi_wwan", "rndis_host"});

/// The DEVTYPE values of wired Ethernet, besides none.
constexpr auto kWiredDeviceTypes = std::to_array<std::string_view>({"bond", "bridge", "dsa", "vlan"});

/// A default route has only zeros in the column `length_index`.
void add_default_route_interfaces(const std::filesystem::path& table_path, size_t length_index,
                                  size_t name_index, std::set<std::string>& names) {
  std::istringstream table(read_text_file(table_path).value_or(""));
  for (std::string line; std::getline(table, line);) {
    std::istringstream row(line);
    const std::vector<std::string> columns(std::istream_iterator<std::string>(row), {});
    if (columns.size() > std::max(length_index, name_index) &&
        columns[length_index].find_first_not_of('0') == std::string::npos)
      names.insert(columns[name_index]);
  }
}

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

std::vector<NetworkInterface> list_network_interfaces(const std::filesystem::path& root) {
  std::set<std::string> names;
  add_default_route_interfaces(root / "proc/net/route", 7, 0, names);
  add_default_route_interfaces(root / "proc/net/ipv6_route", 1, 9, names);
  names.erase("lo");  // It has the routes that reject packets.
  std::vector<NetworkInterface> interfaces;
  interfaces.reserve(names.size());
  for (const std::string& name : names)
    interfaces.push_back({name, !is_wired_ethernet(root / "sys/class/net" / name)});
  return interfaces;
}

}  // namespace rankcast
