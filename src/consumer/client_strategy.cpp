#include "consumer/client_strategy.hpp"

#include "consumer/path_scheduler.hpp"

namespace rankcast {
namespace {

bool has_slices_of_other_hop(const GenerationFetch& fetch, const NextHop& hop) {
  return fetch.attempt &&
         std::ranges::any_of(fetch.attempt->sources, [&](const DecodeAttempt::Source& source) {
           return source.face_id != hop.face_id;
         });
}

}  // namespace

HopList ClientStrategy::select_hops(TimePoint now, const GenerationFetch& fetch) {
  HopList hops = hops_->list_usable_hops(now, fetch);
  for (NextHop* hop : list_retry_hops(now, *fetch.content, hops)) {
    if (!has_slices_of_other_hop(fetch, *hop) && fetch.find_rejection(now, hop->face_id) == nullptr)
      hops.push_back(hop);
  }
  return hops;
}

NextHop* ClientStrategy::find_retry_hop(TimePoint now, ContentFetch& content, HopSpan hops) {
  for (NextHop* hop : list_retry_hops(now, content, hops)) {
    if (estimate_delivery_time({&hop, 1}, 1) <
        estimate_delivery_time(hops, content.pending.size() + content.count_range_generations()))
      return hop;
  }
  return nullptr;
}

HopList ClientStrategy::list_retry_hops(TimePoint now, ContentFetch& content, HopSpan hops) {
  HopList retry_hops;
  if (hops.empty()) return retry_hops;
  for (const FaceId face_id : hops_->get_route(content).next_hops) {
    if (std::ranges::count(hops, face_id, &NextHop::face_id) > 0) continue;
    NextHop* hop = hops_->find_or_add_hop(face_id);
    if (hop != nullptr && hop->is_up && hop->is_quarantined(now) && hop->quarantine.is_retry_due(now) &&
        hop->has_open_window() && content.rejections.find_rejection(now, face_id) == nullptr)
      retry_hops.push_back(hop);
  }
  return retry_hops;
}

}  // namespace rankcast
