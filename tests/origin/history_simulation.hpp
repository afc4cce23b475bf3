// Concurrent publishes, unpublishes and resolves of one name under random faults, on a random topology.
#pragma once

#include <vector>

#include "tests/origin/linearizability.hpp"

namespace rankcast::testbed {

enum class HistoryBug : uint8_t {
  kNone,
  kTwoOfFourDecide,  ///< Four origins start in two partitions, and each pair believes that it is the network.
  kUnsyncedRecords,  ///< A running origin syncs no directory.
  kUndetectedRollbacks,  ///< All disks return to a snapshot, which the origins take for intact.
};

struct HistoryRun {
  std::vector<NameOperation> operations;
  size_t last_known_count = 0;  ///< Resolves that ended without a confirmation. They are not in `operations`.
  size_t fault_count = 0;
  size_t disk_loss_count = 0;
  size_t unplanned_recovery_count = 0;

  /// Empty if, after the faults have ended, every operation is definite and every origin serves the name.
  std::string liveness_error;
};

HistoryRun simulate_history(uint64_t seed, HistoryBug bug = HistoryBug::kNone);

/// The same with up to three restores of all origins from one backup, each of which a paused router misses.
HistoryRun simulate_history_with_restores(uint64_t seed);

}  // namespace rankcast::testbed
