#include "client/endpoint_mover.hpp"

#include "client/endpoint_race.hpp"

namespace rankcast {
namespace {

/// The handshakes and the start-up of a new face take about this long, so a smaller gain is none.
constexpr Duration kMoveDuration = 1s;

/// After the handshakes, a candidate has this long to show its gain.
constexpr Duration kMaxTrialDuration = 2s;

/// A new face reaches this part of its link's rate within a few rounds, unless the link is shared.
constexpr double kFullLinkFraction = 0.85;

/// After a trial without a gain. The delay doubles to about eight minutes.
constexpr Duration kMinTrialRetryDelay = kMaxTrialDuration;

/// A query disturbs the order of both routers, and finds only one that has recovered or run out of consoles.
constexpr Duration kMaxQueryInterval = 30s;

// At a low load, that happens several times during a wait. A short service does not repay more queries.
constexpr int kMaxFrequentQueryWaitRatio = 2;
constexpr Duration kMinFrequentQueryServiceTime = 15s;
constexpr int kQueriesPerWait = 6;
constexpr Duration kMinQueryInterval = 5s;

/// A path that gets less of its link from one router, and waits at the other, also asks a third one.
constexpr double kServedLinkFraction = 0.6;

Duration compute_query_interval(TimePoint now, const Endpoint& endpoint, const FaceService& service) {
  const Duration service_time = service.finish_time - service.start_time;
  if (service_time < kMinFrequentQueryServiceTime ||
      service.start_time - endpoint.open_time > kMaxFrequentQueryWaitRatio * service_time)
    return kMaxQueryInterval;
  return std::clamp((service.start_time - now) / kQueriesPerWait, kMinQueryInterval, kMaxQueryInterval);
}

}  // namespace

bool EndpointMover::is_waiting(const Endpoint& endpoint) const {
  if (!endpoint.is_open()) return false;
  const FaceInfo& face = table_->get_face(endpoint);
  return face.state == FaceState::kUp && face.service.is_waiting();
}

TimePoint EndpointMover::get_start_time(const Endpoint& endpoint) const {
  return endpoint.is_draining() ? kNoDeadline : table_->get_face(endpoint).service.start_time;
}

bool EndpointMover::accepts_offer(TimePoint now, const Endpoint& sender, double remaining_time_s) {
  const Round& round = meter_->get_last_round();
  if (now < trial_retry_time_) return false;
  if (is_waiting(sender)) return get_start_time(sender) > now + kMoveDuration;
  // TCP does not show the rate of the link, so half of it counts as unused.
  if (sender.is_tcp())
    return remaining_time_s > 2 * to_seconds(kMaxTrialDuration) && random_->sample_below(2) == 0;
  if (round.goodput_pps == 0 || round.goodput_pps >= kFullLinkFraction * round.capacity_pps) return false;
  // If each client of a full port moves with this probability, the others just fill their links.
  const double unused_fraction = 1 - (round.goodput_pps / round.capacity_pps);
  return unused_fraction * remaining_time_s > to_seconds(kMoveDuration) &&
         random_->sample_uniform() < unused_fraction;
}

void EndpointMover::follow_offer(TimePoint now, const Endpoint& source, const Endpoint& target) {
  start_move(now, source, target);
  is_offered_ = true;
}

void EndpointMover::start_move(TimePoint now, const Endpoint& source, const Endpoint& target) {
  is_offered_ = false;
  source_path_ = source.network_path;
  table_->set_state(now, target, EndpointState::kCandidate);
}

bool EndpointMover::update_move(TimePoint now, double rate_limit_pps) {
  const Endpoint* candidate = table_->find_endpoint(EndpointState::kCandidate);
  if (candidate != nullptr) update_candidate(now, *candidate, rate_limit_pps);
  if (table_->find_endpoint(EndpointState::kCandidate) != nullptr) return true;
  leave_remote_endpoints(now);
  close_waiting_endpoints(now);
  const std::list<Endpoint>& endpoints = table_->get_endpoints();
  const auto waiting = std::ranges::find_if(endpoints, std::bind_front(&EndpointMover::is_waiting, this));
  if (waiting == endpoints.end()) {
    query_time_.reset();
    if (candidate == nullptr) {
      if (meter_->get_last_round().goodput_pps > 0) served_pps_ = meter_->get_recent_peak_pps();
      return false;
    }
  } else {
    query_other_router(now, *waiting);
  }
  meter_->start_round(now);
  meter_->clear_trend();
  return true;
}

std::optional<bool> EndpointMover::judge_candidate(TimePoint now, const Endpoint& source,
                                                   const Endpoint& candidate) {
  if (candidate.is_draining() || candidate.face.status.is_quarantined ||
      candidate.face.rate_limit_pps < kMinFaceRatePps)
    return false;
  if (is_waiting(candidate)) {
    // The estimates of two routers differ by a part of the wait.
    const TimePoint start_time = get_start_time(candidate);
    const Duration margin = is_offered_ ? kMoveDuration : std::max(kMoveDuration, (start_time - now) / 2);
    return is_waiting(source) && start_time + margin < get_start_time(source);
  }
  const FaceInfo& face = table_->get_face(candidate);
  const Duration age = now - candidate.open_time - (kConnectRoundTrips * face.min_rtt);
  // An overloaded router serves a new face until it has decided on its turn, or if it shares its port
  // equally.
  const bool is_undecided = candidate.is_overloaded() && face.service.state == ServiceState::kUnordered;
  if (is_undecided && age >= kMoveDuration / 2 && !is_offered_ && !source.is_draining()) return false;
  // Only the goodput shows whether the bottleneck is the port, or a link that both endpoints use.
  const Round& round = meter_->get_last_round();
  // A new flow also takes several shares of such a link, so a router with room must fill the path's own link.
  const bool is_link_full = !source.is_tcp() && round.goodput_pps >= kFullLinkFraction * round.capacity_pps;
  const bool has_gained =
      !is_offered_ || is_link_full ||
      ((candidate.is_overloaded() || source.is_tcp()) &&
       (source.face.overload == Overload::kConfirmed || round.sustained_pps >= kFallbackGain * served_pps_));
  if (candidate.has_delivered() && (!is_undecided || age >= kMoveDuration / 2) && has_gained) return true;
  return age >= (face.has_had_session() ? kMaxTrialDuration : kMoveDuration) ? std::optional(false)
                                                                             : std::nullopt;
}

void EndpointMover::update_candidate(TimePoint now, const Endpoint& candidate, double rate_limit_pps) {
  if (meter_->finish_round(now, rate_limit_pps)) meter_->start_round(now);
  const Endpoint* source = table_->find_endpoint(source_path_);
  const bool is_second =
      !is_offered_ && may_wait_at_all() && table_->list_endpoints(&Endpoint::is_open).size() == 2;
  if (source == nullptr || !source->is_open() || is_second) {
    table_->set_state(now, candidate, EndpointState::kActive);
    return;
  }
  const std::optional<bool> is_better = judge_candidate(now, *source, candidate);
  if (!is_better) return;
  if (*is_better) {
    failed_trial_count_ = 0;
  } else if (is_offered_ && !is_waiting(candidate)) {
    if (candidate.has_delivered() && !candidate.face.status.is_quarantined) {
      trial_retry_time_ =
          now + apply_doublings(kMinTrialRetryDelay, failed_trial_count_++, kMaxEndpointRetryDoublings);
    } else {
      table_->mark_unusable(now, candidate);
    }
  }
  table_->set_state(now, *is_better ? *source : candidate, EndpointState::kClosed);
  if (!*is_better) return;
  table_->set_state(now, candidate, EndpointState::kActive);
  if (candidate.get_tier() <= source->get_tier()) table_->set_home(candidate);
}

// A remote router delivers over the same full link, so it only lets the console pass those that wait there.
void EndpointMover::leave_remote_endpoints(TimePoint now) {
  const std::list<Endpoint>& endpoints = table_->get_endpoints();
  const auto home = std::ranges::find_if(endpoints, [this](const Endpoint& endpoint) {
    return endpoint.is_open() && endpoint.get_tier() == Endpoint::Tier{} &&
           endpoint.face.overload == Overload::kRefuted && (endpoint.has_delivered() || is_waiting(endpoint));
  });
  const auto is_remote = [](const Endpoint& endpoint) { return endpoint.is_open() && endpoint.is_remote; };
  if (home == endpoints.end() || std::ranges::none_of(endpoints, is_remote)) return;
  table_->set_state(now, *home, EndpointState::kActive);
  table_->close_endpoints(now, is_remote);
}

bool EndpointMover::may_wait_at_all() const {
  const std::vector<const Endpoint*> open = table_->list_endpoints(&Endpoint::is_open);
  return open.size() <= kMaxPathRouterCount && std::ranges::all_of(open, [this](const Endpoint* endpoint) {
           return endpoint->is_listed && !endpoint->is_draining() &&
                  endpoint->get_tier() == Endpoint::Tier{} &&
                  table_->get_face(*endpoint).state == FaceState::kUp;
         });
}

void EndpointMover::close_waiting_endpoints(TimePoint now) {
  const std::vector<const Endpoint*> waiting =
      table_->list_endpoints(std::bind_front(&EndpointMover::is_waiting, this));
  if (waiting.empty()) return;
  if (may_wait_at_all()) {
    for (const Endpoint* endpoint : table_->list_endpoints(&Endpoint::is_open))
      table_->set_state(now, *endpoint, EndpointState::kActive);
    return;
  }
  // A turn at another router replaces the service of a draining one.
  const bool has_turn = !std::ranges::all_of(waiting, &Endpoint::is_draining);
  const bool is_served = std::ranges::any_of(table_->get_endpoints(), [&](const Endpoint& endpoint) {
    return endpoint.state == EndpointState::kActive && !is_waiting(endpoint) &&
           !(has_turn && endpoint.is_draining()) && now < endpoint.progress_time + kPathIdleTime;
  });
  const Endpoint* earliest =
      is_served ? nullptr : std::ranges::min(waiting, {}, [this](const Endpoint* endpoint) {
        return get_start_time(*endpoint);
      });
  for (const Endpoint* endpoint : waiting) {
    if (endpoint == earliest) continue;
    table_->set_state(now, *endpoint, EndpointState::kClosed);
    table_->delay_retry(*endpoint, now + add_jitter(2 * kEndpointDeliveryTimeout, *random_));
  }
  if (earliest == nullptr) return;
  table_->set_state(now, *earliest, EndpointState::kActive);
  // A probe, a handover or a race ends here. An endpoint that delivers replaces the waiting one.
  for (const Endpoint* other : table_->list_endpoints(&Endpoint::is_open)) {
    if (other == earliest) continue;
    if (table_->find_endpoint(EndpointState::kCandidate) == nullptr &&
        other->is_tcp() == earliest->is_tcp() && table_->get_face(*other).state != FaceState::kSilent) {
      start_move(now, *earliest, *other);
    } else {
      table_->set_state(now, *other, EndpointState::kClosed);
    }
  }
}

void EndpointMover::query_other_router(TimePoint now, const Endpoint& current) {
  const std::vector<const Endpoint*> open = table_->list_endpoints(&Endpoint::is_open);
  const auto sample_query_time = [&](bool is_urgent) {
    return now + add_jitter(is_urgent
                                ? kMoveDuration
                                : compute_query_interval(now, current, table_->get_face(current).service),
                            *random_);
  };
  if (!query_time_) query_time_ = sample_query_time(open.size() == 1);
  if (current.is_draining()) query_time_ = std::min(*query_time_, sample_query_time(/*is_urgent=*/true));
  const bool needs_service =
      std::ranges::all_of(open, [this](const Endpoint* endpoint) { return is_waiting(*endpoint); }) ||
      table_->get_goodput_pps() < kServedLinkFraction * meter_->get_last_round().capacity_pps;
  if (now < *query_time_ || get_start_time(current) <= now + (2 * kMoveDuration) || !needs_service) return;
  query_time_ = sample_query_time(current.is_draining());
  std::vector<const Endpoint*> candidates = table_->list_endpoints([&](const Endpoint& endpoint) {
    return !endpoint.is_open() && now >= endpoint.retry_time && endpoint.is_tcp() == current.is_tcp() &&
           !endpoint.is_draining() && (current.is_draining() || (endpoint.is_listed && !endpoint.is_remote));
  });
  if (candidates.empty()) return;
  std::ranges::shuffle(candidates, *random_);
  start_move(now, current, *std::ranges::min(candidates, {}, [](const Endpoint* endpoint) {
               return std::pair(endpoint->unanswered_count, endpoint->get_tier());
             }));
}

}  // namespace rankcast
