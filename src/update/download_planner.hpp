// Lists what an update of an output to a version would download. It changes nothing on the disk.
#pragma once

#include "update/delta_planner.hpp"

namespace rankcast {

class DownloadPlanner {
 public:
  /// Receives ranges that can overlap. Their packs live as long as the planner and the RemoteTree. The list
  /// omits the tables that the planner has fetched itself.
  using RangeHandler = std::function<void(std::vector<FrameRequest>)>;

  DownloadPlanner(DiskTasks& tasks, RemoteTree& remote, FileSystem& file_system,
                  std::filesystem::path output_path)
      : tasks_(&tasks), remote_(&remote), file_system_(&file_system), output_path_(std::move(output_path)) {}

  /// `remote` must have its index. It compares the files of the output with it, as an update does.
  void plan_from_index(RangeHandler handler);

  /// For a version under embargo, of which `remote` has the footer. It selects the cheapest chain from the
  /// installed version, or else what a first installation reads.
  void plan_from_footer(RangeHandler handler);

  /// It is valid once plan_from_index() has called its handler.
  [[nodiscard]] uint64_t count_changed_bytes() const { return local_->count_changed_bytes(); }

 private:
  void plan_deltas();
  void plan_frames();
  void select_ranges(const std::optional<VersionIdentity>& installed);

  DiskTasks* tasks_;
  RemoteTree* remote_;
  FileSystem* file_system_;
  std::filesystem::path output_path_;
  RangeHandler handler_;
  std::optional<LocalTree> local_;
  std::optional<StagedPieces> pieces_;  ///< It only tells which pieces are missing.
  std::optional<DeltaPlanner> delta_planner_;
  std::vector<FrameRequest> requests_;
};

}  // namespace rankcast
