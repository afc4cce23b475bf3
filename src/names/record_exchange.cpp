#include "names/record_exchange.hpp"

#include "content/sequence_number.hpp"
#include "names/catalog_replicator.hpp"
#include "names/message_size.hpp"

namespace rankcast {
namespace {

/// Routes that are only converging cause no exchange.
constexpr Duration kMinOutageDuration = 500ms;

/// Leaves most of the thread to forwarding while signatures are checked.
constexpr Duration kPageInterval = 10ms;

/// A summary hashes all records, and an origin that catches up changes them continuously.
constexpr Duration kSummaryInterval = 1s;

}  // namespace

void RecordExchange::handle_summary(FaceId face_id, const RecordSummary& summary) {
  exchanges_[face_id].received = summary;
}

void RecordExchange::handle_request(FaceId face_id, const RecordRequest& request) {
  RecordPage page{.after_name = request.after_name};
  for (const RecordPointer& record : catalog_->list_records(request.after_name, kMaxEntriesPerMessage))
    page.records.push_back(*record);
  // The next page starts after the last name, so that name must have all of its records in this one.
  if (trim_to_message_size(page, page.records))
    page.records.resize(catalog_->list_records(request.after_name, page.records.size()).size());
  send_message_(face_id, page);
}

void RecordExchange::handle_page(TimePoint now, FaceId face_id, const RecordPage& page) {
  if (!transfer_ || transfer_->face_id != face_id || transfer_->after_name != page.after_name) return;
  for (const NameRecord& record : page.records) {
    if (get_epoch(record.sequence_number) >= transfer_->min_epoch) catalog_->add_unlogged_record(record);
  }
  if (page.records.empty() || page.records.back().get_name() <= transfer_->after_name) {
    exchanges_[face_id].copied = transfer_->summary;
    transfer_.reset();
  } else {
    transfer_->after_name = page.records.back().get_name();
    transfer_->request_time = now + kPageInterval;
  }
}

void RecordExchange::remove_neighbor(FaceId face_id) {
  exchanges_.erase(face_id);
  if (transfer_ && transfer_->face_id == face_id) transfer_.reset();
}

TimePoint RecordExchange::poll(TimePoint now) {
  const bool has_quorum = has_loaded_read_quorum(*catalog_, *routes_);
  if (has_quorum) has_had_read_quorum_ = true;
  if (has_quorum || (routes_->has_reachable_origin() && !is_catalog_synchronized(*catalog_, *routes_))) {
    outage_start_time_.reset();
    transfer_.reset();
    return kNoDeadline;
  }
  const TimePoint start_time = outage_start_time_.emplace(outage_start_time_.value_or(now));
  if (now < start_time + kMinOutageDuration) return start_time + kMinOutageDuration;
  if (!transfer_ || !is_responding_router(transfer_->face_id)) start_transfer(now);
  if (!transfer_) {
    send_summaries();
    return std::min(is_exhausted(now) ? kNoDeadline : start_time + kOriginDiscoveryTime,
                    summary_revision_ == catalog_->get_revision() ? kNoDeadline : next_summary_time_);
  }
  if (now >= transfer_->request_time) {
    transfer_->request_time = kNoDeadline;
    send_message_(transfer_->face_id, RecordRequest{transfer_->after_name});
  }
  return transfer_->request_time;
}

bool RecordExchange::is_exhausted(TimePoint now) const {
  return outage_start_time_ && now >= *outage_start_time_ + kOriginDiscoveryTime && !transfer_;
}

bool RecordExchange::is_responding_router(FaceId face_id) const {
  const Neighbor& neighbor = neighbors_->at(face_id);
  return neighbor.role == Role::kRouter && neighbor.state != NeighborState::kSilent;
}

std::vector<NodeId> RecordExchange::list_current_origins() const {
  std::vector<NodeId> origin_ids = routes_->list_remote_origins();
  std::erase_if(origin_ids, [&](NodeId origin_id) {
    const LogState* log = catalog_->find_log(origin_id);
    return log == nullptr || !log->checkpoint.is_origin_current;
  });
  return origin_ids;
}

uint64_t RecordExchange::find_logged_epoch(std::span<const NodeId> origin_ids) const {
  uint64_t epoch = 0;
  for (const RecordPointer& record : catalog_->list_records()) {
    if (get_epoch(record->sequence_number) > epoch &&
        catalog_->has_logged_record(record->get_name(), origin_ids,
                                    [&](const NameRecord& logged) { return logged == *record; }))
      epoch = get_epoch(record->sequence_number);
  }
  return epoch;
}

void RecordExchange::update_summary(TimePoint now) {
  if (now < next_summary_time_) return;
  if (std::exchange(summary_revision_, catalog_->get_revision()) == catalog_->get_revision()) return;
  if (routes_->has_reachable_origin()) next_summary_time_ = now + kSummaryInterval;
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const RecordPointer& record : catalog_->list_records()) write_name_record(writer, *record);
  summary_.digest = compute_sha256(bytes);
}

void RecordExchange::start_transfer(TimePoint now) {
  update_summary(now);
  transfer_.reset();
  const std::vector<NodeId> origin_ids = list_current_origins();
  // A neighbor can still have a record that the read quorum has made this router drop.
  if (has_had_read_quorum_ && !origin_ids.empty()) return;
  for (auto& [face_id, exchange] : exchanges_) {
    if (exchange.received == summary_) exchange.copied = summary_;
    if (!transfer_ && exchange.received != exchange.copied && is_responding_router(face_id))
      transfer_ = Transfer{.face_id = face_id,
                           .summary = exchange.received,
                           .request_time = now,
                           .min_epoch = find_logged_epoch(origin_ids)};
  }
}

void RecordExchange::send_summaries() {
  for (const auto& [face_id, neighbor] : *neighbors_) {
    if (is_responding_router(face_id) && std::exchange(exchanges_[face_id].sent, summary_) != summary_)
      send_message_(face_id, summary_);
  }
}

}  // namespace rankcast
