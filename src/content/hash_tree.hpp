// Builds the hash pages of a content.
#pragma once

#include "content/layout.hpp"

namespace rankcast {

struct HashTree {
  Digest root{};             ///< For empty content, the SHA-256 of no bytes.
  std::vector<Bytes> pages;  ///< pages[i] is the generation with index (data generation count + i).
};

/// `generation_hashes` holds the SHA-256 of each data generation, in order.
HashTree build_hash_tree(std::span<const Digest> generation_hashes);

/// Returns the SHA-256 of each data generation of a content that is in memory.
std::vector<Digest> compute_generation_hashes(ByteSpan content);

}  // namespace rankcast
