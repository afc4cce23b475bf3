#include "update/outputs/staging_flusher.hpp"

#include <utility>

namespace rankcast {
namespace {

/// A hard disk writes this many in the time of ten seeks.
constexpr size_t kPiecesPerWriteback = 8;
constexpr uint64_t kMinStreamedFileBytes = kPiecesPerWriteback * kPieceBytes;

/// The threads finish their batches out of order. The last pieces wait for those that precede them.
constexpr size_t kReorderedPieceCount = 4 * kReadBatchBytes / kPieceBytes;

std::vector<LocalRange> split_into_pieces(std::span<const LocalRange> ranges) {
  std::vector<LocalRange> pieces;
  for (const auto& [entry_index, range] : ranges) {
    for (const ByteRange& piece : split_range(range, kPieceBytes)) pieces.push_back({entry_index, piece});
  }
  return pieces;
}

}  // namespace

RangeOpener StagingFlusher::make_opener() const {
  return [this](size_t entry_index) {
    return installation_->open_staged_file(files_->get_entries()[entry_index]);
  };
}

void StagingFlusher::adopt_staged_files(const EntryList& staged_entries,
                                        std::vector<LocalRange> staged_ranges,
                                        const DiskTasks::Completion& completion) {
  for (const TreeEntry* entry : staged_entries) missing_counts_.emplace_hint(missing_counts_.end(), entry, 0);
  std::ranges::sort(staged_ranges, {}, &LocalRange::path_index);
  const auto prepared_entries = std::make_shared<EntryList>();
  for (const auto& [entry_index, range] : staged_ranges) {
    const TreeEntry& entry = files_->get_entries()[entry_index];
    if (range.size_bytes == entry.range.size_bytes) prepared_entries->push_back(&entry);
  }
  const auto prepare_files = [this, prepared_entries] {
    if (prepared_entries->empty()) return Result<>();
    return installation_->sync_partial_files(*prepared_entries, *prepared_entries).map([&](bool are_sealed) {
      if (!are_sealed) prepared_entries->clear();
    });
  };
  const auto finish_adoption = [=, this](TimePoint /*now*/) {
    tasks_->run_task(
        DiskQueue::kDevice,
        [=, this] { return Result<>().map([&] { count_missing_pieces(*prepared_entries); }); }, completion);
  };
  tasks_->run_task(DiskQueue::kDevice, prepare_files,
                   [=, this, staged_ranges = std::move(staged_ranges)](TimePoint /*now*/) {
                     read_ranges(*tasks_, split_into_pieces(staged_ranges), make_opener(),
                                 std::bind_front(&StagingFlusher::adopt_pieces, this), finish_adoption);
                   });
}

Result<> StagingFlusher::adopt_pieces(std::span<const LocalRange> pieces) const {
  EntryReader reader = staged_->make_reader();
  for (const auto& [entry_index, range] : pieces) {
    const TreeEntry& entry = files_->get_entries()[entry_index];
    if (const Result<ByteSpan> bytes = reader.read_range(entry, range)) {
      staged_->adopt_piece(entry.first_piece_index + (range.offset / kPieceBytes), *bytes);
    } else if (bytes.error().file_cause == FileErrorCause::kDamagedData) {
      // A write that covers only a part of an unreadable block would fail.
      if (const auto file = installation_->open_staged_file(entry))
        std::ignore = (*file)->erase_range(range.offset, kPieceBytes);
    }
  }
  return {};
}

void StagingFlusher::count_missing_pieces(const EntryList& prepared_entries) {
  for (auto& [entry, missing_count] : missing_counts_) {
    for (size_t index = 0; index < count_pieces(entry->range.size_bytes); ++index)
      missing_count += staged_->is_missing(entry->first_piece_index + index) ? 1 : 0;
  }
  // The adoption has read these from the disk.
  for (const TreeEntry* entry : prepared_entries) {
    if (missing_counts_.at(entry) == 0) missing_counts_.erase(entry);
  }
}

void StagingFlusher::advance_flush(TimePoint now, const std::function<void()>& sync_spool) {
  if (!next_sync_time_) next_sync_time_ = now + kStagingSyncInterval;
  if (now >= *next_sync_time_) {
    next_sync_time_ = kNoDeadline;
    const auto sync_files = [this, sync_spool] {
      sync_spool();
      return sync_written_files();
    };
    read_back_files(sync_files, [this](TimePoint time) { next_sync_time_ = time + kStagingSyncInterval; });
  } else if (staged_->get_written_piece_count() >= kPiecesPerWriteback &&
             !std::exchange(is_writeback_queued_, true)) {
    tasks_->run_task(
        DiskQueue::kDevice,
        [this] { return Result<>().map([this] { start_writeback(kReorderedPieceCount); }); },
        [this](TimePoint /*now*/) { is_writeback_queued_ = false; });
  }
}

// It takes all that has been written by now, so the slower the disk is, the longer its runs are. Smaller
// files are left to the next sync, which has many of them to sort.
void StagingFlusher::start_writeback(size_t delayed_count) {
  for (const PieceIndex index : staged_->take_written_pieces()) {
    const TreeEntry& entry = files_->get_piece_entry(index);
    --missing_counts_.at(&entry);
    unsynced_entries_.insert(&entry);
    if (entry.range.size_bytes >= kMinStreamedFileBytes) dirty_pieces_.insert(index);
  }
  const TreeEntry* open_entry = nullptr;
  std::shared_ptr<File> file;
  while (dirty_pieces_.size() > delayed_count) {
    const PieceIndex index = dirty_pieces_.extract(dirty_pieces_.begin()).value();
    const TreeEntry& entry = files_->get_piece_entry(index);
    if (std::exchange(open_entry, &entry) != &entry)
      file = installation_->open_staged_file(entry).value_or(nullptr);
    if (file) file->start_writeback(uint64_t{index - entry.first_piece_index} * kPieceBytes, kPieceBytes);
  }
}

EntryList StagingFlusher::write_back_all_files() {
  start_writeback(0);
  EntryList entries(unsynced_entries_.begin(), unsynced_entries_.end());
  unsynced_entries_.clear();
  std::vector<std::pair<uint64_t, const TreeEntry*>> located_entries;
  for (const TreeEntry* entry : entries) {
    if (entry->range.size_bytes < kMinAnnouncedFileBytes || entry->range.size_bytes >= kMinStreamedFileBytes)
      continue;
    if (const auto file = installation_->open_staged_file(*entry))
      located_entries.emplace_back((*file)->find_device_offset().value_or(0), entry);
  }
  std::ranges::sort(located_entries);
  for (const auto& [device_offset, entry] : located_entries) {
    if (const auto file = installation_->open_staged_file(*entry))
      (*file)->start_writeback(0, entry->range.size_bytes);
  }
  return entries;
}

Result<EntryList> StagingFlusher::sync_written_files() {
  const EntryList entries = write_back_all_files();
  EntryList complete_entries;
  std::ranges::copy_if(entries, std::back_inserter(complete_entries),
                       [this](const TreeEntry* entry) { return missing_counts_.at(entry) == 0; });
  if (entries.empty()) return {};
  const Result<bool> are_sealed = installation_->sync_partial_files(entries, complete_entries);
  RANKCAST_RETURN_IF_ERROR(are_sealed);
  if (!*are_sealed) return {};
  for (const TreeEntry* entry : complete_entries) missing_counts_.erase(entry);
  return complete_entries;
}

void StagingFlusher::finish_flush(DiskTasks::Completion completion) {
  completion_ = std::move(completion);
  const auto seal_files = [this] {
    write_back_all_files();
    EntryList entries;
    for (const auto& [entry, missing_count] : missing_counts_) entries.push_back(entry);
    return installation_->seal_staged_files(entries).map([&] { return entries; });
  };
  read_back_files(seal_files, [](TimePoint /*now*/) {});
}

void StagingFlusher::read_back_files(const std::function<Result<EntryList>()>& prepare_files,
                                     const DiskTasks::Completion& handle_sync) {
  ++readback_count_;
  const auto ranges = std::make_shared<std::vector<LocalRange>>();
  const auto list_ranges = [=, this] {
    return prepare_files().map([&](const EntryList& entries) {
      for (const TreeEntry* entry : entries)
        ranges->push_back({files_->get_entry_index(*entry), {0, entry->range.size_bytes}});
    });
  };
  tasks_->run_task(DiskQueue::kDevice, list_ranges, [=, this](TimePoint now) {
    handle_sync(now);
    read_ranges(*tasks_, split_into_pieces(*ranges), make_opener(),
                std::bind_front(&StagedPieces::verify_pieces, staged_), [this](TimePoint time) {
                  // It can destroy this object.
                  if (--readback_count_ == 0 && completion_) std::exchange(completion_, {})(time);
                });
  });
}

}  // namespace rankcast
