// Three executor queues work at once: one writes generations, one computes the content hash over the complete
// prefix of the data file, and one verifies what an interrupted fetch has left.
#include "client/file_output.hpp"

#include <map>

#include "client/staging_area.hpp"
#include "coding/generation.hpp"
#include "content/layout.hpp"
#include "content/manifest.hpp"

namespace rankcast {
namespace {

enum class Queue : uint8_t { kWrite, kHash, kScanAndCommit };

constexpr size_t kMaxQueuedWrites = 16;

/// Exceeds the consumer's window. It is finite so that a gap that the scan finds is filled soon, and the
/// content hash can advance past it.
constexpr size_t kMaxRequestedGenerations = 256;
constexpr size_t kMaxScannedPages = 8;

/// Each task also starts the writeback of its range. A larger value saves thread wake-ups and disk requests,
/// but leaves more work after the last packet.
constexpr GenerationIndex kGenerationsPerHashTask = 16;

/// Older generations have been written back. Reusing their page cache costs less than growing it.
constexpr GenerationIndex kCachedGenerations = 256;

/// Bounds the transfer that a power loss discards.
constexpr Duration kSyncInterval = 1s;

constexpr uint64_t get_offset(GenerationIndex index) { return uint64_t{index} * kGenerationBytes; }

class StagedFileOutput final : public FileOutput {
 public:
  StagedFileOutput(StagingArea staging, Executor& executor, std::string name)
      : staging_(std::move(staging)), executor_(&executor), name_(std::move(name)) {}

  [[nodiscard]] std::optional<ContentId> get_pinned_content_id() const override {
    const auto& state = staging_.get_initial_state();
    return state && state->name == name_ ? std::optional(state->content_id) : std::nullopt;
  }

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override {
    manifest_ = std::move(manifest);
    listener_ = &listener;
    next_sync_time_ = now + kSyncInterval;
    layout_ = ContentLayout(manifest_->size_bytes);
    if (staging_.get_initial_size() == 0)
      existing_output_ = staging_.find_existing_output(manifest_->size_bytes);
    if (existing_output_ != nullptr) {
      is_stored_.assign(layout_.get_data_generation_count(), true);
    } else {
      begin_staging();
    }
    advance_pipeline();
  }

  void handle_generation(TimePoint /*now*/, GenerationIndex index,
                         std::shared_ptr<const Generation> generation) override {
    if (layout_.is_hash_page(index)) {
      scan_generations(scanned_pages_.at(index), generation->get_bytes());
      return;
    }
    --requested_count_;
    ++queued_write_count_;
    run_task(
        Queue::kWrite,
        [this, index, generation = std::move(generation)] {
          return staging_.get_data_file().write_at(get_offset(index), generation->get_bytes());
        },
        [this, index](TimePoint now) {
          --queued_write_count_;
          is_stored_[index] = true;
          if (now >= next_sync_time_) start_sync();
        });
  }

  [[nodiscard]] bool is_backlogged() const override { return queued_write_count_ >= kMaxQueuedWrites; }
  [[nodiscard]] bool has_pending_work() const override { return task_count_ > 0; }
  [[nodiscard]] bool is_committing() const override { return is_committing_; }

  void remove_empty_staging() override {
    if (!is_committed_) std::ignore = staging_.remove_if_empty();
  }

 private:
  /// Runs `work` in the background. If it fails, the fetch ends; otherwise `completion` runs.
  void run_task(Queue queue, std::function<Result<>()> work, std::function<void(TimePoint)> completion = {}) {
    auto result = std::make_shared<Result<>>();
    ++task_count_;
    executor_->submit_task(
        static_cast<size_t>(queue), [result, work = std::move(work)] { *result = work(); },
        [this, result, completion = std::move(completion)](TimePoint now) {
          --task_count_;
          if (has_failed_) return;
          if (!*result) {
            has_failed_ = true;
            listener_->handle_output_result(now, *result);
            return;
          }
          listener_->handle_output_progress(now, 0);
          if (completion) completion(now);
          advance_pipeline();
        });
  }

