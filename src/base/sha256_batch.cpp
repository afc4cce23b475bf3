#include "base/sha256_batch.hpp"

#include <algorithm>
#include <utility>

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>

#include "base/serialization.hpp"

#define RANKCAST_TARGET_SHA [[gnu::target("sha,ssse3")]]

namespace rankcast {
namespace {

constexpr size_t kSha256BlockBytes = 64;
constexpr size_t kSha256StepCount = 16;  // Of four rounds each.

// FIPS 180-4, sections 4.2.2 and 5.3.3.
constexpr std::array<uint32_t, 64> kSha256RoundConstants = {
    0x428A2F98, 0x71374491, 0xB5C0FBCF, 0xE9B5DBA5, 0x3956C25B, 0x59F111F1, 0x923F82A4, 0xAB1C5ED5,
    0xD807AA98, 0x12835B01, 0x243185BE, 0x550C7DC3, 0x72BE5D74, 0x80DEB1FE, 0x9BDC06A7, 0xC19BF174,
    0xE49B69C1, 0xEFBE4786, 0x0FC19DC6, 0x240CA1CC, 0x2DE92C6F, 0x4A7484AA, 0x5CB0A9DC, 0x76F988DA,
    0x983E5152, 0xA831C66D, 0xB00327C8, 0xBF597FC7, 0xC6E00BF3, 0xD5A79147, 0x06CA6351, 0x14292967,
    0x27B70A85, 0x2E1B2138, 0x4D2C6DFC, 0x53380D13, 0x650A7354, 0x766A0ABB, 0x81C2C92E, 0x92722C85,
    0xA2BFE8A1, 0xA81A664B, 0xC24B8B70, 0xC76C51A3, 0xD192E819, 0xD6990624, 0xF40E3585, 0x106AA070,
    0x19A4C116, 0x1E376C08, 0x2748774C, 0x34B0BCB5, 0x391C0CB3, 0x4ED8AA4A, 0x5B9CCA4F, 0x682E6FF3,
    0x748F82EE, 0x78A5636F, 0x84C87814, 0x8CC70208, 0x90BEFFFA, 0xA4506CEB, 0xBEF9A3F7, 0xC67178F2};
constexpr std::array<uint32_t, 4> kInitialAbef = {0x9B05688C, 0x510E527F, 0xBB67AE85, 0x6A09E667};
constexpr std::array<uint32_t, 4> kInitialCdgh = {0x5BE0CD19, 0x1F83D9AB, 0xA54FF53A, 0x3C6EF372};

RANKCAST_TARGET_SHA inline __m128i load_vector(const void* source) {
  return _mm_loadu_si128(static_cast<const __m128i*>(source));
}

RANKCAST_TARGET_SHA inline void store_reversed(void* destination, __m128i vector) {
  const __m128i reversal = _mm_set_epi64x(0x0001020304050607, 0x08090A0B0C0D0E0F);
  _mm_storeu_si128(static_cast<__m128i*>(destination), _mm_shuffle_epi8(vector, reversal));
}

/// The working variables a to h, from the highest word to the lowest, as the SHA instructions need them.
struct Sha256State {
  __m128i abef;
  __m128i cdgh;
};

/// The compression of one block.
class BlockCompression {
 public:
  RANKCAST_TARGET_SHA BlockCompression(Sha256State state, const uint8_t* block)
      : state_(state),
        words_0_(load_words(block)),
        words_4_(load_words(block + 16)),
        words_8_(load_words(block + 32)),
        words_12_(load_words(block + 48)) {}

  RANKCAST_TARGET_SHA void run_step(size_t step) {
    const __m128i inputs = _mm_add_epi32(words_0_, load_vector(&kSha256RoundConstants[4 * step]));
    state_.cdgh = _mm_sha256rnds2_epu32(state_.cdgh, state_.abef, inputs);
    state_.abef = _mm_sha256rnds2_epu32(state_.abef, state_.cdgh, _mm_unpackhi_epi64(inputs, inputs));
    const __m128i sums =
        _mm_add_epi32(_mm_sha256msg1_epu32(words_0_, words_4_), _mm_alignr_epi8(words_12_, words_8_, 4));
    words_0_ = words_4_;
    words_4_ = words_8_;
    words_8_ = words_12_;
    words_12_ = _mm_sha256msg2_epu32(sums, words_12_);
  }

  RANKCAST_TARGET_SHA void add_result(Sha256State& state) const {
    state = {_mm_add_epi32(state.abef, state_.abef), _mm_add_epi32(state.cdgh, state_.cdgh)};
  }

 private:
  RANKCAST_TARGET_SHA static __m128i load_words(const uint8_t* bytes) {
    return _mm_shuffle_epi8(load_vector(bytes), _mm_set_epi64x(0x0C0D0E0F08090A0B, 0x0405060700010203));
  }

