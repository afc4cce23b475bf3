// The verified records that a client has seen of one name and, if that is a channel, of its target.
#pragma once

#include "content/name_record.hpp"

namespace rankcast {

class ResolutionRecords {
 public:
  ResolutionRecords() = default;
  explicit ResolutionRecords(ContentReference reference) : reference_(std::move(reference)) {}

  /// Ignores a record that belongs neither to the name nor to its current target.
  void add_record(const RecordPointer& record);

  /// Returns an empty set for any other name than those two.
  [[nodiscard]] const RecordSet& get_records(std::string_view name) const;

  /// Returns the current record of the name if it is a channel, or nullptr.
  [[nodiscard]] RecordPointer find_channel_record() const;

  /// Returns the current manifests that match the reference, or the channel's target.
  [[nodiscard]] std::vector<std::shared_ptr<const Manifest>> list_manifests() const;

  /// Returns why there is no manifest, if the records prove that there is none.
  [[nodiscard]] std::optional<std::string> find_withdrawal_reason() const;

 private:
  ContentReference reference_;
  RecordSet records_;
  RecordSet target_records_;
};

}  // namespace rankcast
