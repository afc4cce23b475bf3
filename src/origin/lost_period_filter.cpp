#include "origin/lost_period_filter.hpp"

#include <spdlog/spdlog.h>

#include "content/migrated_records.hpp"

namespace rankcast {

bool LostPeriodFilter::is_lost(const NameRecord& record, uint64_t epoch,
                               std::span<const NodeId> origin_ids) const {
  return get_epoch(record.sequence_number) < epoch && !is_migrated(record) &&
         !std::holds_alternative<Tombstone>(record.change) &&
         std::ranges::all_of(
             origin_ids,
             [&](NodeId origin_id) { return catalog_->find_entries(origin_id, record.get_name()).empty(); });
}

bool LostPeriodFilter::must_defer(const NameRecord& record) const {
  const VoterStatus status = membership_->get_status();
  if (status.state < VoterState::kIntact || get_epoch(record.sequence_number) >= get_epoch(status.max_round))
    return false;
  std::vector<NodeId> origin_ids = catalog_->list_logs();
  std::erase_if(origin_ids, [this](NodeId origin_id) {
    return origin_id != node_id_ && !catalog_->find_log(origin_id)->checkpoint.is_origin_current;
  });
  return is_lost(record, get_epoch(status.max_round), origin_ids);
}

void LostPeriodFilter::handle_record(TimePoint now, const RecordPointer& record) {
  must_defer(*record) ? deferred_records_.push_back(record) : handle_record_(now, record);
}

void LostPeriodFilter::poll(TimePoint now) {
  for (const RecordPointer& record : std::exchange(deferred_records_, {})) {
    if (catalog_->get_records(record->get_name()).find_current_record() == record) handle_record(now, record);
  }
}

void LostPeriodFilter::handle_catch_up(TimePoint now, std::span<const OriginReport> reports) {
  std::vector<NodeId> intact_origin_ids;
  uint64_t epoch = 0;
  for (const OriginReport& report : reports) {
    if (report.status.state < VoterState::kIntact || report.origin_id == node_id_) continue;
    intact_origin_ids.push_back(report.origin_id);
    epoch = std::max(epoch, get_epoch(report.status.max_round));
  }
  for (const RecordPointer& record : std::exchange(deferred_records_, {}))
    is_lost(*record, epoch, intact_origin_ids) ? deferred_records_.push_back(record)
                                               : handle_record_(now, record);
  if (epoch == 0 || membership_->is_store_intact()) return;
  for (const RecordPointer& record : catalog_->list_records()) {
    if (!is_lost(*record, epoch, intact_origin_ids)) continue;
    spdlog::warn("{} was lost before epoch {}, so it stays unpublished", record->get_name(), epoch);
    // A log cannot retract an entry. Any later vote has a higher epoch than this tombstone.
    const Tombstone marker =
        make_tombstone({record->get_name()}, get_loss_marker_timestamp(*record), marker_key_);
    handle_record_(now, std::make_shared<const NameRecord>(sign_name_record(
                            record->sequence_number + 1, marker, RecordStage::kCommitted, marker_key_)));
  }
}

}  // namespace rankcast
