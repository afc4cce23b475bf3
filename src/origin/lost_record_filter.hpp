// Decides whether a record that a router returns succeeds the current one, or was lost in a restore before
// that one was voted. Sequence numbers do not show this after two restores within an hour. See
// docs/name-history.md.
#pragma once

#include "origin/membership.hpp"

namespace rankcast {

class LostRecordFilter {
 public:
  using RecordHandler = std::function<void(const RecordPointer&)>;

  LostRecordFilter(const StoreRecords& loaded, RoutingAgent& routing, const Membership& membership,
                   RecordWriter& writer, RecordHandler store_record);

  /// Stores `record` at once, unless it may be lost. The logs of a read quorum then decide.
  void handle_record(const RecordPointer& record);

  /// Call it when the origin has read the logs for its catch-up, and before it votes.
  void handle_catch_up();

  /// Returns the next deadline.
  TimePoint poll(TimePoint now, uint64_t unix_time);

 private:
  using RecordMap = std::map<Signature, RecordPointer>;

  void start_read(TimePoint now);

  /// Stores or discards `records`. The catalog must have every change that preceded their arrival.
  void decide_records(const RecordMap& records);

  /// Returns whether the current record follows a restore that may have lost `record`.
  [[nodiscard]] bool follows_possible_loss(const NameRecord& record) const;

  /// Returns whether `record` is a schedule from after a restore that no log has. It may replace a change
  /// which this origin has missed.
  [[nodiscard]] bool is_unknown_schedule(const NameRecord& record) const;

  /// The same for the unpublish of a name under embargo. That of a public name must not wait for a quorum.
  [[nodiscard]] bool is_unknown_cancellation(const NameRecord& record) const;
  [[nodiscard]] RecordPointer find_current_record(const NameRecord& record) const;
  [[nodiscard]] uint64_t get_restore_epoch() const { return get_epoch(membership_->get_status().max_round); }

  RoutingAgent* routing_;
  const Membership* membership_;
  RecordWriter* writer_;
  RecordHandler store_record_;
  std::map<Signature, uint64_t> loaded_sequence_numbers_;  ///< Of the manifests, until the catch-up.
  std::set<Signature> restored_signatures_;                ///< See RestoredRecord.
  RecordMap deferred_records_;
  TimePoint next_read_time_ = TimePoint::min();
};

}  // namespace rankcast
