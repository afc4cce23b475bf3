// Empty files that carry an unfinished repair across a restart. Without one, the page cache can hide the
// damage until the next scrub. They are not synced, because a power loss also empties the page cache.
#pragma once

#include "store/store.hpp"

namespace rankcast {

Result<> create_damage_marker(const Store& store, const ContentId& content_id);
Result<> remove_damage_marker(const Store& store, const ContentId& content_id);
Result<std::vector<ContentId>> list_damage_markers(const Store& store);

}  // namespace rankcast
