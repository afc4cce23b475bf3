// Lists what an update of an output to a version would download. It changes nothing on the disk.
#pragma once

#include "update/download/delta_planner.hpp"

namespace rankcast {

class DownloadPlanner {
 public:
  /// Receives ranges that can overlap. Their packs live as long as the planner and the RemoteTree. The list
  /// omits the tables that the planner has fetched itself.
  using RangeHandler = std::function<void(std::vector<FrameRequest>)>;

  DownloadPlanner(DiskTasks& tasks, RemoteTree& remote, FileSystem& file_system,
                  std::filesystem::path output_path, std::string requested_name)
      : tasks_(&tasks),
        remote_(&remote),
        file_system_(&file_system),
        output_path_(std::move(output_path)),
        requested_name_(std::move(requested_name)) {}

  /// `remote` must have its index. It compares the files of the output with it, as an update does.
  void plan_from_index(RangeHandler handler);

  /// For a version under embargo, of which `remote` has the footer. It selects the cheapest chain from the
  /// installed version, else the deltas that do not need the release key, else what a first installation
  /// reads.
  void plan_from_footer(RangeHandler handler);

  /// Returns the disk space of the installation. It is valid once a plan has called its handler.
  [[nodiscard]] const std::vector<VolumeSpace>& get_changed_space() const { return changed_space_; }

 private:
  void compute_changed_space();
  void plan_deltas();
  void plan_frames();
  void find_chain();
  void find_route();

  /// Selects `deltas` followed by `chain`, unless they are empty or cost more than a first installation.
  void select_ranges(const std::vector<const RollbackDelta*>& deltas, const std::vector<ChainStep>& chain);
  void add_update_ranges(std::span<const RollbackDelta* const> deltas, std::span<const ChainStep> chain);
  void add_table_ranges();

  DiskTasks* tasks_;
  RemoteTree* remote_;
  FileSystem* file_system_;
  std::filesystem::path output_path_;
  std::string requested_name_;
  Provenance provenance_;
  RangeHandler handler_;
  std::vector<VolumeSpace> changed_space_;
  std::optional<LocalTree> local_;
  std::optional<StagedPieces> pieces_;  ///< It only tells which pieces are missing.
  std::optional<DeltaPlanner> delta_planner_;
  std::vector<FrameRequest> requests_;

  // Only for plan_from_footer().
  std::optional<VersionIdentity> installed_;
};

}  // namespace rankcast
