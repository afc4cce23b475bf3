#include "coding/coding_buffer.hpp"

#include <sys/mman.h>

#include <atomic>
#include <mutex>
#include <new>

#include "coding/kernel.hpp"

namespace rankcast {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kBlockBytes = kGenerationBytes + kPageBytes;
static_assert(kKernelOverreadBytes <= kPageBytes);

constexpr size_t kBlocksPerSlab = 512;  // A whole number of 2 MiB pages.
constexpr size_t kSlabBytes = kBlocksPerSlab * kBlockBytes;

/// The start of the first slab has small pages, so that a process with few buffers has a small resident set.
constexpr size_t kSmallPageRegionBytes = size_t{8} << 20;

/// Free blocks beyond this count return their pages to the kernel.
constexpr size_t kMaxResidentFreeBlocks = 128;

class BlockPool {
 public:
  uint8_t* allocate_block() {
    const std::scoped_lock lock(mutex_);
    if (resident_blocks_.empty() && nonresident_blocks_.empty()) {
      map_slab();
    }
    auto& blocks = resident_blocks_.empty() ? nonresident_blocks_ : resident_blocks_;
    uint8_t* block = blocks.back();
    blocks.pop_back();
    return block;
  }

  void release_block(uint8_t* block) {
    std::unique_lock lock(mutex_);
    if (resident_blocks_.size() < max_resident_free_blocks_) {
      resident_blocks_.push_back(block);
      return;
    }
    lock.unlock();
    madvise(block, kBlockBytes, MADV_DONTNEED);
    lock.lock();
    nonresident_blocks_.push_back(block);
  }

  void raise_resident_limit(size_t block_count) {
    const std::scoped_lock lock(mutex_);
    max_resident_free_blocks_ += block_count;
  }

 private:
  void map_slab() {
    void* mapping = mmap(nullptr, kSlabBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping == MAP_FAILED) {
      throw std::bad_alloc();
    }
    auto* slab = static_cast<uint8_t*>(mapping);
    const size_t huge_page_offset = slab_count_++ == 0 ? kSmallPageRegionBytes : 0;
    madvise(slab + huge_page_offset, kSlabBytes - huge_page_offset, MADV_HUGEPAGE);
    for (size_t index = kBlocksPerSlab; index-- > 0;) {
      nonresident_blocks_.push_back(slab + (index * kBlockBytes));
    }
  }

  std::mutex mutex_;
  std::vector<uint8_t*> resident_blocks_;
  std::vector<uint8_t*> nonresident_blocks_;
  size_t slab_count_ = 0;
  size_t max_resident_free_blocks_ = kMaxResidentFreeBlocks;
};

BlockPool& get_block_pool() {
  // Never destroyed: objects with static storage duration may own buffers.
  static auto* const pool = new BlockPool;
  return *pool;
}

std::atomic<size_t> live_buffer_bytes = 0;

uint8_t* allocate_bytes(size_t size_bytes) {
  return size_bytes == kGenerationBytes ? get_block_pool().allocate_block()
                                        : new uint8_t[size_bytes + kKernelOverreadBytes];
}

}  // namespace

CodingBuffer::CodingBuffer(size_t size_bytes) : bytes_(allocate_bytes(size_bytes), Deleter{size_bytes}) {
  live_buffer_bytes.fetch_add(size_bytes, std::memory_order_relaxed);
}

void CodingBuffer::Deleter::operator()(uint8_t* bytes) const {
  live_buffer_bytes.fetch_sub(size_bytes, std::memory_order_relaxed);
  if (size_bytes == kGenerationBytes) {
    get_block_pool().release_block(bytes);
  } else {
    delete[] bytes;
  }
}

void reserve_coding_buffers(size_t size_bytes) {
  std::vector<CodingBuffer> buffers(size_bytes / kGenerationBytes);
  get_block_pool().raise_resident_limit(buffers.size());
  for (CodingBuffer& buffer : buffers) {
    buffer = CodingBuffer(kGenerationBytes);
    std::ranges::fill(buffer.get_bytes(), 0);
  }
}

size_t get_live_buffer_bytes() { return live_buffer_bytes.load(std::memory_order_relaxed); }

}  // namespace rankcast
