// Hints that start loading memory into the CPU cache.
#pragma once

#include <cstddef>

namespace rankcast {

inline constexpr size_t kCacheLineBytes = 64;

/// `size_bytes` is positive.
inline void prefetch_memory(const void* address, size_t size_bytes) {
  constexpr int kSecondLevelCache = 2;
  const auto* bytes = static_cast<const char*>(address);
  for (size_t offset = 0; offset < size_bytes; offset += kCacheLineBytes)
    __builtin_prefetch(bytes + offset, 0, kSecondLevelCache);
  __builtin_prefetch(bytes + size_bytes - 1, 0, kSecondLevelCache);
  // GCC removes the calls of a function whose only effects are prefetches.
  asm volatile("");
}

template <class Object>
void prefetch_object(const Object& object) {
  prefetch_memory(static_cast<const void*>(&object), sizeof(Object));
}

}  // namespace rankcast
