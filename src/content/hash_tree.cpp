#include "content/hash_tree.hpp"

#include "base/serialization.hpp"
#include "base/sha256_batch.hpp"

namespace rankcast {

HashTree build_hash_tree(std::span<const Digest> generation_hashes) {
  HashTree tree;
  std::vector<Digest> hashes(generation_hashes.begin(), generation_hashes.end());
  while (hashes.size() > 1) {
    std::vector<Digest> page_hashes;
    for (size_t begin = 0; begin < hashes.size(); begin += kHashesPerPage) {
      Bytes& page = tree.pages.emplace_back();
      const size_t hash_count = std::min(kHashesPerPage, hashes.size() - begin);
      for (const Digest& hash : std::span(hashes).subspan(begin, hash_count))
        ByteWriter(page).write_bytes(hash);
      page_hashes.push_back(compute_sha256(page));
    }
    hashes = std::move(page_hashes);
  }
  tree.root = hashes.empty() ? compute_sha256({}) : hashes.front();
  return tree;
}

std::vector<Digest> compute_generation_hashes(ByteSpan content) {
  std::vector<ByteSpan> generations;
  for (size_t offset = 0; offset < content.size(); offset += kGenerationBytes)
    generations.push_back(content.subspan(offset, std::min(kGenerationBytes, content.size() - offset)));
  return compute_sha256_batch(generations);
}

}  // namespace rankcast
