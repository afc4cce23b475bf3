// Which generations of a name a prefetch loads (journal/update-prefetch.md).
#pragma once

#include "forwarder/rollout/name_contents.hpp"

namespace rankcast {

/// Returns the hash pages that verify the data generations of `manifest`, and then those.
std::vector<GenerationIndex> list_verifiable_generations(const Manifest& manifest);

/// Returns a copy of `manifest` that publishes only its data generations from `begin`.
std::shared_ptr<const Manifest> restrict_manifest(const Manifest& manifest, GenerationIndex begin);

/// Reduces a result of list_name_contents() to the deltas that lead to its version, and the tables of that.
/// Without any delta, the version's own content stays whole. `last_generation` is that of a tree, and has its
/// footer.
ManifestList select_update_contents(ManifestList contents, ByteSpan last_generation);

}  // namespace rankcast
