#include "client/router_failover.hpp"

#include <utility>

namespace rankcast {

void RouterFailover::open_next_routers(TimePoint now) {
  std::vector<Candidate*> candidates = routers_->list_candidates([&](const Candidate& candidate) {
    return candidate.may_open_face(now) && tcp_fallback_->allows_failover(now, candidate);
  });
  tcp_fallback_->limit_connection_attempts(now, candidates, *random_);
  if (candidates.empty()) return;
  // If one more router has not helped, its whole tier may be unreachable.
  const bool opens_each_tier = is_running_ && routers_->has_faces();
  const Candidate* previous = nullptr;
  bool has_opened_tcp = false;
  for (Candidate* candidate : candidates) {
    const bool is_first_tcp = candidate->network_path.is_tcp() && !std::exchange(has_opened_tcp, true);
    if (previous == nullptr || is_first_tcp ||
        (opens_each_tier && candidate->get_tier() != previous->get_tier()))
      routers_->set_usage(now, *candidate, RouterUsage::kActive);
    previous = candidate;
  }
  is_running_ = true;
  // An outage is more likely than blocked UDP, so TCP does not postpone remote routers and backup paths.
  if (!candidates.front()->network_path.is_tcp()) open_time_ = now;
}

void RouterFailover::replace_router(TimePoint now, Candidate& router, Candidate& replacement) {
  routers_->prefer_candidate(replacement);
  routers_->set_usage(now, replacement, RouterUsage::kActive);
  routers_->set_usage(now, router, RouterUsage::kClosed);
  is_running_ = true;
  open_time_ = now;
}

bool RouterFailover::try_to_finish(TimePoint now, Duration max_response_time) {
  if (routers_->get_progress_time() <= open_time_) return false;
  const std::vector<Candidate*> candidates = routers_->list_candidates(&Candidate::is_open);
  Candidate* best_router = std::ranges::max(candidates, {}, [this](const Candidate* candidate) {
    return std::pair(candidate->progress_time > open_time_, candidate->goodput_pps);
  });
  // If the winner has failed too, the outage says nothing about the routers, and there is none to return to.
  if (now > best_router->usage_time + max_response_time) routers_->prefer_candidate(*best_router);
  for (Candidate* candidate : candidates) {
    // A preferable router that has just been opened gets one window to deliver.
    if (candidate == best_router ||
        (candidate->usage_time == open_time_ && candidate->get_tier() < best_router->get_tier()))
      continue;
    if (candidate->status.is_quarantined || candidate->usage_time < best_router->usage_time) {
      routers_->reject_router(now, *candidate);
    } else {
      routers_->set_usage(now, *candidate, RouterUsage::kClosed);
    }
  }
  is_running_ = false;
  return true;
}

}  // namespace rankcast
