// Produces whole pieces from those at the output: by copying them, or by applying deltas to them.
#pragma once

#include "update/download/delta_planner.hpp"
#include "update/download/segment_applier.hpp"

namespace rankcast {

class PieceReuse {
 public:
  /// Starts the work. A piece whose sources cannot be read, or have changed since the scan, stays missing.
  /// `completion` may destroy this object.
  PieceReuse(DiskTasks& tasks, RemoteTree& remote, const LocalTree& local, StagedPieces& staged,
             const std::filesystem::path& spool_path, const DiskTasks::Completion& completion);

  /// It is known once the deltas are planned.
  [[nodiscard]] bool uses_spool() const { return uses_spool_; }

  /// See DeltaPlanner::estimate_download_bytes(). It has no value until the deltas are planned.
  [[nodiscard]] std::optional<uint64_t> get_download_bytes() const { return download_bytes_; }

 private:
  /// Returns the local pieces that equal missing ones. Each path index is a
  /// LocalPieces::Location::file_index.
  [[nodiscard]] std::vector<LocalRange> list_copied_pieces() const;
  [[nodiscard]] Result<> copy_pieces(std::span<const LocalRange> pieces) const;
  void adopt_spool(DiskTasks& tasks, const DiskTasks::Completion& completion);
  void apply_round(size_t round_index, const DiskTasks::Completion& completion);

  FrameFetcher* fetcher_;
  DeltaPlanner planner_;
  DeltaSpool spool_;
  SegmentContext context_;
  bool uses_spool_ = false;
  std::optional<uint64_t> download_bytes_;
};

}  // namespace rankcast
