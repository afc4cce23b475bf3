// Moves the staged files to the disk while the download runs, and reads each back after its last write
// (journal/disk-pipeline.md). Every method runs on the node's thread, and all its tasks on
// DiskQueue::kDevice.
#pragma once

#include <map>
#include <set>

#include "update/download/staged_pieces.hpp"
#include "update/outputs/installation.hpp"

namespace rankcast {

/// It must outlive its tasks.
class StagingFlusher {
 public:
  StagingFlusher(DiskTasks& tasks, const FileTable& files, StagedPieces& staged, Installation& installation)
      : tasks_(&tasks), files_(&files), staged_(&staged), installation_(&installation) {}

  /// Passes the pieces of `staged_ranges`, which an earlier fetch has written, to
  /// StagedPieces::adopt_piece(). A file that has all its pieces is not read again. It precedes the other
  /// methods.
  void adopt_staged_files(const EntryList& staged_entries, std::vector<LocalRange> staged_ranges,
                          const DiskTasks::Completion& completion);

  /// Follows each finished task of the download. `sync_spool` runs with each periodic sync.
  void advance_flush(TimePoint now, const std::function<void()>& sync_spool);

  /// Follows the last write. `completion` runs once every staged file is durable and has been read back.
  void finish_flush(DiskTasks::Completion completion);

 private:
  Result<> adopt_pieces(std::span<const LocalRange> pieces) const;
  void count_missing_pieces(const EntryList& prepared_entries);
  void start_writeback(size_t delayed_count);

  /// Precedes a sync, which would write the files in the order of their creation. Returns those written since
  /// the last call.
  EntryList write_back_all_files();

  /// Returns the files that it has sealed.
  Result<EntryList> sync_written_files();

  /// Runs `prepare_files`, and reads back the files that it returns.
  void read_back_files(const std::function<Result<EntryList>()>& prepare_files,
                       const DiskTasks::Completion& handle_sync);
  [[nodiscard]] RangeOpener make_opener() const;

  DiskTasks* tasks_;
  const FileTable* files_;
  StagedPieces* staged_;
  Installation* installation_;

  std::optional<TimePoint> next_sync_time_;
  bool is_writeback_queued_ = false;
  size_t readback_count_ = 0;  ///< Of the calls of read_back_files() that have not completed.
  DiskTasks::Completion completion_;

  // Only the tasks use these.

  /// For each staged file that has not been passed to a read-back, the pieces that are not yet written.
  std::map<const TreeEntry*, size_t> missing_counts_;
  std::set<const TreeEntry*> unsynced_entries_;
  std::set<PieceIndex> dirty_pieces_;  ///< Of large files, and without a writeback so far.
};

}  // namespace rankcast
