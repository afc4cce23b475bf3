// What the origins and the routers know about each name, as `rankcast recover-history` has read it.
#pragma once

#include <map>
#include <set>

#include "origin_protocol/recovery_messages.hpp"

namespace rankcast {

struct NameEvidence {
  RecordSet stored_records;
  RecordSet switch_records;
  RecordSet proposals;
  std::vector<RecordPointer> reported_records;  ///< By routers. These two have the latest record first.
  std::vector<RecordPointer> channel_history;
  std::set<Signature> trusted_signatures;  ///< Of the records that an origin trusts.
  std::set<ContentId> held_content_ids;
  std::map<ContentId, GenerationSet> damaged_generations;  ///< Those that every damaged copy lacks.

  /// Returns whether an origin has the content whole, or the origins can repair it from each other.
  [[nodiscard]] bool has_content(const ContentId& content_id) const {
    const auto damaged = damaged_generations.find(content_id);
    return held_content_ids.contains(content_id) ||
           (damaged != damaged_generations.end() && damaged->second.is_empty());
  }

  [[nodiscard]] bool is_trusted(const NameRecord& record) const {
    return trusted_signatures.contains(record.signature);
  }

  /// Returns the trusted reports that outnumber the stored record, and then that record, the latest first.
  [[nodiscard]] std::vector<RecordPointer> list_candidates() const;

  /// Returns the trusted reports that `current`, which may be null, has outnumbered without including their
  /// change, and whose effect differs from it. Their routers were unreachable during an earlier recovery.
  [[nodiscard]] std::vector<RecordPointer> list_missed_records(const RecordPointer& current) const;
};

class RecoveryEvidence {
 public:
  /// Ignores a record with an invalid signature.
  void add_row(const RecoveryRow& row);
  [[nodiscard]] const std::map<std::string, NameEvidence>& get_names() const { return names_; }
  [[nodiscard]] bool has_stored_record() const;

  /// Returns a trusted report that outnumbers a stored record, or whose name has none and that has at least
  /// `min_epoch`. Returns nullptr if there is none.
  [[nodiscard]] RecordPointer find_missing_record(uint64_t min_epoch) const;

  /// Returns NameEvidence::list_missed_records() for all stored records.
  [[nodiscard]] std::vector<RecordPointer> list_missed_records() const;
  [[nodiscard]] uint64_t get_highest_epoch() const { return highest_epoch_; }

 private:
  std::map<std::string, NameEvidence> names_;
  uint64_t highest_epoch_ = 0;
};

}  // namespace rankcast