  void begin_staging() {
    const GenerationIndex count = layout_.get_data_generation_count();
    is_stored_.assign(count, false);
    const uint64_t staged_bytes = staging_.get_initial_size();
    scan_end_ = staged_bytes >= manifest_->size_bytes ? count : staged_bytes / kGenerationBytes;
    if (scan_end_ < count) missing_ranges_[scan_end_] = count;

    // Content of one generation has no partial state that a pinned content ID could protect.
    if (count > 1) {
      run_task(Queue::kScanAndCommit, [this] { return staging_.save_state({name_, manifest_->content_id}); });
    }
  }

  void start_sync() {
    next_sync_time_ = kNoDeadline;
    run_task(
        Queue::kScanAndCommit, [this] { return staging_.sync_data(); },
        [this](TimePoint now) { next_sync_time_ = now + kSyncInterval; });
  }

  void discard_existing_output() {
    existing_output_ = nullptr;
    content_hash_ = {};
    hashed_count_ = 0;
    begin_staging();
  }

  void advance_pipeline() {
    if (existing_output_ != nullptr && is_hash_complete() && !check_content_hash()) discard_existing_output();
    request_hash_pages();
    request_missing_generations();
    hash_stored_prefix();
    if (is_hash_complete()) commit_output();
  }

  [[nodiscard]] bool is_hash_complete() const {
    return hashed_count_ == is_stored_.size() && task_count_ == 0 && !is_committed_;
  }

  void request_hash_pages() {
    for (; scan_begin_ < scan_end_ && scanned_pages_.size() < kMaxScannedPages;
         scan_begin_ += kHashesPerPage) {
      if (const auto location = layout_.get_hash_location(scan_begin_)) {
        scanned_pages_[location->page_index] = scan_begin_;
        listener_->request_hash_page(location->page_index);
      } else {
        scan_generations(scan_begin_, manifest_->tree_root);
      }
    }
  }

  /// Compares the staged generations from `begin` with the concatenated `hashes`.
  void scan_generations(GenerationIndex begin, ByteSpan hashes) {
    auto is_valid = std::make_shared<std::vector<bool>>(std::min<size_t>(kHashesPerPage, scan_end_ - begin));
    run_task(
        Queue::kScanAndCommit,
        [this, begin, is_valid, expected_hashes = Bytes(hashes.begin(), hashes.end())]() -> Result<> {
          Bytes buffer;
          for (size_t slot = 0; slot < is_valid->size(); ++slot) {
            RANKCAST_RETURN_IF_ERROR(read_generation(begin + slot, buffer));
            const ByteSpan expected = ByteSpan(expected_hashes).subspan(slot * kDigestBytes, kDigestBytes);
            (*is_valid)[slot] = std::ranges::equal(compute_sha256(buffer), expected);
          }
          return {};
        },
        [this, begin, is_valid](TimePoint now) { apply_scan_result(now, begin, *is_valid); });
  }

  void apply_scan_result(TimePoint now, GenerationIndex begin, const std::vector<bool>& is_valid) {
    std::erase_if(scanned_pages_, [begin](const auto& page) { return page.second == begin; });
    GenerationIndex gap_begin = begin;
    for (GenerationIndex index = begin; index < begin + is_valid.size(); ++index) {
      if (is_valid[index - begin]) {
        is_stored_[index] = true;
        gap_begin = index + 1;
        listener_->handle_output_progress(now, layout_.get_generation_size(index));
      } else {
        missing_ranges_[gap_begin] = index + 1;
      }
    }
  }

  void request_missing_generations() {
    while (!missing_ranges_.empty() && requested_count_ < kMaxRequestedGenerations) {
      const auto [begin, end] = *missing_ranges_.begin();
      missing_ranges_.erase(begin);
      const GenerationIndex request_end = std::min<size_t>(end, begin + kMaxRequestedGenerations);
      if (request_end < end) missing_ranges_[request_end] = end;
      requested_count_ += request_end - begin;
      listener_->request_range(begin, request_end);
    }
  }

