#include "tables/content_store.hpp"

namespace rankcast {

uint64_t get_generation_footprint(size_t size_bytes) {
  constexpr uint64_t kOverheadBytes = 4608;  // One page of a pooled buffer, and the table entries.
  return (get_full_ranks(size_bytes)[0] * kSegmentBytes) + kOverheadBytes;
}

uint64_t get_partial_footprint(const StripeCounts& ranks) {
  return get_generation_footprint(std::ranges::max(ranks) * kSegmentBytes) +
         (sum_counts(ranks) * sizeof(Coefficients));
}

ContentStore::ContentStore(uint64_t capacity_bytes, size_t worker_count, uint64_t seed)
    : budget_(capacity_bytes), reader_mutexes_(worker_count), index_(readers_, seed) {}

GenerationPointer ContentStore::find_generation(size_t worker_index, const GenerationKey& key,
                                                Role requester) const {
  const std::scoped_lock lock(reader_mutexes_[worker_index]);
  const Entry* entry = index_.access_value(key, requester);
  return entry == nullptr ? nullptr : entry->generation;
}

MemoryBudget::Charge ContentStore::reserve_memory(uint64_t size_bytes) {
  while (!budget_.can_fit(size_bytes)) {
    // A victim that another worker pins after this check keeps its charge, and the loop evicts another.
    const auto victim = index_.select_victim(std::mem_fn(&Entry::is_evictable));
    if (!victim) return nullptr;
    remove_generation(*victim);
    ++eviction_count_;
  }
  return budget_.charge_bytes(size_bytes);
}

bool ContentStore::can_defer_reservation() {
  constexpr double kMinEvictableFraction = 0.25;
  return has_free_memory() ||
         index_.estimate_evictable_fraction(std::mem_fn(&Entry::is_evictable)) > kMinEvictableFraction;
}

void ContentStore::set_capacity(uint64_t capacity_bytes) {
  budget_.set_capacity(capacity_bytes);
  reserve_memory(0);
}

GenerationPointer ContentStore::insert_generation(const GenerationKey& key, GenerationPointer generation) {
  MemoryBudget::Charge charge = budget_.charge_bytes(get_generation_footprint(generation->get_size()));
  GenerationPointer charged_generation = attach_charge(std::move(generation), std::move(charge));
  const auto locks = lock_readers();
  index_.insert_value(key, {.generation = charged_generation});
  return charged_generation;
}

void ContentStore::remove_generation(const GenerationKey& key) {
  std::optional<Entry> removed_entry;  // Freed after the locks are released.
  const auto locks = lock_readers();
  removed_entry = index_.remove_value(key);
}

void ContentStore::insert_partial_result(const GenerationKey& key, PartialResult result) {
  result.ledger.remove_old_decoders();
  Entry entry{.partial_result = std::make_unique<PartialResult>(std::move(result))};
  const auto locks = lock_readers();
  index_.insert_value(key, std::move(entry));
}

PartialResult ContentStore::take_partial_result(const GenerationKey& key) {
  const Entry* entry = index_.find_value(key);
  if (entry == nullptr || !entry->partial_result) return {};
  PartialResult result = std::move(*entry->partial_result);
  remove_generation(key);
  return result;
}

void ContentStore::evict_pinned_generations() {
  for (size_t count = (index_.get_size() + 3) / 4; count > 0; --count) {
    remove_generation(*index_.select_victim([](const Entry&) { return true; }));
    ++eviction_count_;
  }
}

void ContentStore::remove_contents(const ContentSet& content_ids) {
  {
    const auto locks = lock_readers();
    index_.withdraw_contents(content_ids);
  }
  remove_withdrawn_generations();
}

bool ContentStore::remove_withdrawn_generations() {
  for (const GenerationKey& key : index_.list_withdrawn_keys()) remove_generation(key);
  return index_.count_withdrawn_keys() > 0;
}

std::vector<std::unique_lock<std::mutex>> ContentStore::lock_readers() {
  // Worker 0 is the calling thread.
  return {reader_mutexes_.begin() + 1, reader_mutexes_.end()};
}

}  // namespace rankcast
