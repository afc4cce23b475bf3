// The lookup table and the eviction policy of both cache tiers (journal/cache-eviction.md).
// The generation that a current reader reaches last is evicted first. Among those that no reader approaches,
// it is the one with the fewest hits per time in the cache. Within a content, the generations that a peer
// owns go first.
#pragma once

#include <atomic>
#include <functional>
#include <ranges>
#include <unordered_map>
#include <utility>

#include "base/identifiers.hpp"
#include "base/random.hpp"
#include "tables/content_set.hpp"
#include "tables/reader_tracker.hpp"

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
    samples_.add_item(*position);
    Content& content = contents_[key.content_id];
    ++content.entry_count;
    if (is_replica(key)) content.replicas.add_item(*position);
  }

  /// Returns the removed value, or nullopt if `key` is absent.
  std::optional<Value> remove_value(const GenerationKey& key) {
    auto node = entries_.extract(key);
    if (node.empty()) return std::nullopt;
    samples_.remove_entry(node.mapped());
    Content& content = contents_.at(node.key().content_id);
    content.replicas.remove_entry(node.mapped());
    if (--content.entry_count == 0) contents_.erase(node.key().content_id);
    return std::move(node.mapped().value);
  }

  /// Returns the least valuable of a sample of the entries that `is_evictable` accepts, or nullopt if it
  /// accepts none. It may run concurrently with the const methods.
  template <class Predicate>
  std::optional<GenerationKey> select_victim(const Predicate& is_evictable) {
    const std::vector<Item*> candidates = sample_candidates(samples_.items, is_evictable);
    if (candidates.empty()) return std::nullopt;
    const ContentId& content_id = candidates.front()->first.content_id;
    // A sample of all entries would often miss a few replicas, and evict the group's only copy instead.
    auto& replicas = contents_.at(content_id).replicas;
    for (Item* item : sample_candidates(replicas.items, is_evictable)) {
      if (is_replica(item->first)) return item->first;
      replicas.remove_entry(item->second);
    }
    for (const Item* item : candidates) {
      if (item->first.content_id == content_id && is_replica(item->first)) return item->first;
    }
    return candidates.front()->first;
  }

  /// Returns the fraction of a sample of the entries that `is_evictable` accepts.
  template <class Predicate>
  double estimate_evictable_fraction(const Predicate& is_evictable) {
    size_t evictable_count = 0;
    for (size_t count = 0; count < kSampleSize && !entries_.empty(); ++count)
      evictable_count +=
          is_evictable(samples_.items[random_.sample_below(entries_.size())]->second.value) ? 1 : 0;
    return static_cast<double>(evictable_count) / kSampleSize;
  }

  [[nodiscard]] std::vector<GenerationKey> list_keys(const ContentSet& content_ids) const {
    std::vector<GenerationKey> keys;
    if (std::ranges::none_of(content_ids, [&](const ContentId& id) { return contents_.contains(id); }))
      return keys;
    for (const Item* item : samples_.items) {
      if (content_ids.contains(item->first.content_id)) keys.push_back(item->first);
    }
    return keys;
  }

  [[nodiscard]] ContentSet list_contents() const {
    ContentSet content_ids;
    for (const auto& [content_id, content] : contents_) content_ids.insert(content_id);
    return content_ids;
  }

  [[nodiscard]] bool has_content(const ContentId& content_id) const { return contents_.contains(content_id); }
  [[nodiscard]] size_t get_size() const { return entries_.size(); }

 private:
  static constexpr size_t kSampleSize = 32;
  static constexpr size_t kNoIndex = SIZE_MAX;

  struct Entry {
    Value value{};
    size_t sample_index = kNoIndex;
    size_t replica_index = kNoIndex;
    uint64_t insertion_number = 0;
    mutable std::atomic<uint64_t> access_count = 1;
  };
  using Item = std::pair<const GenerationKey, Entry>;

  /// Entries with random access. Each stores its position in its member `kIndex`.
  template <size_t Entry::* kIndex>
  struct ItemSet {
    void add_item(Item& item) {
      item.second.*kIndex = items.size();
      items.push_back(&item);
    }

    void remove_entry(Entry& entry) {
      if (entry.*kIndex == kNoIndex) return;
      items.back()->second.*kIndex = entry.*kIndex;
      items[std::exchange(entry.*kIndex, kNoIndex)] = items.back();
      items.pop_back();
    }

    std::vector<Item*> items;
  };

  struct Content {
    size_t entry_count = 0;
    ItemSet<&Entry::replica_index> replicas;  ///< Those that a peer owned when they were inserted.
  };

  /// Returns a sample of the evictable items, the least valuable first. It is empty only if there is none.
  template <class Predicate>
  std::vector<Item*> sample_candidates(const std::vector<Item*>& items, const Predicate& is_evictable) {
    std::vector<std::pair<double, Item*>> candidates;
    for (size_t count = 0; count < kSampleSize && !items.empty(); ++count) {
      Item* item = items[random_.sample_below(items.size())];
      if (is_evictable(item->second.value)) candidates.emplace_back(get_priority(*item), item);
    }
    if (candidates.empty()) {
      const auto item =
          std::ranges::find_if(items, [&](const Item* other) { return is_evictable(other->second.value); });
      if (item != items.end()) return {*item};
    }
    std::ranges::stable_sort(candidates, {}, [](const auto& candidate) { return candidate.first; });
    const auto sorted_items = std::views::values(candidates);
    return {sorted_items.begin(), sorted_items.end()};
  }

  [[nodiscard]] bool is_replica(const GenerationKey& key) const { return is_replica_ && is_replica_(key); }

  [[nodiscard]] double get_priority(const Item& item) const {
    const auto& [key, entry] = item;
    if (const auto distance = readers_->find_reader_distance(key)) return 1.0 / *distance;
    return -static_cast<double>(insertion_count_ - entry.insertion_number) /
           static_cast<double>(entry.access_count.load(std::memory_order_relaxed));
  }

  const ReaderTracker* readers_;
  ReplicaPredicate is_replica_;
  std::unordered_map<GenerationKey, Entry> entries_;
  ItemSet<&Entry::sample_index> samples_;  ///< Every entry.
  std::unordered_map<ContentId, Content> contents_;
  uint64_t insertion_count_ = 0;
  Random random_;
};

}  // namespace rankcast
