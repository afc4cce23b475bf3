#include "coding/coding_buffer.hpp"

#include <atomic>
#include <bit>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <utility>

#include "coding/kernel.hpp"
#include "coding/memory_pages.hpp"

namespace rankcast {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kBlockBytes = kGenerationBytes + kPageBytes;
static_assert(kKernelOverreadBytes + CodingBuffer::kMetadataBytes <= kPageBytes);

constexpr size_t kSlabBytes = size_t{64} << 20;  // A whole number of huge pages.
constexpr size_t kBlocksPerSlab = kSlabBytes / kBlockBytes;

/// The start of the first slab has small pages, so that a process with few buffers has a small resident set.
constexpr size_t kSmallPageRegionBytes = size_t{8} << 20;

/// Free blocks beyond this count return their pages to the kernel.
constexpr size_t kMaxResidentFreeBlocks = 128;

constexpr size_t kHugePageBytes = size_t{2} << 20;

/// A growing pool is resident this far beyond its used blocks. The maximum covers 13 ms at 20 Gbit/s.
constexpr size_t kMinPrefaultBlocks = 16;
constexpr size_t kMaxPrefaultBlocks = 128;
constexpr size_t kPrefaultBlocksPerSlab = 8;

class BlockPool {
 public:
  uint8_t* allocate_block() {
    const std::scoped_lock lock(mutex_);
    auto& blocks = resident_blocks_.empty() ? returned_blocks_ : resident_blocks_;
    if (blocks.empty()) return take_unused_block();
    if (&blocks == &returned_blocks_) count_returned_blocks(blocks.back(), -1);
    uint8_t* block = blocks.back();
    blocks.pop_back();
    return block;
  }

  /// Returns an empty region once a stop is requested.
  MutableByteSpan wait_for_prefault_region(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    has_prefault_thread_ = true;
    if (!prefault_condition_.wait(lock, stop_token, [this] { return needs_prefault(); })) return {};
    // A region ends with its huge page, because two threads that fault on the same page each clear one.
    uint8_t* const start = unused_blocks_[prefaulted_block_count_];
    uint8_t* const slab_end = std::prev(slabs_.upper_bound(start))->first + (kBlocksPerSlab * kBlockBytes);
    const size_t size_bytes = std::min<size_t>(
        kHugePageBytes - (std::bit_cast<uintptr_t>(start) % kHugePageBytes), slab_end - start);
    prefaulted_block_count_ += (size_bytes + kBlockBytes - 1) / kBlockBytes;
    if (needs_prefault()) prefault_condition_.notify_one();
    return {start, size_bytes};
  }

  void release_block(uint8_t* block) try {
    std::unique_lock lock(mutex_);
    if (resident_blocks_.size() < max_resident_free_blocks_) {
      resident_blocks_.push_back(block);
      return;
    }
    count_returned_blocks(block, 1);
    lock.unlock();
    advise_pages({block, kBlockBytes}, PageHint::kDiscard);
    lock.lock();
    returned_blocks_.push_back(block);
  } catch (const std::bad_alloc&) {
    return;  // A destructor calls this, so losing the block is the alternative to an abort.
  }

  void raise_resident_limit(size_t block_count) {
    const std::scoped_lock lock(mutex_);
    max_resident_free_blocks_ += block_count;
  }

 private:
  struct Slab {
    MutableByteSpan huge_pages;
    int returned_block_count = 0;
  };

  [[nodiscard]] size_t get_prefault_block_count() const {
    return has_prefault_thread_
               ? std::clamp(slabs_.size() * kPrefaultBlocksPerSlab, kMinPrefaultBlocks, kMaxPrefaultBlocks)
               : 0;
  }

  [[nodiscard]] bool needs_prefault() const {
    return prefaulted_block_count_ < std::min(get_prefault_block_count(), unused_blocks_.size());
  }

  uint8_t* take_unused_block() {
    if (unused_blocks_.size() <= get_prefault_block_count()) map_slab();
    uint8_t* block = unused_blocks_.front();
    unused_blocks_.pop_front();
    if (prefaulted_block_count_ > 0) --prefaulted_block_count_;
    if (needs_prefault()) prefault_condition_.notify_one();
    return block;
  }

