#include "origin/publication_gate.hpp"

namespace rankcast {
namespace {

/// Two origins have stored each content that a vote has chosen.
constexpr size_t kMinHolderCount = 2;

/// No log shows the holder of an upload. A reachable origin that lacks a record for this long is one.
constexpr Duration kRecordCopyTime = 2s;

}  // namespace

void PublicationGate::handle_record(TimePoint now, const RecordPointer& record) {
  if (can_store_record(*record)) {
    store_record_(record);
  } else {
    deferred_records_.emplace_back(record, now + kRecordCopyTime);
  }
}

TimePoint PublicationGate::poll(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  for (auto& [record, read_time] : std::exchange(deferred_records_, {})) {
    if (can_store_record(*record)) {
      store_record_(record);
      continue;
    }
    const bool is_due = now >= read_time;
    if (is_due) start_read(now, record);
    deferred_records_.emplace_back(record, is_due ? now + kRecordCopyTime : read_time);
    deadline = std::min(deadline, is_due ? now : read_time);
  }
  return deadline;
}

bool PublicationGate::can_store_record(const NameRecord& record) const {
  const Manifest* manifest = record.get_manifest();
  const auto entry = inventory_->find_entry(record.get_reference());
  if (manifest == nullptr || !entry || entry->record || !(entry->is_complete || entry->was_complete))
    return true;
  const Catalog& catalog = routing_->get_catalog();
  const VoterStatus status = membership_->get_status();
  // A store that is not intact may have acknowledged the record.
  if (status.state < VoterState::kIntact || !catalog.find_holders(*manifest).empty() ||
      catalog.get_records(manifest->name).get_sequence_number() != record.sequence_number)
    return true;
  std::set<StoreId> store_ids;
  for (const NodeId origin_id : catalog.list_logs()) {
    if (catalog.find_record_version(origin_id, manifest->name))
      store_ids.insert(catalog.find_log(origin_id)->description.store_id);
  }
  return store_ids.size() + kMinHolderCount >= get_majority(status.origin_count);
}

void PublicationGate::start_read(TimePoint now, const RecordPointer& record) {
  routing_->read_logs(now,
                      [this, record](TimePoint /*now*/, std::span<const OriginReport> reports, bool is_last) {
                        if (reports.size() < get_majority(get_origin_count(reports))) return is_last;
                        store_record_(record);
                        return true;
                      });
}

}  // namespace rankcast
