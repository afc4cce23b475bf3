// Keeps a system call from following a link that another process puts in place of a directory.
#pragma once

#include <filesystem>
#include <set>

#include "io/file_descriptor.hpp"

namespace rankcast {

/// Names an entry through a descriptor of its parent directory, for any system call that takes a path.
struct PinnedPath {
  FileDescriptor parent;
  std::string path;
  int error_number = 0;  ///< Of opening the parent.

  /// Returns the result of `system_call`, or -1 with errno set if the parent could not be opened. Closing
  /// `parent` succeeds, and so keeps errno.
  template <class SystemCall>
  int invoke_call(const SystemCall& system_call) const {
    if (error_number == 0) return system_call(path.c_str());
    errno = error_number;
    return -1;
  }
};

class PathPinner {
 public:
  /// Leaves every path as it is.
  PathPinner() = default;

  /// `followed_links` are relative to `root`. Without /proc, it leaves every path as it is.
  PathPinner(const std::filesystem::path& root, std::set<std::string, std::less<>> followed_links);

  /// Opens each directory between the root and `path` without following a link. A path that is not in a
  /// subdirectory of the root stays as it is.
  [[nodiscard]] PinnedPath pin_path(const std::filesystem::path& path) const;

 private:
  std::string root_;  ///< It ends with a slash, unless it is empty.
  std::set<std::string, std::less<>> followed_links_;
};

}  // namespace rankcast
