// The bytes of an object. Each block is its own SplitMix64 stream, so any range is produced without storage.
#include <cstring>

#include "base/random.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kBlockBytes = 4096;

using Block = std::array<uint64_t, kBlockBytes / sizeof(uint64_t)>;

[[gnu::always_inline]] inline void fill_block(Random random, Block& block) {
  for (uint64_t& word : block) word = random();
}

#ifdef __x86_64__
/// The compiler computes eight words at a time. Otherwise the check of a console's output costs a third of
/// its hash.
[[gnu::target("avx512f,avx512dq")]] void fill_block_with_vectors(Random random, Block& block) {
  fill_block(random, block);
}
#endif

void generate_block(Random random, Block& block) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512dq")) {
    fill_block_with_vectors(random, block);
    return;
  }
#endif
  fill_block(random, block);
}

/// Calls `visit(position, bytes, size_bytes)` for consecutive parts of the range, while it returns true.
template <class Visitor>
bool visit_blocks(const ContentObject& object, uint64_t offset, size_t size_bytes, const Visitor& visit) {
  alignas(64) Block block{};
  for (size_t position = 0; position < size_bytes;) {
    generate_block(Random(Random(object.seed + ((offset + position) / kBlockBytes))()), block);
    const size_t block_offset = (offset + position) % kBlockBytes;
    const size_t part_bytes = std::min(kBlockBytes - block_offset, size_bytes - position);
    if (!visit(position, reinterpret_cast<const uint8_t*>(block.data()) + block_offset, part_bytes))
      return false;
    position += part_bytes;
  }
  return true;
}

}  // namespace

void generate_object_bytes(const ContentObject& object, uint64_t offset, MutableByteSpan destination) {
  visit_blocks(object, offset, destination.size(),
               [&](size_t position, const uint8_t* bytes, size_t size_bytes) {
                 std::memcpy(&destination[position], bytes, size_bytes);
                 return true;
               });
}

bool matches_object_bytes(const ContentObject& object, uint64_t offset, ByteSpan bytes) {
  return offset + bytes.size() <= object.size_bytes &&
         visit_blocks(object, offset, bytes.size(),
                      [&](size_t position, const uint8_t* expected, size_t size_bytes) {
                        return std::memcmp(&bytes[position], expected, size_bytes) == 0;
                      });
}

}  // namespace rankcast::testbed
