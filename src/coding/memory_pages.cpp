#include "coding/memory_pages.hpp"

#ifdef __linux__
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>
#endif

#include <array>
#include <memory>
#include <new>

namespace rankcast {

#ifdef __linux__
uint8_t* allocate_pages(size_t size_bytes) {
  void* mapping = ::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  return static_cast<uint8_t*>(mapping);
}

void advise_pages(MutableByteSpan region, PageHint hint) {
  constexpr std::array kAdvice{MADV_DONTNEED, MADV_POPULATE_WRITE, MADV_HUGEPAGE, MADV_NOHUGEPAGE};
  // ARM64 can have pages of 16 or 64 KiB, and madvise() would round the size up into the next buffer.
  static const auto kPageBytes = static_cast<size_t>(::sysconf(_SC_PAGESIZE));
  void* start = region.data();
  size_t size_bytes = region.size();
  if (std::align(kPageBytes, kPageBytes, start, size_bytes) == nullptr) return;
  ::madvise(start, size_bytes - (size_bytes % kPageBytes), kAdvice.at(static_cast<size_t>(hint)));
}

void trim_heap() { ::malloc_trim(0); }
#else
uint8_t* allocate_pages(size_t size_bytes) {
  return static_cast<uint8_t*>(::operator new(size_bytes, std::align_val_t{4096}));
}
void advise_pages(MutableByteSpan /*region*/, PageHint /*hint*/) {}
void trim_heap() {}
#endif

}  // namespace rankcast
