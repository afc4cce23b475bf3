// The lookup table and the eviction policy of both cache tiers (journal/cache-eviction.md).
// The generation that a current reader reaches last is evicted first. Among those that no reader approaches,
// it is the one with the fewest hits per time in the cache. Within a content, a lower retention class
// goes first. The victim's neighbors follow it, so that the cache holds few, long runs.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <functional>
#include <ranges>
#include <unordered_map>
#include <utility>

#include "base/identifiers.hpp"
#include "base/random.hpp"
#include "content/generation_set.hpp"
#include "tables/content_set.hpp"
#include "tables/reader_tracker.hpp"
#include "wire/protocol.hpp"

namespace rankcast {

/// This router's role for a generation in its peer group.
enum class RetentionClass : uint8_t {
  kReplica,
  kSuccessor,
  kFormerOwner,  ///< The new owner has not requested it yet, so it is still the group's only copy.
  kOwner,
};
using KeyPredicate = std::function<bool(const GenerationKey&)>;
using RetentionClassifier = std::function<RetentionClass(const GenerationKey&)>;

/// Several threads may call the const methods at once.
template <class Value>
class CacheIndex {
 public:
  CacheIndex(const ReaderTracker& readers, uint64_t seed) : readers_(&readers), random_(seed) {}

  void set_retention_classifier(RetentionClassifier classify_key) { classify_key_ = std::move(classify_key); }

  /// A key that `is_protected` accepts is evicted only if no other can be. An empty function protects none.
  void set_protected_keys(KeyPredicate is_protected) { is_protected_ = std::move(is_protected); }

  [[nodiscard]] const Value* find_value(const GenerationKey& key) const {
    const auto found = entries_.find(key);
    return found == entries_.end() || is_withdrawn(key.content_id) ? nullptr : &found->second.value;
  }
  [[nodiscard]] Value* find_mutable_value(const GenerationKey& key) {
    return const_cast<Value*>(find_value(key));
  }

  /// Like find_value(), but counts as a hit.
  [[nodiscard]] const Value* access_value(const GenerationKey& key, Role requester = Role::kRouter) const {
    const auto found = entries_.find(key);
    if (found == entries_.end() || is_withdrawn(key.content_id)) return nullptr;
    found->second.access_count.fetch_add(1, std::memory_order_relaxed);
    if (requester == Role::kRouter) found->second.is_only_copy.store(false, std::memory_order_relaxed);
    return &found->second.value;
  }

  /// Does nothing if `key` is present, or its content is withdrawn.
  void insert_value(const GenerationKey& key, Value value) {
    if (is_withdrawn(key.content_id)) return;
    const auto [position, is_new] = entries_.try_emplace(key);
    if (!is_new) return;
    position->second.value = std::move(value);
    position->second.insertion_number = insertion_count_++;
    samples_.add_item(*position);
    Content& content = contents_[key.content_id];
    content.generations.add_range({key.index, key.index + 1});
    content.get_items(position->second.retention_class).add_item(*position);
    update_retention_class(content, *position);
  }

  /// Returns the removed value, or nullopt if `key` is absent.
  std::optional<Value> remove_value(const GenerationKey& key) {
    auto node = entries_.extract(key);
    if (node.empty()) return std::nullopt;
    samples_.remove_entry(node.mapped());
    Content& content = contents_.at(node.key().content_id);
    content.get_items(node.mapped().retention_class).remove_entry(node.mapped());
    content.generations.remove_index(node.key().index);
    if (content.count_entries() == 0) {
      contents_.erase(node.key().content_id);
      withdrawn_content_ids_.erase(node.key().content_id);
    }
    return std::move(node.mapped().value);
  }

