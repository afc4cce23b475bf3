#include "testbed/workload/content_generator.hpp"

#include <openssl/evp.h>

#include <cstring>

#include "base/result.hpp"
#include "base/serialization.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kBlockBytes = 16;
constexpr size_t kChunkBytes = 8192;
constexpr std::array<uint8_t, kChunkBytes> kZeros{};

std::array<uint8_t, kBlockBytes> make_block(uint64_t high, uint64_t low) {
  std::array<uint8_t, kBlockBytes> block{};
  store_big_endian(block.data(), high, sizeof high);
  store_big_endian(block.data() + sizeof high, low, sizeof low);
  return block;
}

}  // namespace

ContentGenerator::ContentGenerator(uint64_t seed, uint64_t object_index)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  const auto key = make_block(seed, object_index);
  RANKCAST_ASSERT(EVP_EncryptInit_ex(context_.get(), EVP_aes_128_ctr(), nullptr, key.data(), nullptr) == 1);
}

void ContentGenerator::generate_bytes(uint64_t offset, MutableByteSpan destination) {
  seek_to(offset);
  for (size_t position = 0; position < destination.size(); position += kChunkBytes) {
    const size_t size_bytes = std::min(kChunkBytes, destination.size() - position);
    apply_key_stream(ByteSpan(kZeros).first(size_bytes), &destination[position]);
  }
}

bool ContentGenerator::matches_bytes(uint64_t offset, ByteSpan bytes) {
  seek_to(offset);
  std::array<uint8_t, kChunkBytes> difference{};
  for (size_t position = 0; position < bytes.size(); position += kChunkBytes) {
    const size_t size_bytes = std::min(kChunkBytes, bytes.size() - position);
    apply_key_stream(bytes.subspan(position, size_bytes), difference.data());
    if (std::memcmp(difference.data(), kZeros.data(), size_bytes) != 0) return false;
  }
  return true;
}

void ContentGenerator::seek_to(uint64_t offset) {
  auto block = make_block(0, offset / kBlockBytes);
  RANKCAST_ASSERT(EVP_EncryptInit_ex(context_.get(), nullptr, nullptr, nullptr, block.data()) == 1);
  apply_key_stream(ByteSpan(kZeros).first(offset % kBlockBytes), block.data());
}

void ContentGenerator::apply_key_stream(ByteSpan input, uint8_t* output) {
  int output_size = 0;
  RANKCAST_ASSERT(EVP_EncryptUpdate(context_.get(), output, &output_size, input.data(),
                                    static_cast<int>(input.size())) == 1);
}

}  // namespace rankcast::testbed
