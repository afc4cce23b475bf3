#include "library/interface_paths.hpp"

#include "library/exception.hpp"
#include "library/path_syntax.hpp"

namespace rankcast::client {
namespace {

constexpr std::string_view kUnmeteredInterfaces = "auto";
constexpr std::string_view kAllInterfaces = "all";
constexpr size_t kMaxInterfacesPerTemplate = 32;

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

}  // namespace rankcast::client
