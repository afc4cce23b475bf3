#include "client/staging_pipeline.hpp"

#include <utility>

#include "client/read_queue.hpp"
#include "coding/generation.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxQueuedWrites = 16;

/// Applies only during the scan, so that a gap that the scan finds is filled soon.
constexpr size_t kMaxRequestedGenerations = 256;
constexpr size_t kMaxScannedPages = 8;

/// A larger value saves thread wake-ups and disk requests, but leaves more work after the last packet.
constexpr size_t kGenerationsPerWriteback = 16;

constexpr uint64_t get_offset(GenerationIndex index) { return uint64_t{index} * kGenerationBytes; }

}  // namespace

StagingPipeline::StagingPipeline(StagingArea& staging, DiskTasks& tasks, const Manifest& manifest,
                                 FetchOutputListener& listener, DiskTasks::Completion completion)
    : staging_(&staging),
      tasks_(&tasks),
      manifest_(manifest),
      layout_(manifest.size_bytes),
      listener_(&listener),
      completion_(std::move(completion)),
      readback_(staging, manifest.size_bytes),
      unstaged_count_(layout_.get_data_generation_count()) {
  prepare_staging();
}

void StagingPipeline::prepare_staging() {
  auto result = std::make_shared<std::optional<uint64_t>>();
  run_task(
      DiskQueue::kScanAndCommit,
      [this, result] {
        return staging_->prepare_data_file(manifest_.size_bytes).map([&](auto value) { *result = value; });
      },
      [this, result](TimePoint now) {
        const std::optional<uint64_t> staged_bytes = *result;
        if (!staged_bytes) {
          prepare_staging();
          return;
        }
        const GenerationIndex count = layout_.get_data_generation_count();
        staged_bytes_ = *staged_bytes;
        const uint64_t local_bytes = std::max(*staged_bytes, staging_->get_existing_size());
        scan_end_ = local_bytes >= manifest_.size_bytes ? count : local_bytes / kGenerationBytes;
        if (scan_end_ < count) missing_ranges_[scan_end_] = count;
        next_sync_time_ = now + kStagingSyncInterval;
      });
}

void StagingPipeline::handle_generation(GenerationIndex index, std::shared_ptr<const Generation> generation) {
  if (layout_.is_hash_page(index)) {
    scan_generations(scanned_pages_.at(index), generation->get_bytes());
    return;
  }
  --requested_count_;
  ++queued_write_count_;
  run_task(
      DiskQueue::kWrite,
      [this, index, generation = std::move(generation)] {
        readback_.record_generation(index, generation->get_bytes());
        return staging_->get_data_file().write_at(get_offset(index), generation->get_bytes());
      },
      [this, index](TimePoint now) {
        --queued_write_count_;
        count_staged_generation(index);
        if (now >= next_sync_time_) start_sync();
      });
}

bool StagingPipeline::is_backlogged() const { return queued_write_count_ >= kMaxQueuedWrites; }

void StagingPipeline::run_task(DiskQueue queue, DiskTasks::Work work, DiskTasks::Completion completion) {
  tasks_->run_task(queue, std::move(work), [this, completion = std::move(completion)](TimePoint now) {
    completion(now);
    advance_pipeline();
  });
}

void StagingPipeline::advance_pipeline() {
  request_hash_pages();
  request_missing_generations();
  if (unstaged_count_ == 0 && !tasks_->has_tasks()) readback_.check_file(*tasks_, completion_);
}

void StagingPipeline::start_sync() {
  next_sync_time_ = kNoDeadline;
  run_task(
      DiskQueue::kScanAndCommit, [this] { return staging_->sync_data(); },
      [this](TimePoint now) { next_sync_time_ = now + kStagingSyncInterval; });
}

void StagingPipeline::request_hash_pages() {
  for (; scan_begin_ < scan_end_ && scanned_pages_.size() < kMaxScannedPages; scan_begin_ += kHashesPerPage) {
    if (const auto location = layout_.get_hash_location(scan_begin_)) {
      scanned_pages_[location->page_index] = scan_begin_;
      listener_->request_hash_page(location->page_index);
    } else {
      scan_generations(scan_begin_, manifest_.tree_root);
    }
  }
}

