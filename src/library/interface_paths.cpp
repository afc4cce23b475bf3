#include "library/interface_paths.hpp"

#include "library/exception.hpp"
#include "library/path_syntax.hpp"

namespace rankcast::client {
namespace {

constexpr std::string_view kUnmeteredInterfaces = "auto";
constexpr std::string_view kAllInterfaces = "all";
constexpr size_t kMaxInterfacesPerTemplate = 32;

/// A budget counts the IP and UDP headers too, which have 28 or 48 bytes per Data packet.
uint64_t estimate_ip_bytes(const PathProgress& traffic) {
  const uint64_t payload_bytes = traffic.bytes_received + traffic.bytes_sent;
  return payload_bytes + (payload_bytes / (traffic.router.starts_with('[') ? 24 : 42));
}

bool is_template(const Path& path) {
  return path.interface_name == kUnmeteredInterfaces || path.interface_name == kAllInterfaces;
}

Path make_interface_path(Path path, const NetworkInterface& interface) {
  if (path.interface_name == kAllInterfaces && !interface.may_be_metered) {
    path.is_backup = false;
    path.budget_bytes.reset();
  }
  path.label = path.interface_name = interface.name;
  return path;
}

}  // namespace

InterfacePaths::InterfacePaths(std::vector<Path>& paths,
                               const std::function<std::vector<NetworkInterface>()>& list_interfaces)
    : list_interfaces_(list_interfaces) {
  for (const Path& path : paths) {
    if (!is_template(path)) continue;
    validate_path(path);
    templates_.push_back({.path = path});
  }
  std::erase_if(paths, is_template);
  const auto append_path = [&](const Path& path) {
    paths.push_back(path);
    return paths.size() - 1;
  };
  update_paths(append_path, nullptr);
  check_argument(templates_.empty() || !paths.empty(),
                 "no suitable network interface has a default route; interface=auto uses only wired "
                 "Ethernet, and interface=all also links that can be metered");
}

void InterfacePaths::update_paths(const std::function<size_t(const Path&)>& add_path,
                                  const std::function<void(size_t)>& remove_path) {
  for (auto& [path, members] : templates_) {
    for (const NetworkInterface& interface : list_interfaces_()) {
      if (const auto member = members.find(interface.name); member != members.end()) {
        if (member->second.may_be_metered || !interface.may_be_metered) continue;
        remove_path(member->second.path_index);
        members.erase(member);
      }
      if ((path.interface_name == kAllInterfaces || !interface.may_be_metered) &&
          members.size() < kMaxInterfacesPerTemplate)
        members[interface.name] = {add_path(make_interface_path(path, interface)), interface.may_be_metered};
    }
  }
}

void subtract_used_budgets(std::vector<Path>& paths, std::span<const PathProgress> traffic,
                           std::span<const NetworkInterface> interfaces) {
  const auto interface_traffic = traffic.subspan(
      std::min<size_t>(traffic.size(), std::ranges::count_if(paths, std::not_fn(is_template))));
  size_t explicit_index = 0;
  for (Path& path : paths) {
    uint64_t used_bytes = 0;
    if (is_template(path)) {
      for (const PathProgress& used : interface_traffic) {
        const auto interface = std::ranges::find(interfaces, used.label, &NetworkInterface::name);
        if (interface == interfaces.end() || make_interface_path(path, *interface).budget_bytes)
          used_bytes = std::max(used_bytes, estimate_ip_bytes(used));
      }
    } else if (explicit_index < traffic.size()) {
      used_bytes = estimate_ip_bytes(traffic[explicit_index++]);
    }
    if (path.budget_bytes) *path.budget_bytes -= std::min(*path.budget_bytes, used_bytes);
  }
}

}  // namespace rankcast::client
