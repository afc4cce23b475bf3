// Lists the entries of a directory that is to be published, and checks their paths.
#pragma once

#include "tree/file_table.hpp"

namespace rankcast {

struct SourceListing {
  FileTable files;                          ///< It has no hashes.
  std::vector<std::string> excluded_paths;  ///< Without the entries of an excluded directory.
  std::vector<std::string> unmatched_patterns;
};

/// It follows no symbolic link under `root`. For `excluded_patterns`, see docs/updates.md.
Result<SourceListing> list_source_directory(FileSystem& file_system, const std::filesystem::path& root,
                                            std::span<const std::string> excluded_patterns);

}  // namespace rankcast
