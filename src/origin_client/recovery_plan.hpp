// The rules of `rankcast recover-history`: which record each name has in the new epoch. See
// docs/name-history.md.
#pragma once

#include <map>
#include <set>

#include "origin_protocol/recovery_messages.hpp"

namespace rankcast {

/// What the origins know about one name.
struct NameEvidence {
  RecordSet stored_records;
  RecordSet reported_records;  ///< By routers.
  RecordSet switch_records;
  std::set<Signature> trusted_signatures;  ///< Of the records that an origin trusts.
  std::set<ContentId> held_content_ids;
};

class RecoveryEvidence {
 public:
  /// Ignores a record with an invalid signature.
  void add_row(const RecoveryRow& row);
  [[nodiscard]] const std::map<std::string, NameEvidence>& get_names() const { return names_; }
  [[nodiscard]] bool has_stored_record() const;

  /// Returns a trusted record of at least `min_epoch` that a router has and no store, or nullptr.
  [[nodiscard]] RecordPointer find_missing_record(uint64_t min_epoch) const;
  [[nodiscard]] uint64_t get_highest_epoch() const { return highest_epoch_; }

 private:
  std::map<std::string, NameEvidence> names_;
  uint64_t highest_epoch_ = 0;
};

struct RecoveryPlan {
  uint64_t epoch = 0;

  /// The origins must store these three lists in order. A channel's record cancels the earlier switch, and a
  /// target's record withdraws the earlier channel. A channel that replaces a content is among the other
  /// records.
  std::vector<NameRecord> switches;
  std::vector<NameRecord> channel_records;
  std::vector<NameRecord> other_records;

  std::vector<RecordPointer> imported_records;  ///< The changes that return from routers.
  std::vector<RecordPointer> lost_records;      ///< The routers' changes whose content no origin has.
  std::vector<RecordPointer> scheduled_releases;
  std::vector<RecordPointer> overdue_releases;  ///< These lose their release times, and stay under embargo.
  std::vector<std::string> untrusted_names;     ///< These keep their records.
};

/// `epoch` must exceed that of every record. `unix_time` is in microseconds. Fails with kUntrusted if
/// `private_keys` lack a key that has signed a trusted record.
Result<RecoveryPlan> plan_recovery(const RecoveryEvidence& evidence, uint64_t epoch, uint64_t unix_time,
                                   std::span<const PrivateKey> private_keys);

}  // namespace rankcast
