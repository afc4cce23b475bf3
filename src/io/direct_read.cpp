#include "io/direct_read.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <memory>

namespace rankcast {
namespace {

constexpr size_t kDirectBlockBytes = 4096;
constexpr size_t kBounceBufferBytes = size_t{2} << 20;

/// One huge page is a single DMA segment, which at least doubles the rate; see journal/local-repair.md.
struct alignas(kBounceBufferBytes) BounceBuffer {
  BounceBuffer() { ::madvise(this, kBounceBufferBytes, MADV_HUGEPAGE); }
  std::array<uint8_t, kBounceBufferBytes> bytes;
};

}  // namespace

ssize_t pread_direct(int descriptor, void* buffer, size_t size_bytes, off_t offset) {
  const size_t skipped_bytes = static_cast<size_t>(offset) % kDirectBlockBytes;
  if ((reinterpret_cast<uintptr_t>(buffer) | size_bytes | skipped_bytes) % kDirectBlockBytes == 0)
    return ::pread(descriptor, buffer, size_bytes, offset);
  thread_local const auto bounce_buffer = std::make_unique<BounceBuffer>();
  const size_t block_count = (skipped_bytes + size_bytes + kDirectBlockBytes - 1) / kDirectBlockBytes;
  const ssize_t read_bytes = ::pread(descriptor, bounce_buffer->bytes.data(),
                                     std::min(block_count * kDirectBlockBytes, kBounceBufferBytes),
                                     offset - static_cast<off_t>(skipped_bytes));
  if (read_bytes < 0) return read_bytes;
  if (static_cast<size_t>(read_bytes) <= skipped_bytes) return 0;
  const size_t copied_bytes = std::min(size_bytes, static_cast<size_t>(read_bytes) - skipped_bytes);
  std::memcpy(buffer, &bounce_buffer->bytes[skipped_bytes], copied_bytes);
  return static_cast<ssize_t>(copied_bytes);
}

}  // namespace rankcast
