// Looks up paths under an output without following the links in it. Every method blocks.
#pragma once

#include <map>
#include <set>

#include "tree/file_table.hpp"

namespace rankcast {

using PathList = std::set<std::string, std::less<>>;

inline std::string convert_to_lower_case(std::string path) {
  for (char& character : path) {
    if (character >= 'A' && character <= 'Z') character += 'a' - 'A';
  }
  return path;
}

/// Paths that differ only in case have the same result. It omits the characters outside ASCII.
inline std::string reduce_spelling(std::string path) {
  std::erase_if(path, [](unsigned char byte) { return byte >= 0x80; });
  return convert_to_lower_case(std::move(path));
}

struct LocalRoot {
  std::filesystem::path path;

  /// The installed directories that the user has replaced with links. Only these links are followed.
  PathList relocated_directories;

  /// For each entry of the version that another component overrides, the path of its best local copy.
  std::map<std::string, std::string, std::less<>> overridden_files;

  [[nodiscard]] std::string get_local_path(const TreeEntry& entry) const {
    std::string entry_path = entry.get_path();
    const auto copy = overridden_files.find(entry_path);
    return copy == overridden_files.end() ? entry_path : copy->second;
  }
};

/// It assumes that no directory is replaced while it exists. `root` must outlive it.
class PathInspector {
 public:
  PathInspector(FileSystem& file_system, const LocalRoot& root) : file_system_(&file_system), root_(&root) {}

  /// Returns nullopt if `path` is missing, or if one of its ancestors is not a directory.
  Result<std::optional<FileStatus>> get_status(std::string_view path);

  /// Returns whether `path` is a directory. An empty `path` is the root.
  Result<bool> is_directory(std::string_view path);

  /// Returns whether the directories list each component of the existing `path`. They can list another
  /// spelling on a file system that ignores case.
  Result<bool> has_exact_spelling(std::string_view path);

  /// Returns `path` as its directories spell it. From the first missing component, it stays as it is.
  Result<std::string> find_stored_path(std::string_view path);

 private:
  /// The result of reduce_spelling() for a name, and the size and modification time of its entry.
  using NameKey = std::tuple<std::string, uint64_t, int64_t>;

  const Result<std::vector<std::string>>& list_names(std::string_view directory);
  Result<std::string> find_stored_name(const std::string& directory, const std::string& name);

  FileSystem* file_system_;
  const LocalRoot* root_;
  std::string checked_directory_;  ///< Its ancestors are checked too.
  std::map<std::string, Result<std::vector<std::string>>, std::less<>> listings_;
  std::map<std::string, std::map<NameKey, std::string>> names_by_directory_;
  std::map<std::string, std::string, std::less<>> stored_directories_;
};

}  // namespace rankcast
