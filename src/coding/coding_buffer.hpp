// Memory for payload bytes. Buffers of a whole generation come from a thread-safe, process-wide pool, so that
// steady traffic causes no page faults.
#pragma once

#include <memory>
#include <stop_token>

#include "base/bytes.hpp"

namespace rankcast {

/// Uninitialized bytes, followed by kKernelOverreadBytes readable bytes.
class CodingBuffer {
 public:
  static constexpr size_t kMetadataBytes = 1024;

  CodingBuffer() = default;
  explicit CodingBuffer(size_t size_bytes);

  /// Returns an empty span for a default-constructed or moved-from buffer.
  [[nodiscard]] MutableByteSpan get_bytes() const {
    return {bytes_.get(), bytes_ ? bytes_.get_deleter().size_bytes : 0};
  }

  /// Returns kMetadataBytes of uninitialized, aligned storage, or nullptr unless the size is
  /// kGenerationBytes.
  [[nodiscard]] void* find_metadata() const;

 private:
  struct Deleter {
    size_t size_bytes;
    void operator()(uint8_t* bytes) const;
  };

  std::unique_ptr<uint8_t, Deleter> bytes_;
};

/// Makes `size_bytes` more of the pool resident now, and keeps it resident while it is free. It moves page
/// faults, which can take 10 ms per huge page in a virtual machine, to the start of a process.
void reserve_coding_buffers(size_t size_bytes);

/// Keeps the next few MiB of a growing pool resident until a stop is requested, so that the page faults do
/// not stall the threads that allocate. Needs Linux 5.14, and has no effect before. Several threads may run
/// it.
void prefault_coding_buffers(const std::stop_token& stop_token);

/// Returns the memory of freed short buffers to the kernel from now on. They are on the heap, which the pool
/// cannot use, so a cache that moves from short to whole generations would otherwise hold both
/// (journal/router-memory.md). It trims the whole heap, so only the daemons turn it on.
void enable_heap_trimming();

/// Returns the total size of the buffers of all generations, partial generations and decoders in the process.
size_t get_live_buffer_bytes();

}  // namespace rankcast
