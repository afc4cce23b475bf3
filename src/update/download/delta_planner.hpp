// Chooses the deltas of an update: the version's own, a chain through its ancestors, or rollback deltas.
#pragma once

#include <cmath>

#include "update/download/delta_schedule.hpp"
#include "update/reader/remote_tree.hpp"

namespace rankcast {

class DeltaPlanner {
 public:
  /// `local` is scanned, and `staged` knows the missing pieces.
  DeltaPlanner(DiskTasks& tasks, RemoteTree& remote, const LocalTree& local, const StagedPieces& staged)
      : tasks_(&tasks),
        remote_(&remote),
        local_(&local),
        inventory_{&remote.get_index().files, &local_pieces_, &staged} {}
  DeltaPlanner(const DeltaPlanner&) = delete;
  DeltaPlanner& operator=(const DeltaPlanner&) = delete;

  /// Call it once. It fetches the indexes that it needs, and no segment.
  void plan_deltas(std::function<void()> completion);

  [[nodiscard]] const DeltaSchedule& get_schedule() const { return schedule_; }

  /// Returns the download of the segments and of the open ranges. Local chunks can reduce the second.
  [[nodiscard]] uint64_t estimate_download_bytes() const {
    return std::isfinite(schedule_bytes_) ? static_cast<uint64_t>(schedule_bytes_) : 0;
  }
  [[nodiscard]] const LocalPieces& get_local_pieces() const { return local_pieces_; }

 private:
  using Step = std::function<void()>;

  void run_in_background(const Step& work, const Step& next_step);
  void try_own_deltas();
  void try_cheapest_chain();
  void try_fingerprint();
  void try_rollback();
  void try_sibling_route();
  void try_route(const RollbackRoute& route);

  /// Finds the chunks that the output has, which makes the costs of the packs exact, and chooses again.
  void search_chunks(const Step& next_step);

  /// For an output of an unknown version. Extends `chain` backwards along the first bases.
  void try_longer_chain(std::vector<ChainStep> chain);

  /// Fetches the indexes of `chain`, and evaluates it unless one is unavailable.
  void try_chain(const std::vector<ChainStep>& chain,
                 const std::function<void(bool is_available)>& next_step);

  /// Keeps the schedule of `inputs` and of all own segments, if it is the cheapest so far. It blocks.
  void evaluate_inputs(std::vector<DeltaInput> inputs);
  [[nodiscard]] double count_segment_bytes(const DeltaSchedule& schedule) const;
  [[nodiscard]] double estimate_pack_bytes(std::span<const ByteRange> ranges) const;

  DiskTasks* tasks_;
  RemoteTree* remote_;
  const LocalTree* local_;
  LocalPieces local_pieces_;
  PieceInventory inventory_;
  Step completion_;
  uint64_t installation_bytes_ = 0;
  std::optional<VersionIdentity> installed_;
  std::map<const Ancestor*, std::optional<TreeIndex>> ancestor_indexes_;
  TreeIndex added_paths_;  ///< The sources of a route that the version lacks.
  std::optional<LocalTree> added_files_;
  std::optional<std::vector<ByteRange>> absent_chunk_ranges_;  ///< Of the stream, after search_chunks().
  DeltaSchedule schedule_;
  double schedule_bytes_ = std::numeric_limits<double>::infinity();
};

}  // namespace rankcast
