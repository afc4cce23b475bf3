// An ordered queue of deadlines, as a list of sorted arrays. Its owner reads the first entries before each
// wake-up, which in a balanced tree costs one cache miss per entry (journal/contended-router-cost.md).
#pragma once

#include <algorithm>
#include <vector>

#include "base/time.hpp"

namespace rankcast {

struct DeadlineKey {
  TimePoint deadline;
  uint64_t serial_number = 0;  ///< Orders equal deadlines by their insertion.

  auto operator<=>(const DeadlineKey&) const = default;
};

template <class Value>
class DeadlineQueue {
 public:
  struct Entry {
    DeadlineKey key;
    Value value;
  };

  /// Returns the key for remove_entry().
  DeadlineKey add_entry(TimePoint deadline, Value value) {
    const DeadlineKey key{deadline, next_serial_number_++};
    if (blocks_.empty()) blocks_.emplace_back();
    const auto block = find_block(key);
    block->entries.insert(find_position(*block, key), {key, value});
    if (block->entries.size() == kMaxBlockEntries) split_block(block);
    return key;
  }

  /// The entry must exist.
  void remove_entry(DeadlineKey key) {
    const auto block = find_block(key);
    block->entries.erase(find_position(*block, key));
    if (block->entries.empty()) blocks_.erase(block);
  }

  [[nodiscard]] bool is_empty() const { return blocks_.empty(); }

  /// The queue must not be empty.
  [[nodiscard]] const Entry& get_first_entry() const { return blocks_.front().entries.front(); }

  /// Calls `visit_entry` in the order of the keys, until it returns false.
  void visit_entries(const auto& visit_entry) const {
    for (const Block& block : blocks_) {
      for (const Entry& entry : block.entries) {
        if (!visit_entry(entry)) return;
      }
    }
  }

 private:
  static constexpr size_t kMaxBlockEntries = 64;

  /// Never empty.
  struct Block {
    DeadlineKey min_key;  ///< At most its keys, and above those of earlier blocks. Unused in the first block.
    std::vector<Entry> entries;
  };
  using BlockIterator = typename std::vector<Block>::iterator;

  BlockIterator find_block(DeadlineKey key) {
    return std::ranges::upper_bound(blocks_.begin() + 1, blocks_.end(), key, {}, &Block::min_key) - 1;
  }

  static auto find_position(Block& block, DeadlineKey key) {
    // Most removals concern the first entry.
    if (block.entries.empty() || key <= block.entries.front().key) return block.entries.begin();
    return std::ranges::lower_bound(block.entries, key, {}, &Entry::key);
  }

  void split_block(BlockIterator block) {
    const auto middle = block->entries.begin() + (kMaxBlockEntries / 2);
    Block upper_block{middle->key};
    upper_block.entries.reserve(kMaxBlockEntries);
    upper_block.entries.assign(middle, block->entries.end());
    block->entries.erase(middle, block->entries.end());
    blocks_.insert(block + 1, std::move(upper_block));
  }

  std::vector<Block> blocks_;
  uint64_t next_serial_number_ = 0;
};

}  // namespace rankcast
