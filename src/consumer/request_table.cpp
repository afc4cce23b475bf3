#include "consumer/request_table.hpp"

#include <utility>

namespace rankcast {

bool RequestTable::send_request(TimePoint now, GenerationFetch& fetch, NextHop& hop, const Interest& interest,
                                RequestKind kind) {
  const uint64_t tag = next_tag_++;
  const auto request_id = faces_->send_interest(hop.face_id, interest, tag);
  if (!request_id) return false;
  const size_t total = sum_counts(interest.counts);
  requests_.emplace_hint(requests_.end(), tag,
                         OutstandingRequest{.fetch = &fetch,
                                            .hop = &hop,
                                            .request_id = *request_id,
                                            .remaining_counts = interest.counts,
                                            .remaining_total = total,
                                            .send_time = now,
                                            .ready_time = now,
                                            .ready_slice_count = hop.get_slice_count(),
                                            .initial_rate_pps = hop.get_rate_pps(),
                                            .is_urgent = interest.is_urgent,
                                            .is_expedited = interest.is_expedited,
                                            .verified_only = interest.verified_only,
                                            .level = get_wait_level(interest),
                                            .kind = kind});
  fetch.request_tags.push_back(tag);
  if (kind == RequestKind::kDemand) {
    for (size_t stripe = 0; stripe < kStripeCount; ++stripe)
      fetch.outstanding_counts[stripe] += interest.counts[stripe];
  }
  ++hop.request_count;
  hop.outstanding_slices += total;
  if (interest.is_urgent) hop.urgent_slices += total;
  if (interest.is_expedited) hop.expedited_slices += total;
  return true;
}

void RequestTable::count_slice(uint64_t tag, StripeIndex stripe) {
  OutstandingRequest& request = get_request(tag);
  --request.remaining_counts[stripe];
  if (request.kind == RequestKind::kDemand) --request.fetch->outstanding_counts[stripe];
  --request.hop->outstanding_slices;
  if (request.is_urgent) --request.hop->urgent_slices;
  if (request.is_expedited) --request.hop->expedited_slices;
  if (--request.remaining_total == 0) remove_request(tag);
}

void RequestTable::cancel_request(TimePoint now, uint64_t tag) {
  OutstandingRequest& request = get_request(tag);
  if (std::exchange(request.is_cancelled, true)) return;
  request.cancel_time = now;
  faces_->cancel_request(request.hop->face_id, request.request_id);
}

void RequestTable::finish_cancellation(TimePoint now, uint64_t tag) {
  const OutstandingRequest& request = get_request(tag);
  const Duration delay = request.get_delay(now);
  request.fetch->moved_from = request.hop->face_id;
  if (request.state != OutstandingRequest::State::kWaiting && delay > Duration{})
    request.fetch->impaired_face = request.hop->face_id;
  if (request.get_overdue_time(now) > Duration{} && !std::exchange(request.hop->is_impaired, true)) {
    // The slices from before the fault would explain any time once the estimated rate has fallen.
    for (auto& [other_tag, other] : requests_) {
      if (other.hop == request.hop) other.ready_slice_count = request.hop->get_slice_count();
    }
  }
  // Otherwise a face without Data keeps a low latency, and demand alternates between two such faces.
  request.hop->mean_wait = std::max(request.hop->mean_wait, delay);
  remove_request(tag);
}

void RequestTable::remove_request(uint64_t tag) {
  const OutstandingRequest& request = get_request(tag);
  if (request.remaining_total > 0) faces_->abandon_request(request.hop->face_id, request.request_id);
  if (request.kind == RequestKind::kDemand) {
    for (size_t stripe = 0; stripe < kStripeCount; ++stripe)
      request.fetch->outstanding_counts[stripe] -= request.remaining_counts[stripe];
  }
  std::erase(request.fetch->request_tags, tag);
  --request.hop->request_count;
  request.hop->outstanding_slices -= request.remaining_total;
  if (request.is_urgent) request.hop->urgent_slices -= request.remaining_total;
  if (request.is_expedited) request.hop->expedited_slices -= request.remaining_total;
  requests_.erase(std::exchange(recent_request_, requests_.end()));
}

bool RequestTable::is_oldest_waiting_request(uint64_t tag) const {
  const NextHop* hop = requests_.at(tag).hop;
  const auto oldest = std::ranges::find_if(requests_, [hop](const auto& entry) {
    const OutstandingRequest& request = entry.second;
    return request.hop == hop && request.state == OutstandingRequest::State::kWaiting;
  });
  return oldest != requests_.end() && oldest->first == tag;
}

}  // namespace rankcast
