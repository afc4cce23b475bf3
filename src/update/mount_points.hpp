// The mount points under an output directory. A *volume* is the part of the output between them: a rename and
// a sync each cover only one.
#pragma once

#include <set>

#include "tree/file_table.hpp"

namespace rankcast {

/// All paths are relative to the output.
class MountPoints {
 public:
  void add_path(std::string_view path) { paths_.emplace(path); }

  /// Returns the root of each volume. The first is the output itself, whose path is empty.
  [[nodiscard]] const std::set<std::string, std::less<>>& get_volumes() const { return paths_; }

  /// Returns the innermost root that is `path` or one of its ancestors.
  [[nodiscard]] std::string_view find_volume(std::string_view path) const {
    while (!paths_.contains(path)) path = get_parent_path(path);
    return path;
  }

 private:
  std::set<std::string, std::less<>> paths_{""};
};

}  // namespace rankcast
