// The second cache tier: one generation per slot of a data file, written through from the memory tier.
// Worker 0 calls it; reads, writes and hashing run on the executor.
#pragma once

#include <deque>
#include <list>
#include <nlohmann/json_fwd.hpp>

#include "base/metric.hpp"
#include "forwarder/router_options.hpp"
#include "tables/content_store.hpp"

namespace rankcast {

class DiskCache {
 public:
  /// The generation is nullptr if it is absent, unreadable or corrupt, or if the read has timed out.
  using ReadHandler = std::function<void(TimePoint, GenerationPointer)>;

  /// Loads the index of an earlier run, and charges the memory of a full index to `store`. It blocks.
  static Result<std::unique_ptr<DiskCache>> open(const DiskCacheOptions& options, ContentStore& store,
                                                 uint64_t seed);

  [[nodiscard]] bool has_generation(const GenerationKey& key) const {
    return index_.find_value(key) != nullptr;
  }

  /// Reads a generation that has_generation() reports, and removes it unless it has `expected_hash`. After
  /// one such read, later ones compare a checksum of those bytes instead.
  void read_generation(TimePoint start_time, const GenerationKey& key, size_t size_bytes,
                       const Digest& expected_hash, ReadHandler handler);

  /// Makes the next read of the generation compute its hash again.
  void forget_checksum(const GenerationKey& key) { set_checksum(key, kNoChecksum); }

  /// Calls the handlers of the reads that have timed out. Their generations stay.
  void expire_reads(TimePoint now);
  [[nodiscard]] TimePoint get_read_deadline() const;

  /// Returns false from the timeout of a read until the disk has completed it. Start no read in that time.
  [[nodiscard]] bool is_responding() const { return expired_read_count_ == 0; }

  /// Does nothing if the generation is present or get_free_write_count() is 0.
  void write_generation(const GenerationKey& key, const GenerationPointer& generation);

  /// The generations are absent at once. Later calls of remove_withdrawn_generations() free their slots, and
  /// those of erase_next_slot() erase their bytes.
  void remove_contents(const ContentSet& content_ids) { index_.withdraw_contents(content_ids); }

  /// Frees one batch. Returns whether more remain.
  bool remove_withdrawn_generations();
  void remove_generation(const GenerationKey& key);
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

  /// Starts to erase one unused slot, unless another erasure is running. Call it after every completion. With
  /// one erasure at a time, reads never queue behind a large content. Returns when to repeat a failed
  /// erasure.
  TimePoint erase_next_slot(TimePoint now);

  /// Returns how many more writes may be queued. A slow disk loses writes instead of delaying consoles.
  [[nodiscard]] size_t get_free_write_count() const { return max_pending_writes_ - pending_writes_.size(); }
  [[nodiscard]] size_t get_slot_count() const { return slot_count_; }

  /// Returns the least capacity of the memory tier, a quarter of which then holds the index.
  static uint64_t get_min_cache_size(const DiskCacheOptions& options);
  static Result<> validate_size(const DiskCacheOptions& options, uint64_t cache_size_bytes);
  [[nodiscard]] nlohmann::json get_status() const;
  void collect_metrics(MetricList& metrics) const;

 private:
  using SlotIndex = uint32_t;
  static constexpr uint32_t kNoChecksum = 0;

  struct Slot {
    SlotIndex index = 0;
    uint32_t checksum = kNoChecksum;  ///< The CRC-32C of bytes that had the signed hash. Never stored.
  };

  /// All operations on a slot use one executor queue, so a read never overtakes the write before it.
  static constexpr size_t kQueueCount = 16;

  struct PendingRead {
    TimePoint start_time;
    ReadHandler handler;
  };

  struct TaskQueue {
    std::deque<PendingRead> reads;
    size_t expired_read_count = 0;  ///< They precede `reads`.
    TimePoint completion_time;      ///< Of its last read or write.

    [[nodiscard]] TimePoint get_read_deadline() const;
  };

  DiskCache(const DiskCacheOptions& options, ContentStore& store, uint64_t seed);

  void finish_read(TimePoint now, TaskQueue& queue, GenerationPointer generation);
  Result<> open_files(const DiskCacheOptions& options);
  Result<> load_index();
  SlotIndex allocate_slot();
  void set_checksum(const GenerationKey& key, uint32_t checksum);
  [[nodiscard]] size_t get_pending_erasure_count() const {
    return index_.count_withdrawn_keys() + unerased_slots_.size() + (is_erasing_ ? 1 : 0);
  }
  void record_io_error(const Error& error);

  // These run on the executor.
  Result<> write_slot(SlotIndex slot_index, const GenerationKey& key, ByteSpan bytes);
  Result<> erase_slot(SlotIndex slot_index);
  Result<> write_record(SlotIndex slot_index, const std::optional<GenerationKey>& key);

  Executor* executor_;
  size_t slot_count_;
  size_t max_pending_writes_;
  MemoryBudget::Charge index_charge_;
  std::shared_ptr<File> index_file_;
  std::shared_ptr<File> data_file_;
  std::shared_ptr<File>
      direct_data_file_;  ///< Reads whole slots without the page cache (journal/disk-tier.md).
  CacheIndex<Slot> index_;
  std::vector<SlotIndex> free_slots_;
  std::vector<SlotIndex> unerased_slots_;  ///< Unused, but they can still hold bytes of a content.
  bool is_erasing_ = false;
  TimePoint erasure_retry_time_ = TimePoint::min();
  std::array<TaskQueue, kQueueCount> queues_;
  size_t expired_read_count_ = 0;                ///< Of all queues.
  std::list<GenerationPointer> pending_writes_;  ///< Not owned by the tasks, which can outlive the budget.
  uint64_t hit_count_ = 0;
  uint64_t write_count_ = 0;
  uint64_t skipped_write_count_ = 0;
  uint64_t corrupt_count_ = 0;
  uint64_t io_error_count_ = 0;
};

}  // namespace rankcast
