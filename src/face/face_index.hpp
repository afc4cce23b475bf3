// A hash table with linear probing for the faces of a table. Each packet needs a lookup, which costs one
// cache miss here and three in std::unordered_map (journal/router-profile.md).
#pragma once

#include <utility>
#include <vector>

#include "base/random.hpp"

namespace rankcast {

/// `Key` is an integer type or an enumeration, and `Pointer` is a raw or smart pointer.
template <class Key, class Pointer>
class FaceIndex {
 public:
  /// `hash_seed` is secret, so that a neighbor cannot select keys that form one long probe sequence.
  explicit FaceIndex(uint64_t hash_seed) : hash_seed_(hash_seed) {}

  /// Returns false if `key` is in use. `pointer` is not null.
  bool add_entry(Key key, Pointer pointer) {
    if (find_pointer(key)) return false;
    if (2 * ++entry_count_ > slots_.size()) double_capacity();
    slots_[find_slot_index(key)] = {key, std::move(pointer)};
    return true;
  }

  /// Returns a null pointer if `key` has no entry.
  [[nodiscard]] const Pointer& find_pointer(Key key) const { return slots_[find_slot_index(key)].pointer; }

  /// Returns the pointer of `key`, which must have an entry.
  Pointer remove_entry(Key key) {
    size_t empty_index = find_slot_index(key);
    Pointer pointer = std::exchange(slots_[empty_index].pointer, nullptr);
    --entry_count_;
    // A search ends at an empty slot, so each entry whose probe sequence crosses that slot moves into it.
    for (size_t index = wrap_index(empty_index + 1); slots_[index].pointer; index = wrap_index(index + 1)) {
      if (wrap_index(index - hash_key(slots_[index].key)) < wrap_index(index - empty_index)) continue;
      std::swap(slots_[empty_index], slots_[index]);
      empty_index = index;
    }
    return pointer;
  }

  [[nodiscard]] size_t get_size() const { return entry_count_; }

  /// The order is unspecified.
  [[nodiscard]] std::vector<Key> list_keys() const {
    std::vector<Key> keys;
    keys.reserve(entry_count_);
    for (const Slot& slot : slots_) {
      if (slot.pointer) keys.push_back(slot.key);
    }
    return keys;
  }

 private:
  static constexpr size_t kMinSlotCount = 4;

  struct Slot {
    Key key{};
    Pointer pointer{};  ///< Null in an empty slot.
  };

  [[nodiscard]] size_t hash_key(Key key) const {
    return wrap_index(Random(static_cast<uint64_t>(key) ^ hash_seed_)());
  }

  [[nodiscard]] size_t wrap_index(size_t index) const { return index & (slots_.size() - 1); }

  /// Returns the slot of `key`, or the empty slot that it would get.
  [[nodiscard]] size_t find_slot_index(Key key) const {
    size_t index = hash_key(key);
    while (slots_[index].pointer && slots_[index].key != key) index = wrap_index(index + 1);
    return index;
  }

  void double_capacity() {
    std::vector<Slot> old_slots = std::exchange(slots_, std::vector<Slot>(2 * slots_.size()));
    for (Slot& slot : old_slots) {
      if (slot.pointer) slots_[find_slot_index(slot.key)] = std::move(slot);
    }
  }

  uint64_t hash_seed_;
  std::vector<Slot> slots_ = std::vector<Slot>(kMinSlotCount);  // A power of 2, and at least half empty.
  size_t entry_count_ = 0;
};

}  // namespace rankcast