  void hash_stored_prefix() {
    if (is_hashing_) return;
    const GenerationIndex begin = hashed_count_;
    const GenerationIndex end = std::min<size_t>(is_stored_.size(), begin + kGenerationsPerHashTask);
    if (begin == end || std::count(is_stored_.begin() + begin, is_stored_.begin() + end, false) > 0) return;
    is_hashing_ = true;
    run_task(
        Queue::kHash, [this, begin, end] { return hash_generations(begin, end); },
        [this, end](TimePoint /*now*/) {
          is_hashing_ = false;
          hashed_count_ = end;
        });
  }

  /// Reads from the file, so that no generation stays in memory while it waits for an earlier one.
  Result<> hash_generations(GenerationIndex begin, GenerationIndex end) {
    for (GenerationIndex index = begin; index < end; ++index) {
      RANKCAST_RETURN_IF_ERROR(read_generation(index, hash_buffer_));
      content_hash_.add_bytes(hash_buffer_);
    }
    staging_.get_data_file().start_writeback(get_offset(begin), get_offset(end - begin));
    if (begin > kCachedGenerations)
      staging_.get_data_file().release_cached_prefix(get_offset(begin - kCachedGenerations));
    return {};
  }

  Result<> read_generation(GenerationIndex index, Bytes& buffer) const {
    buffer.resize(layout_.get_generation_size(index));
    // An unreadable part of the existing output only makes it differ.
    const Result<size_t> size_bytes = existing_output_ != nullptr
                                          ? existing_output_->read_at(get_offset(index), buffer).value_or(0)
                                          : staging_.get_data_file().read_at(get_offset(index), buffer);
    RANKCAST_RETURN_IF_ERROR(size_bytes);
    buffer.resize(*size_bytes);
    return {};
  }

  void commit_output() {
    run_task(
        Queue::kScanAndCommit,
        [this]() -> Result<> {
          if (existing_output_ != nullptr) return staging_.keep_existing_output();
          RANKCAST_RETURN_IF_ERROR(check_content_hash());
          return staging_.commit_output(manifest_->size_bytes);
        },
        [this](TimePoint now) {
          is_committed_ = true;
          if (existing_output_ != nullptr) listener_->handle_output_progress(now, manifest_->size_bytes);
          listener_->handle_output_result(now, {});
        });
    is_committing_ = true;
  }

  Result<> check_content_hash() {
    const Digest digest = content_hash_.finish_digest();
    if (digest == manifest_->content_hash) return {};
    return make_error(ErrorCode::kIo,
                      "{} has SHA-256 {}, but the manifest has {}: the file has changed during the fetch, or "
                      "the manifest contradicts its own hash tree",
                      staging_.get_data_path().string(), format_hex(digest),
                      format_hex(manifest_->content_hash));
  }

  // Constant after begin_content(), so that tasks may read them.
  StagingArea staging_;
  Executor* executor_;
  std::string name_;
  std::shared_ptr<const Manifest> manifest_;
  ContentLayout layout_{0};
  FetchOutputListener* listener_ = nullptr;

  // Used by one task at a time.
  File* existing_output_ = nullptr;  ///< Hashed instead of the data file, until it turns out to differ.
  Sha256 content_hash_;
  Bytes hash_buffer_;

  // Used on the node's thread.
  std::vector<bool> is_stored_;
  std::map<GenerationIndex, GenerationIndex> missing_ranges_;  ///< Begin to end. Not requested yet.
  std::map<GenerationIndex, GenerationIndex> scanned_pages_;   ///< Page index to its first generation.
  GenerationIndex scan_begin_ = 0;
  GenerationIndex scan_end_ = 0;
  GenerationIndex hashed_count_ = 0;
  size_t requested_count_ = 0;
  size_t queued_write_count_ = 0;
  size_t task_count_ = 0;
  TimePoint next_sync_time_;
  bool is_hashing_ = false;
  bool is_committing_ = false;
  bool is_committed_ = false;
  bool has_failed_ = false;
};

}  // namespace

Result<std::unique_ptr<FileOutput>> open_file_output(FileSystem& file_system, Executor& executor,
                                                     const std::filesystem::path& output_path,
                                                     const std::string& name) {
  auto staging = StagingArea::open(file_system, output_path);
  RANKCAST_RETURN_IF_ERROR(staging);
  return std::make_unique<StagedFileOutput>(std::move(*staging), executor, name);
}

}  // namespace rankcast
