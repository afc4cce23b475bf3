#include "coding/coding_buffer.hpp"

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <utility>

#include "coding/kernel.hpp"
#include "coding/memory_pages.hpp"

namespace rankcast {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kBlockBytes = kGenerationBytes + kPageBytes;
static_assert(kKernelOverreadBytes <= kPageBytes);

constexpr size_t kSlabBytes = size_t{64} << 20;  // A whole number of huge pages.
constexpr size_t kBlocksPerSlab = kSlabBytes / kBlockBytes;

/// The start of the first slab has small pages, so that a process with few buffers has a small resident set.
constexpr size_t kSmallPageRegionBytes = size_t{8} << 20;

/// Free blocks beyond this count return their pages to the kernel.
constexpr size_t kMaxResidentFreeBlocks = 128;

/// About one huge page. Prefaulting skips the next step, because two threads that fault on the same page each
/// clear one.
constexpr size_t kPrefaultStepBlocks = 8;

class BlockPool {
 public:
  uint8_t* allocate_block() {
    const std::scoped_lock lock(mutex_);
    auto& reusable_blocks = resident_blocks_.empty() ? returned_blocks_ : resident_blocks_;
    auto& blocks = reusable_blocks.empty() ? unused_blocks_ : reusable_blocks;
    if (blocks.empty()) map_slab();
    if (&blocks == &returned_blocks_) count_returned_blocks(blocks.back(), -1);
    uint8_t* block = blocks.back();
    blocks.pop_back();
    if (&blocks == &unused_blocks_ && blocks.size() % kPrefaultStepBlocks == 0 &&
        blocks.size() > kPrefaultStepBlocks) {
      prefault_region_ = {block + ((1 + kPrefaultStepBlocks) * kBlockBytes),
                          kPrefaultStepBlocks * kBlockBytes};
      prefault_condition_.notify_one();
    }
    return block;
  }

  /// Returns an empty region once a stop is requested.
  MutableByteSpan wait_for_prefault_region(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    prefault_condition_.wait(lock, stop_token, [this] { return !prefault_region_.empty(); });
    return std::exchange(prefault_region_, {});
  }

  void release_block(uint8_t* block) {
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
    for (size_t index = kBlocksPerSlab; index-- > 0;) {
      unused_blocks_.push_back(slab + (index * kBlockBytes));
    }
  }

  std::mutex mutex_;
  std::vector<uint8_t*> resident_blocks_;
  std::vector<uint8_t*> returned_blocks_;  ///< Their pages were returned to the kernel.
  std::vector<uint8_t*> unused_blocks_;
  std::map<uint8_t*, Slab> slabs_;
  MutableByteSpan prefault_region_;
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
