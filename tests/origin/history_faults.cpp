#include "tests/origin/history_faults.hpp"

#include "store/store_paths.hpp"

namespace rankcast::testbed {

HistoryFaults::HistoryFaults(OriginCluster& cluster, size_t origin_count, uint64_t seed, HistoryBug bug)
    : cluster_(&cluster), random_(seed), bug_(bug), origins_(origin_count) {
  if (bug == HistoryBug::kTwoOfFourDecide) side_bits_ = 0xCCCC'CCCC'CCCC'CCCC;
  cluster.get_network().set_packet_filter([this](const SentPacket& packet) {
    const auto get_side = [this](HostId host) {
      return side_bits_ >> (static_cast<uint32_t>(host) % 64) & 1;
    };
    return get_side(packet.source) == get_side(packet.destination) ||
           (is_one_way_ && get_side(packet.source) == 0);
  });
  for (size_t index = 0; index < origin_count; ++index) {
    if (bug == HistoryBug::kTwoOfFourDecide) cluster.get_origin(index).options.origin_count = 2;
    start_origin(index);
  }
}

void HistoryFaults::start_origin(size_t index) {
  TestOrigin& origin = cluster_->get_origin(index);
  origin.disk.set_fault_injector([this, index, &origin](DiskOperation operation,
                                                        const std::filesystem::path& /*path*/) {
    if (bug_ == HistoryBug::kUnsyncedRecords && origin.node && operation == DiskOperation::kSyncDirectory)
      return DiskFault::kSkip;
    return origin.node && origins_[index].has_io_errors && random_.sample_below(20) == 0 ? DiskFault::kIoError
                                                                                         : DiskFault::kNone;
  });
  cluster_->restart_origin(index);
}

void HistoryFaults::inject_fault() {
  if (bug_ == HistoryBug::kUnsyncedRecords || bug_ == HistoryBug::kUndetectedRollbacks) {
    expose_disk_bug();
  } else {
    inject_random_fault();
  }
}

void HistoryFaults::inject_random_fault() {
  OriginIndexes stopped_indexes;
  for (size_t index = 0; index < origins_.size(); ++index) {
    if (!cluster_->get_origin(index).node) {
      stopped_indexes.push_back(index);
    } else if (cluster_->get_metric(index, "rankcast_origin_voting") > 0) {
      origins_[index].loss = DiskLoss::kNone;
    }
  }
  if (!stopped_indexes.empty() && random_.sample_below(3) == 0) {
    keep_only_stale_origins();
    return;
  }
  for (const size_t index : stopped_indexes) {
    if (random_.sample_below(4) > 0) start_origin(index);
  }
  if (random_.sample_below(4) == 0) side_bits_ = 0;
  const size_t index = random_.sample_below(origins_.size());
  SimulatedFileSystem& disk = cluster_->get_origin(index).disk;
  switch (random_.sample_below(12)) {
    case 0:
    case 1:
      partition_hosts();
      break;
    case 2:
      cut_all_power();
      break;
    case 3:
    case 8:
      cluster_->stop_origin(index);
      break;
    case 4:
      start_origin(index);
      break;
    case 5:
      origins_[index].has_io_errors = random_.sample_below(2) == 0;
      disk.set_capacity(random_.sample_below(2) == 0 ? std::optional(disk.get_used_bytes()) : std::nullopt);
      if (!cluster_->get_origin(index).node) disk.set_capacity(std::nullopt);
      break;
    case 6:
    case 7:
      for (size_t other = 0; other < origins_.size(); ++other) {
        if (other == index || !origins_[other].backup)
          origins_[other].backup.emplace().copy_from(cluster_->get_origin(other).disk, CopyKind::kSnapshot);
      }
      break;
    default:
      damage_disk(index);
      if (random_.sample_below(2) == 0) damage_disk(random_.sample_below(origins_.size()));
      if (random_.sample_below(2) == 0) partition_hosts();
  }
}

void HistoryFaults::partition_hosts() {
  side_bits_ = random_();
  if (random_.sample_below(2) == 0) side_bits_ &= (1U << origins_.size()) - 1;
  is_one_way_ = random_.sample_below(4) == 0;
}

void HistoryFaults::keep_only_stale_origins() {
  side_bits_ = 0;
  for (size_t index = 0; index < origins_.size(); ++index) {
    if (cluster_->get_origin(index).node) {
      cluster_->stop_origin(index);
      damage_disk(index);
    } else {
      start_origin(index);
    }
  }
}

void HistoryFaults::cut_all_power() {
  for (size_t index = 0; index < origins_.size(); ++index) {
    cluster_->stop_origin(index);
    cluster_->get_origin(index).disk.cut_power(random_.sample_below(2) == 0 ? std::optional(random_())
                                                                            : std::nullopt);
    if (random_.sample_below(4) > 0) start_origin(index);
  }
}

void HistoryFaults::expose_disk_bug() {
  for (size_t index = 0; index < origins_.size(); ++index) {
    cluster_->stop_origin(index);
    SimulatedFileSystem& disk = cluster_->get_origin(index).disk;
    disk.cut_power();
    if (auto& backup = origins_[index].backup; backup) {
      disk.copy_from(*backup, CopyKind::kSnapshot);
    } else if (bug_ == HistoryBug::kUndetectedRollbacks) {
      backup.emplace().copy_from(disk, CopyKind::kSnapshot);
    }
    start_origin(index);
  }
}

bool HistoryFaults::can_lose_disk(size_t index, DiskLoss loss) {
  size_t loss_count = 1;
  size_t snapshot_count = loss == DiskLoss::kSnapshot ? 1 : 0;
  for (size_t other = 0; other < origins_.size(); ++other) {
    if (other == index) continue;
    if (origins_[other].loss == DiskLoss::kSnapshot) ++snapshot_count;
    if (origins_[other].loss != DiskLoss::kNone) ++loss_count;
  }
  return loss_count < get_majority(origins_.size()) &&
         snapshot_count <= std::max<size_t>(1, (origins_.size() - 1) / 2);
}

void HistoryFaults::damage_disk(size_t index) {
  OriginState& origin = origins_[index];
  const uint64_t kind = random_.sample_below(origin.backup ? 5 : 2);
  const DiskLoss loss = kind == 4 ? DiskLoss::kSnapshot : DiskLoss::kDetectable;
  if (!can_lose_disk(index, loss)) return;
  origin.loss = loss;
  ++disk_loss_count_;
  cluster_->stop_origin(index);
  SimulatedFileSystem& disk = cluster_->get_origin(index).disk;
  disk.set_capacity(std::nullopt);
  if (kind == 0) {
    disk = {};
  } else if (kind == 1) {
    corrupt_record(disk);
  } else {
    disk.copy_from(*origin.backup, loss == DiskLoss::kSnapshot ? CopyKind::kSnapshot : CopyKind::kFiles);
  }
  if (random_.sample_below(4) > 0) start_origin(index);
}

void HistoryFaults::corrupt_record(SimulatedFileSystem& disk) {
  const auto file_names = disk.list_directory(get_record_directory(kStoreDirectory));
  if (!file_names || file_names->empty()) return;
  const std::string& file_name = file_names->at(random_.sample_below(file_names->size()));
  for (const auto& directory : {get_record_directory(kStoreDirectory), get_mirror_directory(kStoreDirectory)})
    EXPECT_THAT(disk.write_file(directory / file_name, Bytes(100)), is_success());
}

void HistoryFaults::restore_all_origins(const std::deque<SimulatedFileSystem>& backups) {
  for (size_t index = 0; index < origins_.size(); ++index) {
    cluster_->stop_origin(index);
    cluster_->get_origin(index).disk.set_capacity(std::nullopt);
    cluster_->get_origin(index).disk.copy_from(backups.at(index));
    origins_[index].loss = DiskLoss::kDetectable;
    origins_[index].backup.reset();
  }
  end_faults();
}

void HistoryFaults::end_faults() {
  side_bits_ = 0;
  for (size_t index = 0; index < origins_.size(); ++index) {
    origins_[index].has_io_errors = false;
    cluster_->get_origin(index).disk.set_capacity(std::nullopt);
    if (!cluster_->get_origin(index).node) start_origin(index);
  }
}

}  // namespace rankcast::testbed
