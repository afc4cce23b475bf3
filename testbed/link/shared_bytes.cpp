#include "testbed/link/shared_bytes.hpp"

#include <new>

namespace rankcast::testbed {
namespace {

/// Exceeds the datagrams of a burst.
constexpr size_t kAcquiredReferenceCount = 256;

}  // namespace

SharedBytes::SharedBytes(size_t size_bytes)
    : buffer_(new(::operator new(sizeof(Buffer) + size_bytes)) Buffer{1}),
      size_bytes_(static_cast<uint32_t>(size_bytes)) {}

void SharedBytes::acquire_references(Buffer* buffer) {
  buffer->reference_count.fetch_add(kAcquiredReferenceCount, std::memory_order_relaxed);
  replace_spare_references({buffer, kAcquiredReferenceCount});
}

void SharedBytes::release_reference(Buffer* buffer) {
  if (buffer->reference_count.load(std::memory_order_acquire) == 1) {
    ::operator delete(buffer);
  } else {
    replace_spare_references({buffer, 1});
  }
}

void SharedBytes::replace_spare_references(SpareReferences references) {
  struct ThreadExitHandler {
    ~ThreadExitHandler() { release_references(std::exchange(thread_references, {})); }

    static void release_references(SpareReferences spares) {
      if (spares.buffer != nullptr &&
          spares.buffer->reference_count.fetch_sub(spares.count, std::memory_order_acq_rel) == spares.count)
        ::operator delete(spares.buffer);
    }
  };
  thread_local const ThreadExitHandler kHandler;
  ThreadExitHandler::release_references(std::exchange(thread_references, references));
}

}  // namespace rankcast::testbed
