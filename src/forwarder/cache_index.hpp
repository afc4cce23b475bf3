// The lookup table and the eviction policy of both cache tiers (journal/cache-eviction.md).
// The generation that a current reader reaches last is evicted first. Among those that no reader approaches,
// it is the one with the fewest hits per time in the cache. Within a content, the generations that a peer
// owns go first.
#pragma once

#include <atomic>
#include <functional>
#include <unordered_map>

#include "base/identifiers.hpp"
#include "base/random.hpp"
#include "forwarder/content_set.hpp"
#include "forwarder/reader_tracker.hpp"

namespace rankcast {

/// Returns whether another router of the peer group keeps the generation.
using ReplicaPredicate = std::function<bool(const GenerationKey&)>;

/// Several threads may call the const methods at once.
template <class Value>
class CacheIndex {
 public:
  CacheIndex(const ReaderTracker& readers, uint64_t seed) : readers_(&readers), random_(seed) {}

  void set_replica_predicate(ReplicaPredicate is_replica) { is_replica_ = std::move(is_replica); }

  [[nodiscard]] const Value* find_value(const GenerationKey& key) const {
    const auto found = entries_.find(key);
    return found == entries_.end() ? nullptr : &found->second.value;
  }

  /// Like find_value(), but counts as a hit.
  [[nodiscard]] const Value* access_value(const GenerationKey& key) const {
    const auto found = entries_.find(key);
    if (found == entries_.end()) return nullptr;
    found->second.access_count.fetch_add(1, std::memory_order_relaxed);
    return &found->second.value;
  }

  /// Does nothing if `key` is present.
  void insert_value(const GenerationKey& key, Value value) {
    const auto [position, is_new] = entries_.try_emplace(key);
    if (!is_new) return;
    position->second.value = std::move(value);
    position->second.insertion_number = insertion_count_++;
    position->second.sample_index = samples_.size();
    samples_.push_back(&*position);
    ++entry_counts_[key.content_id];
  }

  /// Returns the removed value, or nullopt if `key` is absent.
  std::optional<Value> remove_value(const GenerationKey& key) {
    auto node = entries_.extract(key);
    if (node.empty()) return std::nullopt;
    samples_.back()->second.sample_index = node.mapped().sample_index;
    samples_[node.mapped().sample_index] = samples_.back();
    samples_.pop_back();
    if (--entry_counts_.at(key.content_id) == 0) entry_counts_.erase(key.content_id);
    return std::move(node.mapped().value);
  }

  /// Returns the least valuable of a sample of the entries that `is_evictable` accepts, or nullopt if it
  /// accepts none. It may run concurrently with the const methods.
  template <class Predicate>
  std::optional<GenerationKey> select_victim(Predicate is_evictable) {
    std::vector<std::pair<double, const GenerationKey*>> candidates;
    for (size_t count = 0; count < kSampleSize && !samples_.empty(); ++count) {
      const Item* item = samples_[random_.sample_below(samples_.size())];
      if (is_evictable(item->second.value)) candidates.emplace_back(get_priority(*item), &item->first);
    }
    std::ranges::stable_sort(candidates, {}, [](const auto& candidate) { return candidate.first; });
    for (const auto& [priority, key] : candidates) {
      if (is_replica_ && key->content_id == candidates.front().second->content_id && is_replica_(*key))
        return *key;
    }
    if (!candidates.empty()) return *candidates.front().second;
    for (const Item* item : samples_) {
      if (is_evictable(item->second.value)) return item->first;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::vector<GenerationKey> list_keys(const ContentSet& content_ids) const {
    std::vector<GenerationKey> keys;
    if (std::ranges::none_of(content_ids, [&](const ContentId& id) { return entry_counts_.contains(id); }))
      return keys;
    for (const Item* item : samples_) {
      if (content_ids.contains(item->first.content_id)) keys.push_back(item->first);
    }
    return keys;
  }

  [[nodiscard]] ContentSet list_contents() const {
    ContentSet content_ids;
    for (const auto& [content_id, entry_count] : entry_counts_) content_ids.insert(content_id);
    return content_ids;
  }

  [[nodiscard]] bool has_content(const ContentId& content_id) const {
    return entry_counts_.contains(content_id);
  }
  [[nodiscard]] size_t get_size() const { return entries_.size(); }

 private:
  static constexpr size_t kSampleSize = 32;

  struct Entry {
    Value value{};
    size_t sample_index = 0;
    uint64_t insertion_number = 0;
    mutable std::atomic<uint64_t> access_count = 1;
  };
  using Item = std::pair<const GenerationKey, Entry>;

  [[nodiscard]] double get_priority(const Item& item) const {
    const auto& [key, entry] = item;
    if (const auto distance = readers_->find_reader_distance(key)) return 1.0 / *distance;
    return -static_cast<double>(insertion_count_ - entry.insertion_number) /
           static_cast<double>(entry.access_count.load(std::memory_order_relaxed));
  }

  const ReaderTracker* readers_;
  ReplicaPredicate is_replica_;
  std::unordered_map<GenerationKey, Entry> entries_;
  std::vector<Item*> samples_;  ///< Every entry, for random access.
  std::unordered_map<ContentId, size_t> entry_counts_;
  uint64_t insertion_count_ = 0;
  Random random_;
};

}  // namespace rankcast
