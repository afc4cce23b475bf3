// The latest records of each name on every branch of its history. A restore of all origins forks the history:
// a recovery that has not seen a change outnumbers it, but does not include it.
#pragma once

#include <map>

#include "content/trust_store.hpp"

namespace rankcast {

/// Returns the timestamp of the record's change, which a recovery keeps.
uint64_t get_change_timestamp(const NameRecord& record);

/// Returns whether two records of a name have the same publication, channel change or unpublish. Epochs
/// cannot tell, because a recovery raises them too.
bool is_same_change(const NameRecord& left, const NameRecord& right);

/// Returns whether `later` repeats `earlier`, or follows it on the same branch. The slot rises with each
/// change. A recovery keeps the slot, unless it has to pass a record that it has seen and does not repeat.
bool includes_change(const NameRecord& later, const NameRecord& earlier);

/// A *loss marker* is the record by which a recovery has replaced a change whose content no origin had: a
/// tombstone, or a pointer to an earlier target. The studio has not withdrawn that change, so another backup
/// can return it.
bool is_loss_marker(const NameRecord& record, const NameRecord& lost);
bool is_loss_marker(const NameRecord& record, const Manifest& lost);

/// Returns the timestamp that identifies a loss marker of `lost`.
uint64_t get_loss_marker_timestamp(const NameRecord& lost);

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
