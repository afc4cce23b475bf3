// The hash of pieces and chunks.
#pragma once

#include <algorithm>

#include "base/digest.hpp"

namespace rankcast {

inline constexpr size_t kShortHashBytes = 16;

/// The first half of a SHA-256.
using ShortHash = std::array<uint8_t, kShortHashBytes>;

inline ShortHash shorten_digest(const Digest& digest) {
  ShortHash hash{};
  std::copy_n(digest.begin(), kShortHashBytes, hash.begin());
  return hash;
}

inline ShortHash compute_short_hash(ByteSpan bytes) { return shorten_digest(compute_sha256(bytes)); }

inline ShortHash combine_hashes(std::span<const ShortHash> hashes) {
  return compute_short_hash({reinterpret_cast<const uint8_t*>(hashes.data()), hashes.size_bytes()});
}

}  // namespace rankcast
