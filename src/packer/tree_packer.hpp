// Turns a directory or file into the content of a version. See docs/tree-format.md.
#pragma once

#include "packer/base_version.hpp"

namespace rankcast {

struct PackOptions {
  size_t thread_count = 1;
  int compression_level = 9;  ///< The zstd level of the pack.
  std::optional<ReleaseKey> key;
  std::optional<ComponentStatement> statement;
};

struct PackedTree {
  TreeFooter footer;
  TreeIndex index;
  PackLayout layout;
  std::vector<BaseDelta> deltas;
};

/// Writes the content to `output`. It references the packs of the first base, and has a delta from each base.
/// There are at most kMaxBaseCount bases. The same arguments give the same bytes, for any thread count.
Result<PackedTree> pack_tree(const SourceTree& source, std::span<const BaseVersion> bases,
                             const PackOptions& options, File& output, PackProgress& progress);

}  // namespace rankcast
