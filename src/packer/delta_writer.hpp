// Writes the delta segments that lead from one base version to the new one. See journal/tree-updates.md.
#pragma once

#include "packer/base_version.hpp"
#include "packer/content_writer.hpp"

namespace rankcast {

/// The inverse of apply_patch().
Bytes make_patch(ByteSpan source, ByteSpan target);

/// Appends the segments to `index`, which must have all paths of `base`.
Result<> write_delta(const SourceTree& source, const BaseVersion& base, TreeIndex& index,
                     ContentWriter& writer, size_t thread_count, PackProgress& progress);

}  // namespace rankcast
