#include "names/record_exchange.hpp"

#include "names/message_size.hpp"

namespace rankcast {
namespace {

/// Routes that are only converging cause no exchange.
constexpr Duration kMinOutageDuration = 500ms;

/// Leaves most of the thread to forwarding while signatures are checked.
constexpr Duration kPageInterval = 10ms;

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
  for (const NameRecord& record : page.records) catalog_->add_unlogged_record(record);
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
  if (routes_->has_reachable_origin()) {
    outage_start_time_.reset();
    transfer_.reset();
    return kNoDeadline;
  }
  const TimePoint start_time = outage_start_time_.emplace(outage_start_time_.value_or(now));
  if (now < start_time + kMinOutageDuration) return start_time + kMinOutageDuration;
  if (!transfer_ || !is_responding_router(transfer_->face_id)) start_transfer(now);
  if (!transfer_) {
    send_summaries();
    return is_exhausted(now) ? kNoDeadline : start_time + kOriginDiscoveryTime;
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

void RecordExchange::update_summary() {
  if (std::exchange(summary_revision_, catalog_->get_revision()) == catalog_->get_revision()) return;
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const RecordPointer& record : catalog_->list_records()) write_name_record(writer, *record);
  summary_.digest = compute_sha256(bytes);
}

void RecordExchange::start_transfer(TimePoint now) {
  update_summary();
  transfer_.reset();
  for (auto& [face_id, exchange] : exchanges_) {
    if (exchange.received == summary_) exchange.copied = summary_;
    if (!transfer_ && exchange.received != exchange.copied && is_responding_router(face_id))
      transfer_ = Transfer{.face_id = face_id, .summary = exchange.received, .request_time = now};
  }
}

void RecordExchange::send_summaries() {
  for (const auto& [face_id, neighbor] : *neighbors_) {
    if (is_responding_router(face_id) && std::exchange(exchanges_[face_id].sent, summary_) != summary_)
      send_message_(face_id, summary_);
  }
}

}  // namespace rankcast
