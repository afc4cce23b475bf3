// The latest records of each name on every branch of its history. A restore of all origins forks the history:
// a recovery that has not seen a change outnumbers it, but does not include it.
#pragma once

#include <map>

#include "content/trust_store.hpp"

namespace rankcast {

/// Returns the timestamp of the record's change, which a recovery keeps.
uint64_t get_change_timestamp(const NameRecord& record);

/// Returns whether `later` equals `earlier`, or follows it on the same branch. The slot rises with each
/// change, and a recovery chooses a slot above those of all records that it has seen.
bool includes_change(const NameRecord& later, const NameRecord& earlier);

/// Returns whether `record` is the tombstone by which a recovery has ended a change with `lost_timestamp`,
/// because no origin had its content. The studio has not withdrawn that change, so another backup can return
/// it.
bool is_loss_marker(const NameRecord& record, uint64_t lost_timestamp);
bool is_loss_marker(const NameRecord& record, const NameRecord& lost);

class RecordHeads {
 public:
  using NameMap = std::map<std::string, std::vector<RecordPointer>, std::less<>>;

  /// Returns whether `record` has become a head. A record that `trust_store` rejects replaces only those of
  /// its own key, and is the first to be dropped at a limit. The caller checks the signatures.
  bool add_record(const RecordPointer& record, const TrustStore& trust_store);

  /// Returns whether add_record() would return false because of another head.
  [[nodiscard]] bool covers_record(const NameRecord& record, const TrustStore& trust_store) const;
  [[nodiscard]] std::span<const RecordPointer> find_records(std::string_view name) const;
  [[nodiscard]] std::vector<RecordPointer> list_records() const;
  [[nodiscard]] const NameMap& get_names() const { return names_; }

  /// Increases with every modification.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }

 private:
  NameMap names_;
  uint64_t revision_ = 0;
};

}  // namespace rankcast
