// Combines partly wrong versions of a hash page into the page that has a known hash.
#pragma once

#include <optional>

#include "base/digest.hpp"

namespace rankcast {

/// `versions` holds at least one version of the page's slots; a zero slot is unknown. Where they disagree, it
/// tries every combination if there are at most 32,768. Otherwise it tries each way to replace one contiguous
/// run of the first version's slots by the last version's. Either search hashes at most 270 MB.
std::optional<Bytes> search_hash_page(std::span<const std::vector<Digest>> versions,
                                      const Digest& expected_hash);

}  // namespace rankcast
