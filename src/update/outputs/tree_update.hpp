// The steps that bring an output to one version. Each step stages what it can, and leaves the rest to the
// next: an interrupted fetch's pieces, local pieces and deltas, local chunks, and the packs.
#pragma once

#include <atomic>

#include "update/download/piece_reuse.hpp"
#include "update/outputs/installation.hpp"
#include "update/reader/adoption_search.hpp"

namespace rankcast {

class TreeUpdate {
 public:
  /// Starts the update. `completion` runs when every changed file is staged and verified.
  TreeUpdate(FileSystem& file_system, DiskTasks& tasks, RemoteTree& remote, Installation& installation,
             DiskTasks::Completion completion);

  /// It blocks.
  Result<> commit_update();
  Result<> defer_update(const SourceRecorder& record_source) {
    return installation_->defer_update(remote_->get_index(), record_source);
  }

  /// Follows each finished task. During the download, it syncs the written files once per second.
  void start_periodic_sync(TimePoint now);
  [[nodiscard]] FetchProgress get_progress() const;

 private:
  static constexpr uint64_t kUnknownDiskBytes = UINT64_MAX;

  DiskTasks::Completion continue_with(void (TreeUpdate::*step)());
  void scan_output();
  void adopt_unrecorded_version();
  void prepare_staging();
  void scan_staging();
  void reuse_local_pieces();
  void finish_piece_reuse();
  void fetch_missing_pieces();
  void verify_staging();
  void check_plain_file_hash();

  FileSystem* file_system_;
  DiskTasks* tasks_;
  RemoteTree* remote_;
  Installation* installation_;
  DiskTasks::Completion completion_;
  StagedPieces staged_{remote_->get_index().files,
                       std::bind_front(&Installation::open_staged_file, installation_)};
  std::optional<LocalTree> local_;
  std::optional<AdoptionSearch> adoption_search_;
  OutputPhase phase_ = OutputPhase::kScanning;
  std::atomic<uint64_t> disk_bytes_ = kUnknownDiskBytes;
  std::optional<TimePoint> next_sync_time_;
  std::vector<LocalRange> resumable_pieces_;
  std::filesystem::path spool_path_;
  std::optional<PieceReuse> piece_reuse_;
};

}  // namespace rankcast
