// A program, such as the game or a virus scanner, that changes, removes and adds files during an update.
#pragma once

#include <set>

#include "testbed/disk/restricted_file_system.hpp"
#include "tests/update/tree_fixture.hpp"

namespace rankcast {

/// Every file that it writes has unique bytes, which start with this.
inline constexpr std::string_view kForeignPrefix = "other ";

/// Returns whether a component of the relative `path` is one of the client's own names.
bool is_client_path(std::string_view path);

class OtherProgram {
 public:
  /// `file_system` is a view of `disk`. New files get the paths of `entries`, among others.
  OtherProgram(testbed::SimulatedFileSystem& disk, const testbed::RestrictedFileSystem& file_system,
               const Snapshot& entries, uint64_t seed);

  /// Makes one durable change in the output or in staging, preferably at the path that the update uses next.
  void change_file(const std::filesystem::path& next_path);

  /// The paths, relative to the output and in lower case, at which it has made changes.
  std::set<std::string> changed_paths;

  /// The bytes of the files that it has written to the output and not destroyed, with their paths.
  std::map<std::string, std::filesystem::path> user_files;

  /// The bytes of the files, and the targets of the links, that it has overwritten or removed.
  std::multiset<std::string> destroyed_contents;
  size_t change_count = 0;
  std::string trace;

 private:
  std::filesystem::path choose_path();

  testbed::SimulatedFileSystem* disk_;
  const testbed::RestrictedFileSystem* file_system_;
  std::vector<std::string> new_paths_;
  Random random_;
  size_t write_count_ = 0;
};

}  // namespace rankcast
