// The contents that a fetch of one name can read.
#pragma once

#include "names/catalog.hpp"

namespace rankcast {

using ManifestList = std::vector<std::shared_ptr<const Manifest>>;

/// Follows a channel. Returns the aliases of the name and then its own manifest, or nothing unless that is
/// trusted.
ManifestList list_name_contents(const Catalog& catalog, const ContentReference& reference);

}  // namespace rankcast
