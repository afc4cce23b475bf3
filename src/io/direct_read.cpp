#include "io/direct_read.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <memory>

namespace rankcast {
namespace {

constexpr size_t kDirectBlockBytes = 4096;
constexpr size_t kMaxBounceBlockCount = 1024;

struct alignas(kDirectBlockBytes) DirectBlock {
  std::array<uint8_t, kDirectBlockBytes> bytes;
};

}  // namespace

ssize_t pread_direct(int descriptor, void* buffer, size_t size_bytes, off_t offset) {
  const size_t skipped_bytes = static_cast<size_t>(offset) % kDirectBlockBytes;
  if ((reinterpret_cast<uintptr_t>(buffer) | size_bytes | skipped_bytes) % kDirectBlockBytes == 0)
    return ::pread(descriptor, buffer, size_bytes, offset);
  const size_t block_count = std::min(
      (skipped_bytes + size_bytes + kDirectBlockBytes - 1) / kDirectBlockBytes, kMaxBounceBlockCount);
  // NOLINTNEXTLINE(*-avoid-c-arrays): std::vector would zero the blocks
  const auto blocks = std::make_unique_for_overwrite<DirectBlock[]>(block_count);
  const ssize_t read_bytes = ::pread(descriptor, blocks.get(), block_count * kDirectBlockBytes,
                                     offset - static_cast<off_t>(skipped_bytes));
  if (read_bytes < 0) return read_bytes;
  if (static_cast<size_t>(read_bytes) <= skipped_bytes) return 0;
  const size_t copied_bytes = std::min(size_bytes, static_cast<size_t>(read_bytes) - skipped_bytes);
  std::memcpy(buffer, reinterpret_cast<const uint8_t*>(blocks.get()) + skipped_bytes, copied_bytes);
  return static_cast<ssize_t>(copied_bytes);
}

}  // namespace rankcast
