#include "origin/transfer.hpp"

#include "coding/generation.hpp"
#include "origin/executor_queues.hpp"

namespace rankcast {
namespace {

constexpr size_t kScanQueueOffset = 0;
constexpr size_t kWriteQueueOffset = 1;
constexpr size_t kHashQueueOffset = 2;

/// Generations per scan task and per writeback: 8 MiB.
constexpr GenerationIndex kBatchGenerationCount = 32;

/// The read-back has at most 4 batches of 2 MiB in memory. The scan queue reads while the hash queue hashes.
constexpr GenerationIndex kHashBatchGenerationCount = 8;
constexpr size_t kMaxPendingHashTasks = 4;

/// Bounds the memory of generations that wait for a slow disk.
constexpr size_t kMaxPendingWrites = 64;

}  // namespace

Transfer::Transfer(const TransferContext& context, std::shared_ptr<const Manifest> manifest,
                   GenerationSet generations, size_t queue_group)
    : context_(context),
      manifest_(std::move(manifest)),
      generations_(std::move(generations)),
      layout_(manifest_->size_bytes),
      first_queue_index_(kFirstTransferQueue + (queue_group * kQueuesPerTransferGroup)),
      tasks_(*context.executor) {
  start_transfer();
}

Transfer::~Transfer() {
  if (!result_) context_.consumer->cancel_content(manifest_->content_id);
}

template <class Work, class Completion>
void Transfer::submit_step(size_t queue_index, Work work, Completion completion) {
  ++pending_task_count_;
  tasks_.submit_task(queue_index, std::move(work), [this, completion](TimePoint /*now*/, const auto& result) {
    --pending_task_count_;
    ++step_count_;
    if (result.map(completion)) {
      advance_transfer();
    } else {
      finish_transfer(tl::unexpected(result.error()));
    }
  });
}

void Transfer::set_generations(GenerationSet generations) {
  if ((result_ && !*result_) || generations == generations_) return;
  result_.reset();
  generations_ = std::move(generations);
  tasks_.discard_completions();
  pending_task_count_ = pending_write_count_ = 0;
  context_.consumer->cancel_content(manifest_->content_id);
  start_transfer();
}

void Transfer::start_transfer() {
  const GenerationIndex data_count = layout_.get_data_generation_count();
  attempt_ = {.is_received = std::vector<bool>(layout_.get_generation_count()),
              .is_stored = std::vector<bool>(layout_.get_generation_count()),
              .missing_page_count = layout_.get_generation_count() - data_count};
  stored_bytes_ = 0;
  for (GenerationIndex index = 0; index < data_count; ++index) {
    if (!generations_.contains(index)) mark_stored(index);
  }
  attempt_.is_partial = stored_bytes_ > 0;
  if (context_.payload_mode == PayloadMode::kOmitted) {
    attempt_.scanned_count = data_count;
    request_missing(0, data_count);
    advance_transfer();
    return;
  }
  using OpenedFiles = std::pair<ContentFiles, GenerationIndex>;
  submit_step(
      kMetadataQueue,
      [store = context_.store, manifest = manifest_]() -> Result<OpenedFiles> {
        const Result<ContentFiles> files = store->open_content(*manifest, OpenMode::kReadWriteOrCreate);
        RANKCAST_RETURN_IF_ERROR(files);
        return files->count_allocated_generations().map(
            [&](GenerationIndex count) { return OpenedFiles(*files, count); });
      },
      [this, data_count](const OpenedFiles& opened) {
        attempt_.files = std::make_shared<const ContentFiles>(opened.first);
        attempt_.allocated_count = opened.second;
        if (attempt_.allocated_count > 0 && attempt_.missing_page_count > 0) {
          attempt_.rebuilder = std::make_shared<HashPageRebuilder>(opened.first);
          attempt_.rebuildable_pages = {layout_.get_generation_count() - 1};
        }
        scan_range(data_count, layout_.get_generation_count());
      });
}

void Transfer::advance_transfer() {
  if (context_.payload_mode == PayloadMode::kOmitted && stored_bytes_ == manifest_->size_bytes)
    finish_transfer({});
  if (result_ || !attempt_.are_pages_scanned) return;
  const GenerationIndex data_count = layout_.get_data_generation_count();
  if (!attempt_.is_scanning && attempt_.scanned_count < data_count) {
    if (attempt_.scanned_count == attempt_.allocated_count) {
      request_missing(std::exchange(attempt_.scanned_count, data_count), data_count);
    } else if (attempt_.missing_page_count == 0) {
      scan_range(attempt_.scanned_count,
                 std::min(attempt_.scanned_count + kBatchGenerationCount, attempt_.allocated_count));
    }
  }
  rebuild_next_page();
  write_back_stored_prefix();
  hash_stored_prefix();
  if (attempt_.hashed_count == data_count && attempt_.missing_page_count == 0 && pending_task_count_ == 0)
    sync_content();
}

void Transfer::scan_range(GenerationIndex begin, GenerationIndex end) {
  attempt_.is_scanning = true;
  submit_step(
      first_queue_index_ + kScanQueueOffset,
      [files = *attempt_.files, generations = generations_, begin,
       end]() mutable -> Result<std::vector<GenerationIndex>> {
        std::vector<GenerationIndex> valid_indexes;
        Bytes buffer(kGenerationBytes);
        for (GenerationIndex offset = 0; offset < end - begin; ++offset) {
          // A page is verified through its parent, which has a higher index.
          const GenerationIndex index =
              files.get_layout().is_hash_page(begin) ? end - 1 - offset : begin + offset;
          if (!files.get_layout().is_hash_page(index) && !generations.contains(index)) continue;
          const Result<bool> is_intact = files.verify_or_restore_generation(index, buffer);
          RANKCAST_RETURN_IF_ERROR(is_intact);
          if (*is_intact) valid_indexes.push_back(index);
        }
        return valid_indexes;
      },
      [this, begin, end](const std::vector<GenerationIndex>& valid_indexes) {
        attempt_.is_scanning = false;
        if (std::exchange(attempt_.are_pages_scanned, true)) attempt_.scanned_count = end;
        for (const GenerationIndex index : valid_indexes) mark_stored(index);
        request_missing(begin, end);
      });
}

void Transfer::request_missing(GenerationIndex begin, GenerationIndex end) {
  if (is_suspended_) return;
  while (begin < end) {
    GenerationIndex run_end = begin;
    while (run_end < end && !attempt_.is_received[run_end]) ++run_end;
    if (run_end > begin) context_.consumer->request_range(manifest_, begin, run_end);
    begin = run_end + 1;
  }
}

void Transfer::handle_generation(GenerationIndex index, const std::shared_ptr<const Generation>& generation) {
  if (result_ || attempt_.is_received[index]) return;
  attempt_.is_received[index] = true;
  if (++pending_write_count_ >= kMaxPendingWrites) context_.consumer->pause_ranges(manifest_->content_id);
  submit_step(
      first_queue_index_ + kWriteQueueOffset,
      [files = attempt_.files, index, generation] {
        return files ? files->write_generation(index, generation->get_bytes()) : Result<>{};
      },
      // The completion holds the generation so that the thread that allocated it also frees it.
      [this, index, generation] {
        mark_stored(index);
        if (--pending_write_count_ == kMaxPendingWrites / 2)
          context_.consumer->resume_ranges(manifest_->content_id);
      });
}

void Transfer::rebuild_next_page() {
  std::set<GenerationIndex>& pages = attempt_.rebuildable_pages;
  while (!pages.empty() && attempt_.is_received[*pages.begin()]) pages.erase(pages.begin());
  if (pages.empty() || std::exchange(attempt_.is_rebuilding, true)) return;
  const GenerationIndex index = *pages.begin();
  submit_step(
      first_queue_index_ + kScanQueueOffset,
      [rebuilder = attempt_.rebuilder, index] { return rebuilder->rebuild_page(index); },
      [this, index](RebuildState state) {
        attempt_.is_rebuilding = false;
        if (state != RebuildState::kInProgress) attempt_.rebuildable_pages.erase(index);
        if (attempt_.is_received[index]) return;
        if (state == RebuildState::kWritten) mark_stored(index);
        if (state == RebuildState::kUnrecoverable && attempt_.rebuilder->get_unrecovered_page())
          context_.page_exchange->add_page(*manifest_, index, *attempt_.rebuilder->get_unrecovered_page());
      });
}

void Transfer::mark_stored(GenerationIndex index) {
  attempt_.is_received[index] = true;
  attempt_.is_stored[index] = true;
  if (layout_.is_hash_page(index)) {
    --attempt_.missing_page_count;
    const auto [begin, end] = layout_.get_children(index);
    if (!attempt_.rebuilder || !layout_.is_hash_page(begin)) return;
    for (GenerationIndex child = begin; child < end; ++child) attempt_.rebuildable_pages.insert(child);
  } else {
    stored_bytes_ += layout_.get_generation_size(index);
  }
}

void Transfer::write_back_stored_prefix() {
  while (attempt_.writeback_count < layout_.get_data_generation_count()) {
    const GenerationIndex begin = attempt_.writeback_count;
    const GenerationIndex end = std::min(begin + kBatchGenerationCount, layout_.get_data_generation_count());
    const auto flags = attempt_.is_stored.cbegin();
    if (std::find(flags + begin, flags + end, false) != flags + end) return;
    attempt_.writeback_count = end;
    // Writeback blocks while the device is busy. On the write queue, that slows the sender to the disk's rate
    // and keeps the final sync short.
    submit_step(
        first_queue_index_ + kWriteQueueOffset,
        [files = attempt_.files, begin, end] {
          files->start_writeback(begin, end);
          return Result<>{};
        },
        [this, end] { attempt_.readable_count = end; });
  }
}

void Transfer::hash_stored_prefix() {
  if (attempt_.is_partial && attempt_.missing_page_count > 0) return;
  while (attempt_.pending_hash_count < kMaxPendingHashTasks &&
         attempt_.hashed_count < attempt_.readable_count) {
    const GenerationIndex begin = attempt_.hashed_count;
    const GenerationIndex end = std::min(begin + kHashBatchGenerationCount, attempt_.readable_count);
    attempt_.hashed_count = end;
    ++attempt_.pending_hash_count;
    attempt_.is_partial ? verify_batch(begin, end) : read_batch(begin, end);
  }
}

void Transfer::verify_batch(GenerationIndex begin, GenerationIndex end) {
  submit_step(
      first_queue_index_ + kScanQueueOffset,
      [files = *attempt_.files, indexes = generations_.list_indexes({begin, end})]() mutable {
        return files.verify_generations(indexes);
      },
      [this] { --attempt_.pending_hash_count; });
}

void Transfer::read_batch(GenerationIndex begin, GenerationIndex end) {
  auto& free_buffers = attempt_.free_hash_buffers;
  if (free_buffers.empty()) free_buffers.push_back(std::make_shared<Bytes>());
  const std::shared_ptr<Bytes> bytes = free_buffers.back();
  free_buffers.pop_back();
  submit_step(
      first_queue_index_ + kScanQueueOffset,
      [files = attempt_.files, begin, end, bytes] { return files->read_range(begin, end, *bytes); },
      [this, bytes] { hash_batch(bytes); });
}

void Transfer::hash_batch(const std::shared_ptr<Bytes>& bytes) {
  submit_step(
      first_queue_index_ + kHashQueueOffset,
      [content_hash = attempt_.content_hash, bytes] {
        content_hash->add_bytes(*bytes);
        return Result<>{};
      },
      [this, bytes] {
        --attempt_.pending_hash_count;
        attempt_.free_hash_buffers.push_back(bytes);
      });
}

void Transfer::sync_content() {
  if (const Digest actual_hash = attempt_.content_hash->finish_digest();
      !attempt_.is_partial && actual_hash != manifest_->content_hash) {
    finish_transfer(make_error(ErrorCode::kIo,
                               "the stored content has SHA-256 {}, but its manifest states {}: the manifest "
                               "contradicts its hash tree, or the disk has altered the data",
                               format_hex(actual_hash), format_hex(manifest_->content_hash)));
    return;
  }
  // Rebuilt pages are still requested, and a late one must not enter a repeated attempt.
  context_.consumer->cancel_content(manifest_->content_id);
  submit_step(
      first_queue_index_ + kWriteQueueOffset, [files = attempt_.files] { return files->sync_files(); },
      [this] { attempt_.must_repeat ? start_transfer() : finish_transfer({}); });
}

void Transfer::handle_damage(GenerationIndex index) {
  if (!result_ && attempt_.is_stored[index]) attempt_.must_repeat = true;
}

void Transfer::suspend_requests() {
  if (!result_ && !std::exchange(is_suspended_, true))
    context_.consumer->cancel_content(manifest_->content_id);
}

void Transfer::resume_requests() {
  if (result_ || !std::exchange(is_suspended_, false)) return;
  if (attempt_.are_pages_scanned)
    request_missing(layout_.get_data_generation_count(), layout_.get_generation_count());
  request_missing(0, attempt_.scanned_count);
}

void Transfer::finish_transfer(const Result<>& result) {
  if (result_) return;
  result_ = result;
  tasks_.discard_completions();
  attempt_.files.reset();
  attempt_.rebuilder.reset();
  attempt_.free_hash_buffers.clear();
  context_.consumer->cancel_content(manifest_->content_id);
}

}  // namespace rankcast
