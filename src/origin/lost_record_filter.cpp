#include "origin/lost_record_filter.hpp"

namespace rankcast {
namespace {

constexpr Duration kDeferredReadInterval = 250ms;

/// A release cannot be undone, so it is stored even if it was lost.
bool is_release(const NameRecord& record) {
  const Manifest* manifest = record.get_manifest();
  return manifest != nullptr && manifest->embargo &&
         (!manifest->is_embargoed() || manifest->embargo->release_time == kImmediateRelease);
}

bool is_release_due(const RecordPointer& record, uint64_t unix_time) {
  const Manifest* manifest = record ? record->get_manifest() : nullptr;
  return manifest != nullptr && manifest->is_embargoed() &&
         manifest->get_scheduled_time().value_or(UINT64_MAX) <= unix_time;
}

}  // namespace

LostRecordFilter::LostRecordFilter(const StoreRecords& loaded, RoutingAgent& routing,
                                   const Membership& membership, RecordWriter& writer,
                                   RecordHandler store_record)
    : routing_(&routing), membership_(&membership), writer_(&writer), store_record_(std::move(store_record)) {
  for (const LoadedRecord& loaded_record : loaded.records) {
    const auto* committed = std::get_if<CommittedRecord>(&loaded_record.record);
    if (committed != nullptr && committed->record.get_manifest() != nullptr)
      loaded_sequence_numbers_[committed->record.signature] = committed->record.sequence_number;
  }
  for (const LoadedRecord& loaded_record : loaded.records) {
    const auto* restored = std::get_if<RestoredRecord>(&loaded_record.record);
    if (restored == nullptr) continue;
    if (loaded_sequence_numbers_.contains(restored->signature)) {
      restored_signatures_.insert(restored->signature);
    } else {
      writer_->remove_record(*restored);
    }
  }
}

void LostRecordFilter::handle_record(const RecordPointer& record) {
  if (!is_release(*record) &&
      (follows_possible_loss(*record) || is_unknown_schedule(*record) || is_unknown_cancellation(*record))) {
    deferred_records_.emplace(record->signature, record);
  } else {
    store_record_(record);
  }
}

void LostRecordFilter::handle_catch_up() {
  const uint64_t restore_epoch = get_restore_epoch();
  for (const auto& [signature, sequence_number] : std::exchange(loaded_sequence_numbers_, {})) {
    if (!membership_->is_restored_with_others() || !has_slot_after_restore(sequence_number, restore_epoch))
      continue;
    restored_signatures_.insert(signature);
    writer_->write_record(RestoredRecord{signature});
  }
  decide_records(std::exchange(deferred_records_, {}));
}

TimePoint LostRecordFilter::poll(TimePoint now, uint64_t unix_time) {
  if (deferred_records_.empty()) return kNoDeadline;
  if (now < next_read_time_) return next_read_time_;
  next_read_time_ = now + kDeferredReadInterval;
  const VoterState state = membership_->get_status().state;
  if (state == VoterState::kCurrent) {
    start_read(now);
  } else if (state < VoterState::kIntact) {
    // Origins that catch up before this one would release the name without its postponement.
    std::erase_if(deferred_records_, [&](const auto& item) {
      if (!is_release_due(find_current_record(*item.second), unix_time)) return false;
      store_record_(item.second);
      return true;
    });
  }
  return now;
}

void LostRecordFilter::start_read(TimePoint now) {
  routing_->read_logs(now, [this, records = deferred_records_](
                               TimePoint /*now*/, std::span<const OriginReport> reports, bool is_last) {
    if (!has_read_quorum(reports)) return is_last;
    decide_records(records);
    for (const auto& [signature, record] : records) deferred_records_.erase(signature);
    return true;
  });
}

void LostRecordFilter::decide_records(const RecordMap& records) {
  // A record that is stored must not count as a later change against its own successor.
  std::vector<RecordPointer> successors;
  for (const auto& [signature, record] : records) {
    if (!follows_possible_loss(*record) &&
        !routing_->get_catalog().get_records(record->get_name()).has_replaced_lost_record(*record))
      successors.push_back(record);
  }
  for (const RecordPointer& record : successors) store_record_(record);
}

bool LostRecordFilter::follows_possible_loss(const NameRecord& record) const {
  const RecordPointer current = find_current_record(record);
  return current && !restored_signatures_.contains(current->signature) &&
         may_follow_loss_of(*current, record, get_restore_epoch());
}

bool LostRecordFilter::is_unknown_schedule(const NameRecord& record) const {
  const Manifest* manifest = record.get_manifest();
  if (manifest == nullptr || !manifest->is_embargoed() ||
      routing_->get_catalog().get_records(manifest->name).covers_record(record))
    return false;
  // An empty or old store does not know the last restore yet, but that one has followed the publish.
  return has_slot_after_restore(record.sequence_number, get_restore_epoch()) ||
         has_slot_after_restore(record.sequence_number, manifest->timestamp / 1'000'000);
}

bool LostRecordFilter::is_unknown_cancellation(const NameRecord& record) const {
  const RecordSet& records = routing_->get_catalog().get_records(record.get_name());
  const auto manifest = records.find_manifest({record.get_name()});
  return std::holds_alternative<Tombstone>(record.change) && manifest && manifest->is_embargoed() &&
         !records.covers_record(record) &&
         has_slot_after_restore(record.sequence_number, get_epoch(record.sequence_number));
}

RecordPointer LostRecordFilter::find_current_record(const NameRecord& record) const {
  return routing_->get_catalog().get_records(record.get_name()).find_current_record();
}

}  // namespace rankcast
