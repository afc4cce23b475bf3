// What the installation of a packed version would download and delete, for `publish --dry-run`.
#pragma once

#include "packer/tree_packer.hpp"

namespace rankcast {

/// For a console that has one earlier version, and has fetched it by name.
struct UpdatePreview {
  std::string installed_name;
  bool is_replaced = false;  ///< Otherwise the new version is installed beside it.

  /// The index and the delta, or without a delta the frames of the missing pieces.
  uint64_t download_bytes = 0;

  /// Files and links. Without `is_replaced`, only a console that fetches both by one channel deletes them.
  std::vector<std::string> deleted_paths;
  std::vector<std::string> changed_paths;
};

struct VersionPreview {
  uint64_t stored_bytes = 0;
  uint64_t installation_bytes = 0;  ///< The download of a first installation.
  std::vector<std::string> excluded_paths;
  std::vector<UpdatePreview> updates;
};

/// `stored_bytes` is the size of the content of `tree`.
VersionPreview preview_tree(const PackedTree& tree, uint64_t stored_bytes,
                            std::span<const VersionDescription> earlier_versions);

}  // namespace rankcast
