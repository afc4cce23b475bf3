// A map from faces to values, for periodic scans of thousands of faces. A scan of a balanced tree costs one
// dependent cache miss per entry. See journal/worker-pauses.md.
#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

#include "base/prefetch.hpp"
#include "face/face_table.hpp"

namespace rankcast {

/// The visitors get `(face_id, value)` in the order of the ids, and must not add or remove entries.
template <class Value>
class FaceMap {
 public:
  /// Replaces the value of `face_id`, if it has one. The result is valid until its entry is removed.
  Value& set_value(FaceId face_id, Value value) {
    auto entry = find_position(face_id);
    if (entry == entries_.end() || entry->face_id != face_id) entry = entries_.insert(entry, {face_id});
    if (!entry->value) ++value_count_;
    entry->value = std::make_unique<Value>(std::move(value));
    return *entry->value;
  }

  [[nodiscard]] Value* find_value(FaceId face_id) {
    const auto entry = find_position(face_id);
    return entry == entries_.end() || entry->face_id != face_id ? nullptr : entry->value.get();
  }

  void remove_entry(FaceId face_id) {
    if (find_value(face_id) == nullptr) return;
    find_position(face_id)->value.reset();
    // Erasing each entry at once would make the removal of all faces quadratic.
    if (--value_count_ <= entries_.size() / 2) erase_empty_entries();
  }

  [[nodiscard]] size_t get_size() const { return value_count_; }
  [[nodiscard]] bool is_empty() const { return value_count_ == 0; }

  void visit_values(const auto& visit_value) {
    visit_batches([](std::span<const FaceId> /*face_ids*/) {}, visit_value);
  }

  /// Also prefetches the state of each face in `faces`.
  void visit_faces(const FaceTable& faces, const auto& visit_value) {
    visit_batches([&faces](std::span<const FaceId> face_ids) { faces.prefetch_faces(face_ids); },
                  visit_value);
  }

 private:
  struct Entry {
    FaceId face_id{};
    std::unique_ptr<Value> value;  ///< Null after remove_entry().
  };

  auto find_position(FaceId face_id) {
    return std::ranges::lower_bound(entries_, face_id, {}, &Entry::face_id);
  }

  void erase_empty_entries() {
    std::erase_if(entries_, [](const Entry& entry) { return !entry.value; });
  }

  /// The cache misses of one batch overlap.
  void visit_batches(const auto& prefetch_batch, const auto& visit_value) {
    constexpr size_t kBatchSize = 32;
    if (value_count_ < entries_.size()) erase_empty_entries();
    std::array<FaceId, kBatchSize> face_ids{};
    for (size_t offset = 0; offset < entries_.size(); offset += kBatchSize) {
      const auto batch = std::span(entries_).subspan(offset, std::min(kBatchSize, entries_.size() - offset));
      std::ranges::transform(batch, face_ids.begin(), &Entry::face_id);
      for (const Entry& entry : batch) prefetch_object(*entry.value);
      prefetch_batch(std::span(face_ids).first(batch.size()));
      for (const Entry& entry : batch) visit_value(entry.face_id, *entry.value);
    }
  }

  std::vector<Entry> entries_;  // Sorted. A new face has the highest id, so it is appended.
  size_t value_count_ = 0;
};

}  // namespace rankcast
