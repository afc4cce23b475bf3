// Makes the stored copy of one content complete, verified and durable. Uploads, resumed uploads, replication
// and repair are all this one procedure:
//   1. Verify the hash pages on disk. Both fetch the others and rebuild them from the stored data; the first
//      result is used.
//   2. Verify the data generations on disk, and fetch the others.
//   3. Meanwhile, read the complete prefix back and compute its SHA-256.
//   4. Compare that with the manifest, and sync the files.
// For a content of which aliases keep only a part, step 3 verifies each of those generations instead.
// All reads bypass the page cache, so an earlier failed sync cannot make a generation appear stored.
#pragma once

#include "base/task_scope.hpp"
#include "consumer/consumer.hpp"
#include "origin/hash_page_exchange.hpp"
#include "store/store.hpp"

namespace rankcast {

/// What all transfers of an origin share.
struct TransferContext {
  const Store* store = nullptr;
  Executor* executor = nullptr;
  Consumer* consumer = nullptr;
  HashPageExchange* page_exchange = nullptr;
  PayloadMode payload_mode = PayloadMode::kIncluded;
};

class Transfer {
 public:
  /// `queue_group` is below kTransferGroupCount. At most one unfinished transfer may exist per content.
  Transfer(const TransferContext& context, std::shared_ptr<const Manifest> manifest,
           GenerationSet generations, size_t queue_group);
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;

  /// Cancels the transfer. What it has written stays on disk for the next one.
  ~Transfer();

  /// Restarts the transfer if its data generations differ, unless it has failed.
  void set_generations(GenerationSet generations);
  [[nodiscard]] const GenerationSet& get_generations() const { return generations_; }

  void handle_generation(GenerationIndex index, const std::shared_ptr<const Generation>& generation);

  [[nodiscard]] bool has_received(GenerationIndex index) const { return attempt_.is_received[index]; }

  /// A read of the generation has failed. If the transfer has already passed it, the transfer repeats.
  void handle_damage(GenerationIndex index);

  /// A suspended transfer has no requests in the consumer, so it cannot occupy the decoders of the others.
  void suspend_requests();
  void resume_requests();
  void abort_transfer(const Error& error) { finish_transfer(tl::unexpected(error)); }

  /// Empty until the transfer has ended. A failure of the local disk, or of step 4, is kIo.
  [[nodiscard]] const std::optional<Result<>>& get_result() const { return result_; }
  [[nodiscard]] const Manifest& get_manifest() const { return *manifest_; }
  [[nodiscard]] uint64_t get_stored_bytes() const { return stored_bytes_; }

  /// Rises with every completed disk task.
  [[nodiscard]] uint64_t get_step_count() const { return step_count_; }
  [[nodiscard]] bool is_waiting_for_disk() const { return pending_task_count_ > 0; }

 private:
  /// Submits `work`, which returns a Result. An error ends the transfer.
  template <class Work, class Completion>
  void submit_step(size_t queue_index, Work work, Completion completion);

  void start_transfer();
  void advance_transfer();
  void scan_range(GenerationIndex begin, GenerationIndex end);
  void request_missing(GenerationIndex begin, GenerationIndex end);
  void rebuild_next_page();
  void mark_stored(GenerationIndex index);
  void write_back_stored_prefix();
  void hash_stored_prefix();
  void read_batch(GenerationIndex begin, GenerationIndex end);
  void verify_batch(GenerationIndex begin, GenerationIndex end);
  void hash_batch(const std::shared_ptr<Bytes>& bytes);
  void sync_content();
  void finish_transfer(const Result<>& result);

  /// The state that start_transfer() resets.
  struct Attempt {
    std::shared_ptr<const ContentFiles> files;  ///< Null with PayloadMode::kOmitted.
    std::vector<bool> is_received;              ///< Stored, or queued for writing.
    std::vector<bool> is_stored;
    GenerationIndex missing_page_count = 0;
    std::shared_ptr<HashPageRebuilder> rebuilder;  ///< Null if there is no data to rebuild from.
    std::set<GenerationIndex> rebuildable_pages;   ///< Pages with a stored parent that were not tried yet.
    GenerationIndex allocated_count = 0;           ///< Data generations from this index on need no scan.
    GenerationIndex scanned_count = 0;
    GenerationIndex writeback_count = 0;  ///< The prefix whose writeback is submitted.
    GenerationIndex readable_count = 0;   ///< The prefix whose writeback has started.
    GenerationIndex hashed_count = 0;
    std::shared_ptr<Sha256> content_hash = std::make_shared<Sha256>();
    std::vector<std::shared_ptr<Bytes>> free_hash_buffers;  ///< A new buffer costs 512 page faults.
    bool is_partial = false;
    bool are_pages_scanned = false;
    bool is_scanning = true;
    bool is_rebuilding = false;
    size_t pending_hash_count = 0;
    bool must_repeat = false;
  };

  TransferContext context_;
  std::shared_ptr<const Manifest> manifest_;
  GenerationSet generations_;
  ContentLayout layout_;
  size_t first_queue_index_;
  TaskScope tasks_;
  Attempt attempt_;
  uint64_t stored_bytes_ = 0;
  uint64_t step_count_ = 0;
  size_t pending_task_count_ = 0;
  size_t pending_write_count_ = 0;
  bool is_suspended_ = false;
  std::optional<Result<>> result_;
};

}  // namespace rankcast
