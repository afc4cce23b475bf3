// The rules of `rankcast recover-history`. Each name with a record, a report, a vote or a switch gets one
// record in the new epoch: its latest change if an origin has the content of that, and otherwise the
// channel's earlier target or a tombstone. See docs/recovery-guide.md.
#pragma once

#include "origin_client/recovery_evidence.hpp"

namespace rankcast {

struct RecoveryPlan {
  uint64_t epoch = 0;

  /// The origins must store these three lists in order. A channel's record cancels the earlier switch, and a
  /// target's record withdraws the earlier channel.
  std::vector<NameRecord> switches;
  std::vector<RecoveredRecord> channel_records;
  std::vector<RecoveredRecord> other_records;

  std::vector<RecordPointer> imported_records;  ///< The changes that return from routers.
  std::vector<RecordPointer> lost_records;  ///< The changes whose content no origin has, and unfinished ones.
  std::vector<RecordPointer> missed_records;  ///< See NameEvidence::list_missed_records().
  std::vector<RecordPointer> cancelled_switches;
  std::vector<RecordPointer> scheduled_releases;
  std::vector<RecordPointer> overdue_releases;  ///< These lose their release times, and stay under embargo.
  std::vector<std::string> untrusted_names;     ///< These get no record.

  /// The routers' changes of an untrusted key that the new record of their name undoes.
  std::vector<RecordPointer> overruled_records;
};

/// `epoch` must exceed that of every record. `unix_time` is in microseconds. Fails with kUntrusted if
/// `private_keys` lack a key that has signed a trusted record.
Result<RecoveryPlan> plan_recovery(const RecoveryEvidence& evidence, uint64_t epoch, uint64_t unix_time,
                                   std::span<const PrivateKey> private_keys);

}  // namespace rankcast
