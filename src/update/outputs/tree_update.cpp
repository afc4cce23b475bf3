#include "update/outputs/tree_update.hpp"

#include "client/output_comparison.hpp"
#include "client/staging_area.hpp"
#include "update/download/chunk_reuse.hpp"
#include "update/download/download_costs.hpp"

namespace rankcast {

TreeUpdate::TreeUpdate(FileSystem& file_system, DiskTasks& tasks, RemoteTree& remote,
                       Installation& installation, StampUse stamp_use, DiskTasks::Completion completion)
    : file_system_(&file_system),
      tasks_(&tasks),
      remote_(&remote),
      installation_(&installation),
      completion_(std::move(completion)),
      stamp_use_(stamp_use) {
  open_output();
}

void TreeUpdate::open_output() {
  const TreeIndex& index = remote_->get_index();
  phase_ = OutputPhase::kScanning;
  staged_.emplace(index.files, std::bind_front(&Installation::open_staged_file, installation_));
  flusher_.emplace(*tasks_, index.files, *staged_, *installation_);
  const auto open_root = [this, &index] {
    return installation_->open_root(remote_->get_pack().content->name, index).map([&](const LocalRoot& root) {
      local_.emplace(*file_system_, root, index).use_stamps(installation_->read_stamps(), stamp_use_);
    });
  };
  tasks_->run_task(DiskQueue::kScanAndCommit, open_root, continue_with(&TreeUpdate::scan_output));
}

DiskTasks::Completion TreeUpdate::continue_with(void (TreeUpdate::*step)()) {
  return [this, step](TimePoint /*now*/) { (this->*step)(); };
}

void TreeUpdate::scan_output() {
  local_->scan_entries(*tasks_, std::bind_front(&StagedPieces::count_installed_piece, &*staged_),
                       continue_with(&TreeUpdate::adopt_unrecorded_version));
}

void TreeUpdate::adopt_unrecorded_version() {
  if (!installation_->may_have_unrecorded_version(*local_)) {
    prepare_staging();
    return;
  }
  const auto record_version = [this](const std::vector<AdoptedVersion>& versions) {
    tasks_->run_task(
        DiskQueue::kScanAndCommit, [this, &versions] { return installation_->adopt_versions(versions); },
        continue_with(&TreeUpdate::prepare_staging));
  };
  adoption_search_.emplace(*remote_, *local_, record_version).find_version();
}

void TreeUpdate::prepare_staging() {
  const auto prepare_files = [this]() -> Result<> {
    const auto staged_ranges = installation_->prepare_update(*local_);
    disk_bytes_ = sum_required_bytes(local_->compute_changed_space());
    RANKCAST_RETURN_IF_ERROR(staged_ranges);
    spool_path_ = installation_->get_spool_path();
    const std::vector<TreeEntry>& entries = remote_->get_index().files.get_entries();
    for (size_t index = 0; index < entries.size(); ++index) {
      if (local_->get_entry(index).has_same_content || !is_file_type(entries[index].type)) continue;
      staged_->add_file(entries[index]);
      staged_entries_.push_back(&entries[index]);
    }
    resumable_ranges_ = *staged_ranges;
    return {};
  };
  tasks_->run_task(DiskQueue::kScanAndCommit, prepare_files, continue_with(&TreeUpdate::scan_staging));
}

void TreeUpdate::scan_staging() {
  flusher_->adopt_staged_files(std::exchange(staged_entries_, {}), std::exchange(resumable_ranges_, {}),
                               continue_with(&TreeUpdate::start_download));
}

void TreeUpdate::start_download() {
  phase_ = OutputPhase::kDownloading;
  finish_verification_ = join_completions(2, std::bind_front(&TreeUpdate::finish_update, this));
  local_->verify_assumed_files(*tasks_, std::bind_front(&StagedPieces::count_kept_piece, &*staged_),
                               finish_verification_);
  reuse_local_pieces();
}

void TreeUpdate::reuse_local_pieces() {
  reuse_start_bytes_ = get_downloaded_bytes();
  const size_t unavailable_count = remote_->get_fetcher().get_unavailable_count();
  const auto finish_reuse = [this, unavailable_count](TimePoint /*now*/) {
    const bool has_lost_delta = remote_->get_fetcher().get_unavailable_count() > unavailable_count;
    const bool has_used_spool = piece_reuse_->uses_spool();
    download_bytes_ = get_progress().download_bytes;
    piece_reuse_.reset();
    if (has_lost_delta && !staged_->list_missing_ranges().empty()) {
      reuse_local_pieces();  // The next plan avoids the deltas that have turned out to be unpublished.
    } else if (has_used_spool) {
      const auto remove_spool = [this] {
        remove_spool_file(*file_system_, spool_path_);
        return Result<>();
      };
      tasks_->run_task(DiskQueue::kDevice, remove_spool, continue_with(&TreeUpdate::finish_piece_reuse));
    } else {
      finish_piece_reuse();
    }
  };
  piece_reuse_.emplace(*tasks_, *remote_, *local_, *staged_, spool_path_, finish_reuse);
}

void TreeUpdate::finish_piece_reuse() {
  if (staged_->list_missing_ranges().empty()) {
    verify_staging();
  } else {
    remote_->fetch_layout(continue_with(&TreeUpdate::fetch_missing_pieces));
  }
}

void TreeUpdate::fetch_missing_pieces() {
  const ChunkQuery query{&*local_, &*staged_, staged_->list_missing_ranges(),
                         std::bind_front(&StagedPieces::store_range, &*staged_, DataOrigin::kDisk)};
  reuse_chunks(*tasks_, *remote_, query, [this](std::span<const ByteRange> remainder) {
    count_frame_bytes(remainder);
    remote_->fetch_stream(remainder,
                          std::bind_front(&StagedPieces::store_range, &*staged_, DataOrigin::kNetwork),
                          continue_with(&TreeUpdate::verify_staging));
  });
}

void TreeUpdate::count_frame_bytes(std::span<const ByteRange> ranges) {
  const auto size_bytes = std::make_shared<uint64_t>(get_downloaded_bytes());
  const auto count_bytes = [=, this, frames = remote_->list_stream_frames(ranges)] {
    for (const FrameRequest& frame : frames) *size_bytes += count_download_bytes(*remote_, frame);
    return Result<>();
  };
  tasks_->run_task(DiskQueue::kDevice, count_bytes, [=, this](TimePoint /*now*/) {
    if (phase_ == OutputPhase::kDownloading) download_bytes_ = *size_bytes;
  });
}

void TreeUpdate::verify_staging() {
  download_bytes_ = get_downloaded_bytes();
  phase_ = OutputPhase::kVerifying;
  flusher_->finish_flush(finish_verification_);
}

void TreeUpdate::finish_update(TimePoint now) {
  if (local_->has_wrong_assumption()) {
    // A file is damaged although it has its time. The new plan adopts what this one has staged.
    stamp_use_ = StampUse::kNone;
    open_output();
  } else {
    remote_->is_plain_file() ? check_plain_file_hash() : completion_(now);
  }
}

void TreeUpdate::advance_flush(TimePoint now) {
  if (phase_ != OutputPhase::kDownloading) return;
  flusher_->advance_flush(now, [this, uses_spool = piece_reuse_ && piece_reuse_->uses_spool()] {
    // Its records have checksums, so a failure only costs a download.
    if (!uses_spool) return;
    if (const auto spool = file_system_->open_replacement_file(spool_path_, OpenMode::kReadWrite, {}))
      std::ignore = (*spool)->sync_data();
  });
}

// The piece hashes of a plain file come from a rollback delta, which its content ID does not cover.
void TreeUpdate::check_plain_file_hash() {
  const auto report = [this](TimePoint /*now*/, bool is_equal) {
    const auto get_result = [is_equal]() -> Result<> {
      if (is_equal) return {};
      return make_error(ErrorCode::kIo, "the staged file has changed, or the rollback delta is invalid");
    };
    tasks_->run_task(DiskQueue::kHash, get_result, completion_);
  };
  // The installation of a single file owns its staged file, and has opened it.
  File& file = *installation_->open_staged_file(remote_->get_index().files.get_entries().front()).value();
  compare_output(*tasks_, file, *remote_->get_pack().content, report);
}

FetchProgress TreeUpdate::get_progress() const {
  FetchProgress progress = staged_->get_progress();
  progress.phase = phase_;
  progress.download_bytes = piece_reuse_ && piece_reuse_->get_download_bytes()
                                ? reuse_start_bytes_ + *piece_reuse_->get_download_bytes()
                                : download_bytes_;
  if (const uint64_t disk_bytes = disk_bytes_; disk_bytes != kUnknownDiskBytes)
    progress.disk_bytes = disk_bytes;
  return progress;
}

Result<> TreeUpdate::commit_update() {
  RANKCAST_ASSERT(staged_->list_missing_ranges().empty());
  return installation_->commit_update(*local_);
}

}  // namespace rankcast
