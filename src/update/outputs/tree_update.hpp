// The steps that bring an output to one version. Each step stages what it can, and leaves the rest to the
// next: an interrupted fetch's pieces, local pieces and deltas, local chunks, and the packs. Meanwhile
// the complete files are read back, and the unchanged ones are verified.
#pragma once

#include <atomic>

#include "update/download/piece_reuse.hpp"
#include "update/outputs/staging_flusher.hpp"
#include "update/reader/adoption_search.hpp"

namespace rankcast {

class TreeUpdate {
 public:
  /// Starts the update. `completion` runs when every changed file is staged and verified.
  TreeUpdate(FileSystem& file_system, DiskTasks& tasks, RemoteTree& remote, Installation& installation,
             StampUse stamp_use, DiskTasks::Completion completion);

  /// It blocks.
  Result<> commit_update();
  Result<> defer_update(const SourceRecorder& record_source) {
    return installation_->defer_update(remote_->get_index(), record_source);
  }

  /// Follows each finished task.
  void advance_flush(TimePoint now);
  [[nodiscard]] FetchProgress get_progress() const;

 private:
  static constexpr uint64_t kUnknownDiskBytes = UINT64_MAX;

  DiskTasks::Completion continue_with(void (TreeUpdate::*step)());
  void open_output();
  void scan_output();
  void adopt_unrecorded_version();
  void prepare_staging();
  void scan_staging();
  void start_download();
  void reuse_local_pieces();
  void finish_piece_reuse();
  void fetch_missing_pieces();
  void count_frame_bytes(std::span<const ByteRange> ranges);
  [[nodiscard]] uint64_t get_downloaded_bytes() const {
    return remote_->get_fetcher().get_listener().get_downloaded_bytes();
  }
  void verify_staging();
  void finish_update(TimePoint now);
  void check_plain_file_hash();

  FileSystem* file_system_;
  DiskTasks* tasks_;
  RemoteTree* remote_;
  Installation* installation_;
  DiskTasks::Completion completion_;
  StampUse stamp_use_;
  std::optional<StagedPieces> staged_;
  std::optional<StagingFlusher> flusher_;
  std::optional<LocalTree> local_;
  std::optional<AdoptionSearch> adoption_search_;
  OutputPhase phase_ = OutputPhase::kScanning;
  std::atomic<uint64_t> disk_bytes_ = kUnknownDiskBytes;
  std::optional<uint64_t> download_bytes_;  ///< While `piece_reuse_` has no plan.
  uint64_t reuse_start_bytes_ = 0;          ///< The download before `piece_reuse_`.
  EntryList staged_entries_;
  std::vector<LocalRange> resumable_ranges_;
  DiskTasks::Completion finish_verification_;  ///< Called for the staged files, and for the assumed ones.
  std::filesystem::path spool_path_;
  std::optional<PieceReuse> piece_reuse_;
};

}  // namespace rankcast