void StagingPipeline::scan_generations(GenerationIndex begin, ByteSpan hashes) {
  const GenerationIndex end = std::min<size_t>(begin + kHashesPerPage, scan_end_);
  const auto page = std::make_shared<ScannedPage>(ScannedPage{begin, Bytes(hashes.begin(), hashes.end())});
  page->is_staged.resize(end - begin);
  const auto scan_file = [=, this](File& file, uint64_t size_bytes, const DiskTasks::Completion& completion) {
    const uint64_t file_end = (size_bytes + kGenerationBytes - 1) / kGenerationBytes;
    tasks_->get_read_queue().read_generations(
        file, begin, std::min<uint64_t>(end, file_end),
        std::bind_front(&StagingPipeline::reuse_generations, this, std::ref(file), page), completion);
  };
  const auto finish_page = [this, page](TimePoint now) {
    apply_scan_result(now, page->begin, page->is_staged);
    advance_pipeline();
  };
  scan_file(staging_->get_data_file(), staged_bytes_, [=, this](TimePoint now) {
    File* output = staging_->get_existing_output();
    output != nullptr&& std::ranges::count(page->is_staged, 0) > 0
        ? scan_file(*output, staging_->get_existing_size(), finish_page)
        : finish_page(now);
  });
}

Result<> StagingPipeline::reuse_generations(File& file, const std::shared_ptr<ScannedPage>& page,
                                            GenerationIndex begin, GenerationIndex end) {
  File& data_file = staging_->get_data_file();
  const bool is_copy = &file != &data_file;
  Bytes buffer;
  for (GenerationIndex index = begin; index < end; ++index) {
    const size_t slot = index - page->begin;
    if (page->is_staged[slot] != 0) continue;
    if (const Result<> result = read_generation(file, index, buffer); !result) {
      if (is_copy) continue;
      if (result.error().file_cause != FileErrorCause::kDamagedData) return result;
      // A write that covers only a part of an unreadable block would fail.
      std::ignore = data_file.erase_range(get_offset(index), kGenerationBytes);
      continue;
    }
    if (!std::ranges::equal(compute_sha256(buffer),
                            ByteSpan(page->hashes).subspan(slot * kDigestBytes, kDigestBytes)))
      continue;
    if (is_copy) RANKCAST_RETURN_IF_ERROR(data_file.write_at(get_offset(index), buffer));
    readback_.record_generation(index, buffer);
    page->is_staged[slot] = 1;
  }
  return {};
}

void StagingPipeline::apply_scan_result(TimePoint now, GenerationIndex begin, const ScanResult& result) {
  std::erase_if(scanned_pages_, [begin](const auto& page) { return page.second == begin; });
  GenerationIndex gap_begin = begin;
  for (GenerationIndex index = begin; index < begin + result.size(); ++index) {
    if (result[index - begin] != 0) {
      count_staged_generation(index);
      gap_begin = index + 1;
      listener_->handle_output_progress(now, layout_.get_generation_size(index));
    } else {
      missing_ranges_[gap_begin] = index + 1;
    }
  }
}

void StagingPipeline::request_missing_generations() {
  while (!missing_ranges_.empty() && requested_count_ < kMaxRequestedGenerations) {
    const auto [begin, end] = *missing_ranges_.begin();
    missing_ranges_.erase(begin);
    const bool is_scanning = scan_begin_ < scan_end_ || !scanned_pages_.empty();
    const GenerationIndex request_end =
        is_scanning ? std::min<size_t>(end, begin + kMaxRequestedGenerations) : end;
    if (request_end < end) missing_ranges_[request_end] = end;
    requested_count_ += request_end - begin;
    listener_->request_range(begin, request_end);
  }
}

void StagingPipeline::count_staged_generation(GenerationIndex index) {
  --unstaged_count_;
  writeback_queue_.push_back(index);
  if (writeback_queue_.size() == kGenerationsPerWriteback) start_writeback();
}

void StagingPipeline::start_writeback() {
  std::ranges::sort(writeback_queue_);
  const auto write_extents = [this, indexes = std::exchange(writeback_queue_, {})] {
    for (size_t begin = 0, end = 1; begin < indexes.size(); ++end) {
      if (end < indexes.size() && indexes[end] == indexes[end - 1] + 1) continue;
      staging_->get_data_file().start_writeback(get_offset(indexes[begin]), (end - begin) * kGenerationBytes);
      begin = end;
    }
    return Result<>();
  };
  run_task(DiskQueue::kDevice, write_extents, [](TimePoint /*now*/) {});
}

Result<> StagingPipeline::read_generation(File& file, GenerationIndex index, Bytes& buffer) const {
  buffer.resize(layout_.get_generation_size(index));
  return file.read_at(get_offset(index), buffer).map([&](size_t size_bytes) { buffer.resize(size_bytes); });
}

}  // namespace rankcast
