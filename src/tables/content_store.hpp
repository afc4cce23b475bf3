// The memory cache of verified generations and partial results, shared by all workers.
// Each worker reads under a mutex of its own, so readers never contend with each other. Worker 0 is the only
// writer, and takes all the mutexes for the duration of one hash table update.
#pragma once

#include <mutex>

#include "coding/generation.hpp"
#include "tables/cache_index.hpp"
#include "tables/memory_budget.hpp"
#include "tables/rank_ledger.hpp"

namespace rankcast {

using GenerationPointer = std::shared_ptr<const Generation>;

/// Returns the memory that a generation of `size_bytes` occupies, with its padding and table entries.
uint64_t get_generation_footprint(size_t size_bytes);

/// Returns the same for a partial result, with its coefficients and its ledger.
uint64_t get_partial_footprint(const StripeCounts& ranks);

/// Only worker 0 calls the methods other than find_generation() and get_readers().
class ContentStore {
 public:
  ContentStore(uint64_t capacity_bytes, size_t worker_count, uint64_t seed);

  /// Returns nullptr on a miss. The generation is pinned, and cannot be evicted, while the result is held.
  [[nodiscard]] GenerationPointer find_generation(size_t worker_index, const GenerationKey& key,
                                                  Role requester = Role::kClient) const;

  /// Unlike find_generation(), it does not count as a hit.
  [[nodiscard]] bool has_generation(const GenerationKey& key) const {
    const Entry* entry = index_.find_value(key);
    return entry != nullptr && entry->generation != nullptr;
  }

  /// Also finds a partial result.
  [[nodiscard]] bool has_entry(const GenerationKey& key) const { return index_.find_value(key) != nullptr; }

  /// Evicts until `size_bytes` fit. Returns nullptr if the remaining memory is pinned or reserved.
  MemoryBudget::Charge reserve_memory(uint64_t size_bytes);

  /// Returns whether a quarter of the capacity is unused.
  [[nodiscard]] bool has_free_memory() const { return budget_.can_fit(budget_.get_capacity_bytes() / 4); }

  /// Returns whether a later reserve_memory() is likely to succeed, because much is free or evictable.
  bool can_defer_reservation();

  /// Evicts the generations that exceed the new capacity, unless they are pinned.
  void set_capacity(uint64_t capacity_bytes);

  /// Returns the pointer to hand to faces. The caller has just released a reservation for the generation.
  GenerationPointer insert_generation(const GenerationKey& key, GenerationPointer generation);
  void remove_generation(const GenerationKey& key);

  /// The source of `result` already has its memory charge.
  void insert_partial_result(const GenerationKey& key, PartialResult result);

  /// Removes the generation's partial result, and returns it or an empty one.
  PartialResult take_partial_result(const GenerationKey& key);

  /// Evicts a quarter of the generations, pinned or not. Their memory returns when the faces release them.
  void evict_pinned_generations();

  /// The generations are absent at once, and new ones are not cached until remove_withdrawn_generations()
  /// has freed them all.
  void remove_contents(const ContentSet& content_ids);

  /// Frees one batch. Returns whether more remain.
  bool remove_withdrawn_generations();
  [[nodiscard]] std::vector<GenerationKey> list_keys(const ContentSet& content_ids) const {
    return index_.list_keys(content_ids);
  }
  [[nodiscard]] ContentSet list_contents() const { return index_.list_contents(); }
  [[nodiscard]] bool has_content(const ContentId& content_id) const { return index_.has_content(content_id); }
  [[nodiscard]] GenerationSet get_generations(const ContentId& content_id) const {
    return index_.get_generations(content_id);
  }
  void set_retention_classifier(RetentionClassifier classify_key) {
    index_.set_retention_classifier(std::move(classify_key));
  }
  void set_protected_keys(KeyPredicate is_protected) { index_.set_protected_keys(std::move(is_protected)); }

  [[nodiscard]] ReaderTracker& get_readers() { return readers_; }
  [[nodiscard]] MemoryBudget& get_budget() { return budget_; }
  [[nodiscard]] const MemoryBudget& get_budget() const { return budget_; }
  [[nodiscard]] size_t get_generation_count() const { return index_.get_size(); }
  [[nodiscard]] uint64_t get_eviction_count() const { return eviction_count_; }

 private:
  struct alignas(64) ReaderMutex : std::mutex {};

  /// Exactly one member is set.
  struct Entry {
    GenerationPointer generation;
    std::unique_ptr<PartialResult> partial_result;

    [[nodiscard]] bool is_evictable() const {
      return (generation ? generation.use_count() : partial_result->source.use_count()) <= 1;
    }
  };

  [[nodiscard]] std::vector<std::unique_lock<std::mutex>> lock_readers();

  MemoryBudget budget_;
  ReaderTracker readers_;
  mutable std::vector<ReaderMutex> reader_mutexes_;
  CacheIndex<Entry> index_;
  uint64_t eviction_count_ = 0;
};

}  // namespace rankcast
