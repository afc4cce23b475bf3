// Writes the rollback delta from a version to one of its bases. See tree/rollback_delta.hpp.
#pragma once

#include "packer/base_version.hpp"

namespace rankcast {

/// Returns whether a console would use the delta.
bool needs_rollback(const SourceTree& source, const BaseVersion& base);

/// `index` is the packed index of `source`. Returns the name under which `output` must be published.
Result<std::string> pack_rollback(const SourceTree& source, const TreeIndex& index, const BaseVersion& base,
                                  size_t thread_count, File& output, PackProgress& progress);

}  // namespace rankcast
