// A *rollback delta* leads from a version back to one of its bases. It is a content of its own, which belongs
// to the base, and which only a console with the version can find and decrypt. See docs/tree-format.md.
#pragma once

#include "tree/preload_plan.hpp"

namespace rankcast {

/// A rollback passes at most this many deltas. Each publish adds one record fewer for the routes.
inline constexpr size_t kMaxRouteDeltaCount = 4;

/// `base` must have its content ID. `component_prefix` selects a waypoint record instead of the delta.
std::string get_rollback_name(const ContentReference& base, const VersionIdentity& version,
                              std::string_view component_prefix = {});
ReleaseKey derive_rollback_key(const Pack& base, const VersionIdentity& version);

}  // namespace rankcast
