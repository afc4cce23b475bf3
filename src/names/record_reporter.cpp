#include "names/record_reporter.hpp"

#include "names/catalog_replicator.hpp"

namespace rankcast {
namespace {

/// An emptied store lacks every record. About 2 MB/s per face keeps such a report below the backlog limit of
/// a session, and leaves most of the receiver's thread to forwarding.
constexpr size_t kReportBatchSize = 64;
constexpr Duration kReportBatchInterval = 10ms;

}  // namespace

RecordReporter::ReportResult RecordReporter::handle_report(FaceId face_id, const RecordPointer& record) {
  const TrustStore& trust_store = catalog_->get_trust_store();
  if (received_heads_.covers_record(*record, trust_store)) return ReportResult::kKnown;
  if (!has_valid_signatures(*record, RecordStage::kCommitted)) return ReportResult::kInvalid;
  if (!received_heads_.add_record(record, trust_store)) return ReportResult::kKnown;
  outboxes_[face_id].known_records.insert(record);
  queue_report(record, list_next_hops(), reported_origin_ids_);
  return ReportResult::kNew;
}

void RecordReporter::queue_reports(std::span<const FaceId> face_ids, std::span<const NodeId> origin_ids) {
  for (const RecordHeads* heads : {&logged_heads_, &received_heads_}) {
    for (const auto& [name, records] : heads->get_names()) {
      for (const RecordPointer& record : records) queue_report(record, face_ids, origin_ids);
    }
  }
}

void RecordReporter::queue_report(const RecordPointer& record, std::span<const FaceId> face_ids,
                                  std::span<const NodeId> origin_ids) {
  const auto includes_record = [&](const NameRecord& logged) { return includes_change(logged, *record); };
  if (catalog_->has_logged_record(record->get_name(), origin_ids, includes_record)) return;
  for (const FaceId face_id : face_ids) {
    Outbox& outbox = outboxes_[face_id];
    if (outbox.known_records.insert(record).second) outbox.queued_records.push_back(record);
  }
}

size_t RecordReporter::count_queued_reports(FaceId face_id) const {
  const auto outbox = outboxes_.find(face_id);
  return outbox == outboxes_.end() ? 0 : outbox->second.queued_records.size();
}

std::vector<FaceId> RecordReporter::list_next_hops() const {
  std::vector<FaceId> face_ids;
  for (const NodeId origin_id : reported_origin_ids_) {
    if (const Route& route = routes_->get_route(origin_id); !route.next_hops.empty())
      face_ids.push_back(route.next_hops.front());
  }
  return face_ids;
}

TimePoint RecordReporter::poll(TimePoint now) {
  if (std::vector<NodeId> origin_ids = routes_->list_remote_origins(); origin_ids != reported_origin_ids_) {
    reported_origin_ids_.clear();
    if (is_catalog_synchronized(*catalog_, *routes_)) {
      reported_origin_ids_ = std::move(origin_ids);
      // A router of release 0.5.0 does not keep what it has relayed.
      for (auto& [face_id, outbox] : outboxes_)
        outbox.known_records = {outbox.queued_records.begin(), outbox.queued_records.end()};
      queue_reports(list_next_hops(), reported_origin_ids_);
    }
  }
  const auto has_queued_record = [](const auto& item) { return !item.second.queued_records.empty(); };
  if (now >= next_send_time_) {
    for (auto& [face_id, outbox] : outboxes_) {
      for (size_t count = 0; count < kReportBatchSize && !outbox.queued_records.empty(); ++count) {
        send_message_(face_id, *outbox.queued_records.front());
        outbox.queued_records.pop_front();
        next_send_time_ = now + kReportBatchInterval;
      }
    }
  }
  return std::ranges::any_of(outboxes_, has_queued_record) ? next_send_time_ : kNoDeadline;
}

}  // namespace rankcast
