// The versions of a log's current entries. An origin signs one entry per version, so they identify the
// entries.
#pragma once

#include <map>

#include "base/digest.hpp"
#include "base/serialization.hpp"

namespace rankcast {

class VersionSet {
 public:
  void add_version(uint64_t version) { words_[version / kWordBits] |= get_mask(version); }

  void remove_version(uint64_t version) {
    uint64_t& word = words_[version / kWordBits];
    word &= ~get_mask(version);
    if (word == 0) words_.erase(version / kWordBits);
  }

  /// Returns the SHA-256 of the index and the value of each nonzero word of the bitmap.
  [[nodiscard]] Digest compute_digest() const {
    Bytes bytes;
    ByteWriter writer(bytes);
    for (const auto& [index, word] : words_) {
      writer.write_integer(index);
      writer.write_integer(word);
    }
    return compute_sha256(bytes);
  }

 private:
  static constexpr uint64_t kWordBits = 64;
  static uint64_t get_mask(uint64_t version) { return uint64_t{1} << (version % kWordBits); }

  std::map<uint64_t, uint64_t> words_;
};

}  // namespace rankcast
