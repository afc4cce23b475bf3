// The keys with which a static mirror encrypts restricted content. A token carries the key of its prefix.
#pragma once

#include "content/embargo.hpp"

namespace rankcast {

/// Returns the key of `name`, which is `name_prefix` or a name below it. The result reveals nothing of the
/// keys of other names, except those below `name`.
ReleaseKey derive_name_key(const ReleaseKey& prefix_key, std::string_view name_prefix, std::string_view name);

}  // namespace rankcast
