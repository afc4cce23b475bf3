// The incompressible bytes of a scenario's objects. Any range can be produced without storing the object.
#pragma once

#include <memory>

#include "base/bytes.hpp"

struct evp_cipher_ctx_st;

namespace rankcast::testbed {

/// An AES-128-CTR key stream. One thread at a time uses a generator.
class ContentGenerator {
 public:
  /// `object_index` distinguishes the objects that share `seed`.
  ContentGenerator(uint64_t seed, uint64_t object_index);

  void generate_bytes(uint64_t offset, MutableByteSpan destination);

  /// Returns whether `bytes` equal the object's bytes at `offset`.
  bool matches_bytes(uint64_t offset, ByteSpan bytes);

 private:
  void seek_to(uint64_t offset);
  void apply_key_stream(ByteSpan input, uint8_t* output);

  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
};

}  // namespace rankcast::testbed
