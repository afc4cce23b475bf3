// The random faults of origins, disks and links in a simulated history.
#pragma once

#include "tests/origin/history_simulation.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {

/// Fewer than a majority of the disks have lost data at any time, because nothing can survive more.
class HistoryFaults {
 public:
  HistoryFaults(OriginCluster& cluster, size_t origin_count, uint64_t seed, HistoryBug bug);

  void inject_fault();

  /// Heals the network and the disks, and starts the origins that are down.
  void end_faults();

  /// Ends the faults, and restarts each origin with its element of `backups`.
  void restore_all_origins(const std::deque<SimulatedFileSystem>& backups);
  [[nodiscard]] size_t get_disk_loss_count() const { return disk_loss_count_; }

 private:
  /// A loss lasts until the origin has caught up.
  enum class DiskLoss : uint8_t { kNone, kDetectable, kSnapshot };

  struct OriginState {
    DiskLoss loss = DiskLoss::kDetectable;
    std::optional<SimulatedFileSystem> backup;
    bool has_io_errors = false;
  };

  void partition_hosts();
  void inject_random_fault();
  void cut_all_power();

  /// Cuts all power, and restarts all origins. The usual faults show a planted bug in one of hundreds of
  /// seeds.
  void expose_disk_bug();

  /// Leaves only origins running that have been down or have lost data, which is the worst case for a quorum.
  void keep_only_stale_origins();
  void damage_disk(size_t index);
  [[nodiscard]] bool can_lose_disk(size_t index, DiskLoss loss);
  void corrupt_record(SimulatedFileSystem& disk);
  void start_origin(size_t index);

  OriginCluster* cluster_;
  Random random_;
  HistoryBug bug_;
  std::vector<OriginState> origins_;
  uint64_t side_bits_ = 0;  ///< By host index modulo 64.
  bool is_one_way_ = false;
  size_t disk_loss_count_ = 0;
};

}  // namespace rankcast::testbed
