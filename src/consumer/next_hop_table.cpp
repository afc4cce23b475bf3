#include "consumer/next_hop_table.hpp"

#include <cmath>

#include "consumer/path_scheduler.hpp"

namespace rankcast {

NextHop* NextHopTable::find_or_add_hop(FaceId face_id) {
  if (const auto entry = hops_.find(face_id); entry != hops_.end()) return &entry->second;
  const FaceInfo* info = faces_->find_face(face_id);
  if (info == nullptr) return nullptr;
  NextHop& hop = hops_[face_id];
  hop.face_id = face_id;
  refresh_hop(hop, *info);
  return &hop;
}

const NextHop* NextHopTable::find_hop(FaceId face_id) const {
  const auto entry = hops_.find(face_id);
  return entry == hops_.end() ? nullptr : &entry->second;
}

void NextHopTable::refresh_hop(NextHop& hop, const FaceInfo& info) const {
  hop.is_up = info.state == FaceState::kUp;
  hop.node_id = info.remote_node_id;
  hop.link = faces_->get_link_estimate(hop.face_id);
  hop.smoothed_rtt = info.smoothed_rtt;
  hop.min_rtt = info.min_rtt;
  hop.window_slices = compute_request_window(hop);
}

void NextHopTable::refresh_hops() {
  for (auto entry = hops_.begin(); entry != hops_.end();) {
    if (const FaceInfo* info = faces_->find_face(entry->first)) {
      refresh_hop(entry++->second, *info);
    } else {
      entry = hops_.erase(entry);
    }
  }
}

size_t NextHopTable::estimate_generations_in_flight() const {
  constexpr double kSliceCount = kGenerationSize * kStripeCount;
  double generation_count = 0;
  for (const auto& [face_id, hop] : hops_) {
    if (!hop.is_up) continue;
    // Each round of repairs multiplies the number of missing slices by the loss rate.
    const double repair_round_count =
        hop.is_lossy() ? std::log(kSliceCount) / -std::log(std::min(hop.link.loss_rate, 0.5)) : 0;
    const double active_time_s =
        ((1 + repair_round_count) * to_seconds(hop.min_rtt)) + to_seconds(hop.mean_wait);
    generation_count += hop.get_rate_pps() * active_time_s / kSliceCount;
  }
  return static_cast<size_t>(generation_count);
}

void NextHopTable::update_waits(TimePoint now, const std::map<uint64_t, OutstandingRequest>& requests) {
  for (auto& [face_id, hop] : hops_) {
    hop.oldest_wait = hop.answer_delay = hop.upstream_delay = {};
    hop.waiting_count = 0;
  }
  for (const auto& [tag, request] : requests) {
    request.hop->oldest_wait = std::max(request.hop->oldest_wait, request.get_delay(now));
    if (request.state == OutstandingRequest::State::kWaiting) {
      ++request.hop->waiting_count;
      request.hop->upstream_delay = std::max(request.hop->upstream_delay, request.get_delay(now));
    } else {
      request.hop->answer_delay = std::max(request.hop->answer_delay, request.get_delay(now));
    }
  }
}

void NextHopTable::decay_idle_waits() {
  for (auto& [face_id, hop] : hops_) {
    if (hop.request_count == 0) hop.mean_wait -= hop.mean_wait / 128;
  }
}

const Route& NextHopTable::get_route(ContentFetch& content) {
  if (!content.route) content.route = delegate_->get_route(content.manifest->content_id);
  return *content.route;
}

HopList NextHopTable::list_usable_hops(TimePoint now, ContentFetch& content) {
  HopList hops;
  hops.reserve(get_route(content).next_hops.size());
  for (const FaceId face_id : get_route(content).next_hops) {
    NextHop* hop = find_or_add_hop(face_id);
    if (hop != nullptr && hop->is_up && hop->request_count < hop->max_request_count.value_or(SIZE_MAX) &&
        content.rejections.find_rejection(now, face_id) == nullptr)
      hops.push_back(hop);
  }
  const auto is_healthy = [now](const NextHop* hop) {
    return hop->quarantine.is_healthy(now, hop->get_upstream_wait());
  };
  if (std::ranges::any_of(hops, is_healthy))
    std::erase_if(hops, [now](const NextHop* hop) { return hop->is_quarantined(now); });
  return hops;
}

HopList NextHopTable::list_usable_hops(TimePoint now, const GenerationFetch& fetch) {
  HopList hops = list_usable_hops(now, *fetch.content);
  std::erase_if(hops, [&](const NextHop* hop) { return fetch.find_rejection(now, hop->face_id) != nullptr; });
  return hops;
}

}  // namespace rankcast
