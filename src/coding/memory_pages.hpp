// Memory for the pool of coding buffers. Only Linux has the hints; elsewhere the pool uses the C++ heap.
#pragma once

#include "base/bytes.hpp"

namespace rankcast {

/// Returns memory that is aligned to 4,096 bytes and never freed. Throws std::bad_alloc.
uint8_t* allocate_pages(size_t size_bytes);

enum class PageHint : uint8_t { kDiscard, kPopulate, kUseHugePages, kAvoidHugePages };

/// Affects only the pages that are entirely inside `region`.
void advise_pages(MutableByteSpan region, PageHint hint);

/// Returns the free pages of the heap to the kernel.
void trim_heap();

}  // namespace rankcast
