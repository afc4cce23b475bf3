// The *dependencies* of a version are the contents under embargo from which it is derived, directly or
// through its bases. Its release can reveal parts of those, and of no others. Each has an alias under the
// version.
#pragma once

#include "packer/base_version.hpp"
#include "studio_operations/publisher_context.hpp"

namespace rankcast {

/// Returns the dependencies of a new version with `bases`, as aliases without names and generations.
std::vector<Manifest> list_dependencies(const PublisherContext& context, std::span<const Manifest> bases);

/// Returns the public bases of those `bases` that are under embargo, and of `unreadable_bases`, unless
/// `bases` has them. The consoles still have these versions, so a new version needs deltas from and to them.
std::vector<ContentReference> list_inherited_bases(const PublisherContext& context,
                                                   std::span<const BaseVersion> bases,
                                                   std::span<const Manifest> unreadable_bases);

/// Fails if a dependency of `version` is published and still under embargo. It throws if it cannot list them.
Result<> check_dependencies_released(const PublisherContext& context, const Manifest& version);

}  // namespace rankcast