  Sha256State state_;
  __m128i words_0_;  // These four hold the next 16 words of the message schedule.
  __m128i words_4_;
  __m128i words_8_;
  __m128i words_12_;
};

using StatePair = std::array<Sha256State, 2>;

RANKCAST_TARGET_SHA StatePair compress_blocks(StatePair states, ByteSpan first, ByteSpan second) {
  for (size_t offset = 0; offset + kSha256BlockBytes <= first.size(); offset += kSha256BlockBytes) {
    BlockCompression first_block(states[0], &first[offset]);
    BlockCompression second_block(states[1], &second[offset]);
#pragma GCC unroll 16
    for (size_t step = 0; step < kSha256StepCount; ++step) {
      first_block.run_step(step);
      second_block.run_step(step);
    }
    first_block.add_result(states[0]);
    second_block.add_result(states[1]);
  }
  return states;
}

/// Returns the bytes after the last whole block of `message`, padded to one or two blocks.
Bytes make_final_blocks(ByteSpan message) {
  const ByteSpan tail = message.last(message.size() % kSha256BlockBytes);
  Bytes blocks(tail.size() + sizeof(uint64_t) < kSha256BlockBytes ? kSha256BlockBytes
                                                                  : 2 * kSha256BlockBytes);
  *std::ranges::copy(tail, blocks.begin()).out = 0x80;
  store_big_endian(&blocks[blocks.size() - sizeof(uint64_t)], 8 * message.size(), sizeof(uint64_t));
  return blocks;
}

/// One of the two messages in progress.
class HashLane {
 public:
  RANKCAST_TARGET_SHA void begin_message(ByteSpan message, Digest& digest) {
    state = {load_vector(kInitialAbef.data()), load_vector(kInitialCdgh.data())};
    final_blocks_ = make_final_blocks(message);
    digest_ = &digest;
    blocks_ = message.first(message.size() / kSha256BlockBytes * kSha256BlockBytes);
    is_in_final_blocks_ = false;
    consume_bytes(0);
  }

  /// The result is empty once the digest is stored.
  [[nodiscard]] ByteSpan get_blocks() const { return blocks_; }

  RANKCAST_TARGET_SHA void consume_bytes(size_t size_bytes) {
    blocks_ = blocks_.subspan(size_bytes);
    if (!blocks_.empty()) return;
    if (!std::exchange(is_in_final_blocks_, true)) {
      blocks_ = final_blocks_;
      return;
    }
    store_reversed(digest_->data(), _mm_unpackhi_epi64(state.cdgh, state.abef));
    store_reversed(&(*digest_)[16], _mm_unpacklo_epi64(state.cdgh, state.abef));
  }

  Sha256State state{};

 private:
  ByteSpan blocks_;
  Bytes final_blocks_;
  bool is_in_final_blocks_ = false;
  Digest* digest_ = nullptr;
};

/// A lane takes the next message when its own ends. An idle lane repeats the blocks of the other one.
RANKCAST_TARGET_SHA void hash_in_two_lanes(std::span<const ByteSpan> messages, std::span<Digest> digests) {
  std::array<HashLane, 2> lanes;
  for (size_t next_index = 0;;) {
    for (HashLane& lane : lanes) {
      if (!lane.get_blocks().empty() || next_index == messages.size()) continue;
      lane.begin_message(messages[next_index], digests[next_index]);
      ++next_index;
    }
    const ByteSpan first = lanes[lanes[0].get_blocks().empty() ? 1 : 0].get_blocks();
    const ByteSpan second = lanes[1].get_blocks().empty() ? first : lanes[1].get_blocks();
    const size_t size_bytes = std::min(first.size(), second.size());
    if (size_bytes == 0) return;
    const StatePair states =
        compress_blocks({lanes[0].state, lanes[1].state}, first.first(size_bytes), second);
    for (size_t index = 0; index < lanes.size(); ++index) {
      if (lanes[index].get_blocks().empty()) continue;
      lanes[index].state = states[index];
      lanes[index].consume_bytes(size_bytes);
    }
  }
}

bool has_sha_instructions() {
  unsigned features = 0;
  unsigned unused = 0;
  return __get_cpuid_count(7, 0, &unused, &features, &unused, &unused) != 0 && (features & bit_SHA) != 0;
}

}  // namespace
}  // namespace rankcast
#endif

namespace rankcast {

std::vector<Digest> compute_sha256_batch(std::span<const ByteSpan> messages) {
  std::vector<Digest> digests(messages.size());
#ifdef __x86_64__
  static const bool kHasShaInstructions = has_sha_instructions();
  if (kHasShaInstructions && messages.size() > 1) {
    hash_in_two_lanes(messages, digests);
    return digests;
  }
#endif
  std::ranges::transform(messages, digests.begin(), compute_sha256);
  return digests;
}

}  // namespace rankcast