  /// A slab has no new huge pages while it has returned blocks, which the kernel would make resident again.
  void count_returned_blocks(uint8_t* block, int increment) {
    Slab& slab = std::prev(slabs_.upper_bound(block))->second;
    if (slab.returned_block_count == 0) advise_pages(slab.huge_pages, PageHint::kAvoidHugePages);
    slab.returned_block_count += increment;
    if (slab.returned_block_count == 0) advise_pages(slab.huge_pages, PageHint::kUseHugePages);
  }

  void map_slab() {
    uint8_t* slab = allocate_pages(kSlabBytes);
    const MutableByteSpan huge_pages =
        MutableByteSpan(slab, kSlabBytes).subspan(slabs_.empty() ? kSmallPageRegionBytes : 0);
    advise_pages(huge_pages, PageHint::kUseHugePages);
    slabs_[slab].huge_pages = huge_pages;
    for (size_t index = 0; index < kBlocksPerSlab; ++index) {
      unused_blocks_.push_back(slab + (index * kBlockBytes));
    }
  }

  std::mutex mutex_;
  std::vector<uint8_t*> resident_blocks_;
  std::vector<uint8_t*> returned_blocks_;  ///< Their pages were returned to the kernel.
  std::deque<uint8_t*> unused_blocks_;
  std::map<uint8_t*, Slab> slabs_;
  size_t prefaulted_block_count_ = 0;  ///< Of the first unused blocks. A thread may still be working on them.
  bool has_prefault_thread_ = false;
  std::condition_variable_any prefault_condition_;
  size_t max_resident_free_blocks_ = kMaxResidentFreeBlocks;
};

BlockPool& get_block_pool() {
  // Never destroyed: objects with static storage duration may own buffers.
  static auto* const pool = new BlockPool;
  return *pool;
}

std::atomic<size_t> live_buffer_bytes = 0;

std::atomic<bool> is_heap_trimming_enabled = false;

void trim_heap_after_release(size_t size_bytes) {
  constexpr size_t kMinTrimBytes = size_t{8} << 20;
  constexpr size_t kLiveBytesPerTrimByte = 32;
  static std::atomic<size_t> released_bytes = 0;
  if (!is_heap_trimming_enabled) return;
  released_bytes += size_bytes;
  if (released_bytes < std::max(kMinTrimBytes, get_live_buffer_bytes() / kLiveBytesPerTrimByte)) return;
  released_bytes = 0;
  trim_heap();
}

uint8_t* allocate_bytes(size_t size_bytes) {
  return size_bytes == kGenerationBytes ? get_block_pool().allocate_block()
                                        : new uint8_t[size_bytes + kKernelOverreadBytes];
}

}  // namespace

CodingBuffer::CodingBuffer(size_t size_bytes) : bytes_(allocate_bytes(size_bytes), Deleter{size_bytes}) {
  live_buffer_bytes.fetch_add(size_bytes, std::memory_order_relaxed);
}

void* CodingBuffer::find_metadata() const {
  return get_bytes().size() == kGenerationBytes ? bytes_.get() + kBlockBytes - kMetadataBytes : nullptr;
}

void CodingBuffer::Deleter::operator()(uint8_t* bytes) const {
  live_buffer_bytes.fetch_sub(size_bytes, std::memory_order_relaxed);
  if (size_bytes == kGenerationBytes) {
    get_block_pool().release_block(bytes);
  } else {
    delete[] bytes;
    trim_heap_after_release(size_bytes);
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

void prefault_coding_buffers(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const MutableByteSpan region = get_block_pool().wait_for_prefault_region(stop_token);
    advise_pages(region, PageHint::kPopulate);
  }
}

void enable_heap_trimming() { is_heap_trimming_enabled = true; }

size_t get_live_buffer_bytes() { return live_buffer_bytes.load(std::memory_order_relaxed); }

}  // namespace rankcast
