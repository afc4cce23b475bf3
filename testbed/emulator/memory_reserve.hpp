// Touches the memory of the hash_sink clients during setup, because a page fault or an mprotect() call delays
// all clients of a thread. See journal/link-emulator.md.
#pragma once

#include "testbed/emulator/worker.hpp"

namespace rankcast::testbed {

struct MemoryEstimate {
  size_t pool_bytes = 0;  ///< Whole generations and packets in flight, for reserve_coding_buffers().
  size_t heap_bytes = 0;
};

/// Returns the peak memory of the local hash_sink clients.
MemoryEstimate estimate_client_memory(const EmulatorOptions& options);

/// Makes the allocator of this process grow its heaps in large steps, and keep freed memory.
void retain_heap_memory();

/// Makes `size_bytes` of the calling thread's heap resident. It requires retain_heap_memory().
void reserve_thread_heap(size_t size_bytes);

}  // namespace rankcast::testbed
