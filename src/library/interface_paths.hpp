// Turns the paths with interface=auto or interface=all into one path per network interface.
#pragma once

#include <map>

#include "rankcast/fetch.hpp"
#include "runtime/platform.hpp"

namespace rankcast::client {

class InterfacePaths {
 public:
  /// Moves such paths out of `paths`, and appends those of the current interfaces. Throws Exception if that
  /// leaves no path.
  InterfacePaths(std::vector<Path>& paths,
                 const std::function<std::vector<NetworkInterface>()>& list_interfaces);

  /// Adds a path for each new interface, and removes the path of one that has become metered. The path of an
  /// interface that disappears stays, with its budget, and works again when the interface returns.
  /// `add_path` returns the index of the path.
  void update_paths(const std::function<size_t(const Path&)>& add_path,
                    const std::function<void(size_t)>& remove_path);

 private:
  struct Member {
    size_t path_index = 0;
    bool may_be_metered = false;
  };

  struct Template {
    Path path;
    std::map<std::string, Member> members;  ///< By interface name.
  };

  std::function<std::vector<NetworkInterface>()> list_interfaces_;
  std::vector<Template> templates_;
};

/// Reduces the budgets of `paths` by the traffic of a fetch with them. The interfaces of one path share a
/// budget value, so the highest traffic counts.
void subtract_used_budgets(std::vector<Path>& paths, std::span<const PathProgress> traffic,
                           std::span<const NetworkInterface> interfaces);

}  // namespace rankcast::client