  /// Returns the least valuable of a sample of the entries that `is_evictable` accepts, or nullopt if it
  /// accepts none. It may run concurrently with the const methods.
  template <class Predicate>
  std::optional<GenerationKey> select_victim(const Predicate& is_evictable) {
    const auto is_item_evictable = [&](const Item* item) { return is_evictable(item->second.value); };
    if (is_protected_) {
      if (const auto victim = select_victim_item(
              [&](const Item* item) { return is_item_evictable(item) && !is_protected_(item->first); }))
        return victim;
    }
    return select_victim_item(is_item_evictable);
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

  /// Makes the contents' entries absent at once. Removing them takes time in proportion to their number, so
  /// the owner does that in batches, with list_withdrawn_keys(). The withdrawal ends with the last entry.
  void withdraw_contents(const ContentSet& content_ids) {
    for (const ContentId& content_id : content_ids) {
      if (!contents_.contains(content_id)) continue;
      withdrawn_content_ids_.insert(content_id);
      contents_.at(content_id).generations = {};  // Each removal would split one of its ranges.
    }
  }
  [[nodiscard]] bool is_withdrawn(const ContentId& content_id) const {
    return withdrawn_content_ids_.contains(content_id);
  }

  /// Returns the next batch, whose removal takes about 1 ms.
  [[nodiscard]] std::vector<GenerationKey> list_withdrawn_keys() const {
    return list_keys(withdrawn_content_ids_, kRemovalBatchSize);
  }
  [[nodiscard]] size_t count_withdrawn_keys() const {
    size_t count = 0;
    for (const ContentId& content_id : withdrawn_content_ids_)
      count += contents_.at(content_id).count_entries();
    return count;
  }

  [[nodiscard]] std::vector<GenerationKey> list_keys(const ContentSet& content_ids,
                                                     size_t max_count = SIZE_MAX) const {
    std::vector<GenerationKey> keys;
    for (const ContentId& content_id : content_ids) {
      const auto content = contents_.find(content_id);
      if (content == contents_.end()) continue;
      for (const auto& item_set : content->second.items_by_class) {
        for (const Item* item : item_set.items) {
          if (keys.size() == max_count) return keys;
          keys.push_back(item->first);
        }
      }
    }
    return keys;
  }

  [[nodiscard]] ContentSet list_contents() const {
    ContentSet content_ids;
    for (const auto& [content_id, content] : contents_) content_ids.insert(content_id);
    return content_ids;
  }

  [[nodiscard]] bool has_content(const ContentId& content_id) const {
    return contents_.contains(content_id) && !is_withdrawn(content_id);
  }
  [[nodiscard]] GenerationSet get_generations(const ContentId& content_id) const {
    return has_content(content_id) ? contents_.at(content_id).generations : GenerationSet{};
  }

  /// Prevents the pauses of a growing hash table.
  void reserve_entries(size_t count) {
    entries_.reserve(count);
    samples_.items.reserve(count);
  }
  [[nodiscard]] size_t get_size() const { return entries_.size(); }

 private:
  static constexpr size_t kSampleSize = 32;
  static constexpr size_t kRemovalBatchSize = 512;

  /// The cache consists of this many to twice as many blocks, so one message can list all of its runs.
  static constexpr size_t kMinBlockCount = 64;

  struct Entry {
    Value value{};
    size_t sample_index = 0;
    size_t class_index = 0;
    RetentionClass retention_class = RetentionClass::kReplica;  ///< When the entry was last sampled.
    mutable std::atomic<bool> is_only_copy = false;             ///< See RetentionClass::kFormerOwner.
    uint64_t insertion_number = 0;
    mutable std::atomic<uint64_t> access_count = 1;
  };
  using Item = std::pair<const GenerationKey, Entry>;

  /// Entries with random access. Each stores its position in its member `kIndex`.
  template <auto kIndex>
  struct ItemSet {
    void add_item(Item& item) {
      item.second.*kIndex = items.size();
      items.push_back(&item);
    }

    void remove_entry(Entry& entry) {
      items.back()->second.*kIndex = entry.*kIndex;
      items[entry.*kIndex] = items.back();
      items.pop_back();
    }

    std::vector<Item*> items;
  };

  struct Content {
    GenerationSet generations;
    std::array<ItemSet<&Entry::class_index>, 4> items_by_class;

    [[nodiscard]] size_t count_entries() const {
      size_t count = 0;
      for (const auto& item_set : items_by_class) count += item_set.items.size();
      return count;
    }
    auto& get_items(RetentionClass retention_class) {
      return items_by_class[static_cast<size_t>(retention_class)];
    }
  };

  /// The neighbors of the last sampled victim. They follow it, except the most valuable ones.
  struct Block {
    ContentId content_id;
    GenerationRange range;
    double max_priority = 0;
  };

  template <class Predicate>
  std::optional<GenerationKey> select_victim_item(const Predicate& is_evictable) {
    if (const auto victim = select_victim_in_block(is_evictable)) return victim;
    const std::vector<Item*> candidates = sample_candidates(samples_.items, is_evictable);
    if (candidates.empty()) return std::nullopt;
    const GenerationKey& least_valuable_key = candidates.front()->first;
    Content& content = contents_.at(least_valuable_key.content_id);
    for (Item* item : candidates) {
      if (item->first.content_id == least_valuable_key.content_id) update_retention_class(content, *item);
    }
    // A sample of all entries would often miss a few replicas, and evict the group's only copy instead.
    for (const RetentionClass retention_class :
         {RetentionClass::kReplica, RetentionClass::kSuccessor, RetentionClass::kFormerOwner}) {
      for (Item* item : sample_candidates(content.get_items(retention_class).items, is_evictable)) {
        if (update_retention_class(content, *item) <= retention_class) return item->first;
      }
    }
    // A hash scatters the share of a peer anyway.
    if (content.get_items(RetentionClass::kOwner).items.size() < content.count_entries())
      return least_valuable_key;
    const auto block_size =
        static_cast<GenerationIndex>(std::bit_floor((entries_.size() / kMinBlockCount) | 1));
    const GenerationIndex begin = least_valuable_key.index / block_size * block_size;
    block_ = {least_valuable_key.content_id,
              {begin, begin + block_size},
              get_priority(*candidates[candidates.size() * 3 / 4])};
    return select_victim_in_block(is_evictable).value_or(least_valuable_key);
  }

  /// Removes the result, and the generations before it, from `block_`.
  template <class Predicate>
  std::optional<GenerationKey> select_victim_in_block(const Predicate& is_evictable) {
    const auto content = contents_.find(block_.content_id);
    while (content != contents_.end()) {
      const auto index = content->second.generations.find_next_member(block_.range.begin);
      if (!index || *index >= block_.range.end) break;
      block_.range.begin = *index + 1;
      Item& item = *entries_.find({block_.content_id, *index});
      if (is_evictable(&item) && get_priority(item) <= block_.max_priority) return item.first;
    }
    block_.range = {};
    return std::nullopt;
  }

  /// Returns a sample of the evictable items, the least valuable first. It is empty only if there is none.
  template <class Predicate>
  std::vector<Item*> sample_candidates(const std::vector<Item*>& items, const Predicate& is_evictable) {
    std::vector<std::pair<double, Item*>> candidates;
    for (size_t count = 0; count < kSampleSize && !items.empty(); ++count) {
      Item* item = items[random_.sample_below(items.size())];
      if (is_evictable(item)) candidates.emplace_back(get_priority(*item), item);
    }
    if (candidates.empty()) {
      const auto item = std::ranges::find_if(items, is_evictable);
      if (item != items.end()) return {*item};
    }
    std::ranges::stable_sort(candidates, {}, [](const auto& candidate) { return candidate.first; });
    const auto sorted_items = std::views::values(candidates);
    return {sorted_items.begin(), sorted_items.end()};
  }

  /// Returns the item's present class.
  RetentionClass update_retention_class(Content& content, Item& item) {
    RetentionClass& retention_class = item.second.retention_class;
    RetentionClass new_class = classify_key_ ? classify_key_(item.first) : RetentionClass::kOwner;
    if (new_class != RetentionClass::kOwner) {
      if (retention_class == RetentionClass::kOwner) item.second.is_only_copy = true;
      if (item.second.is_only_copy) new_class = RetentionClass::kFormerOwner;
    }
    if (new_class != retention_class) {
      content.get_items(std::exchange(retention_class, new_class)).remove_entry(item.second);
      content.get_items(new_class).add_item(item);
    }
    return new_class;
  }

  [[nodiscard]] double get_priority(const Item& item) const {
    const auto& [key, entry] = item;
    if (const auto distance = readers_->find_reader_distance(key)) return 1.0 / *distance;
    return -static_cast<double>(insertion_count_ - entry.insertion_number) /
           static_cast<double>(entry.access_count.load(std::memory_order_relaxed));
  }

  const ReaderTracker* readers_;
  RetentionClassifier classify_key_;
  KeyPredicate is_protected_;
  std::unordered_map<GenerationKey, Entry> entries_;
  ItemSet<&Entry::sample_index> samples_;  ///< Every entry.
  std::unordered_map<ContentId, Content> contents_;
  ContentSet withdrawn_content_ids_;
  Block block_;
  uint64_t insertion_count_ = 0;
  Random random_;
};

}  // namespace rankcast
