// Writes the rollback delta from a version to one of its bases. See tree/rollback_delta.hpp.
#pragma once

#include "packer/delta_writer.hpp"

namespace rankcast {

/// Returns whether a console with `source` would use a delta to `target`.
bool needs_rollback(const TreeIndex& source, const BaseVersion& target);

/// `index` is the packed index of `source`. Returns the name under which `output` must be published.
Result<std::string> pack_rollback(const DeltaVersion& source, const TreeIndex& index, const BaseVersion& base,
                                  size_t thread_count, File& output, PackProgress& progress);

}  // namespace rankcast
