#include "names/orphaned_records.hpp"

#include "names/catalog_replicator.hpp"

namespace rankcast {
namespace {

/// No message announces an epoch that voting origins start.
constexpr Duration kEpochReadInterval = 2s;

}  // namespace

TimePoint OrphanedRecords::drop_lost_records(TimePoint now) {
  std::vector<NodeId> origin_ids = routes_->list_remote_origins();
  if (origin_ids == read_origin_ids_ && now < next_read_time_) return next_read_time_;
  read_origin_ids_.clear();
  next_read_time_ = kNoDeadline;
  if (!is_catalog_synchronized(*catalog_, *routes_) || !has_loaded_read_quorum(*catalog_, *routes_))
    return kNoDeadline;
  read_origin_ids_ = std::move(origin_ids);
  std::vector<RecordPointer> records = catalog_->list_records_missing_from(read_origin_ids_);
  if (records.empty()) return kNoDeadline;
  next_read_time_ = now + kEpochReadInterval;
  barrier_->start_read(now, "", [this, records](TimePoint /*now*/, auto reports, bool is_last) {
    if (!has_read_quorum(reports)) {
      if (is_last) read_origin_ids_.clear();
      return is_last;
    }
    uint64_t epoch = 0;
    for (const OriginReport& report : reports) epoch = std::max(epoch, get_epoch(report.status.max_round));
    // A record of the current epoch can be on its way to a majority.
    for (const RecordPointer& record : records) {
      if (get_epoch(record->sequence_number) < epoch)
        catalog_->drop_record(*record, routes_->list_remote_origins());
    }
    return true;
  });
  return next_read_time_;
}

}  // namespace rankcast
