#include "client/endpoint_selector.hpp"

#include <cmath>
#include <utility>

namespace rankcast {
namespace {

/// A path that does not fill its link keeps this many faces. Their coupled controllers balance differences
/// between routers that are too small for a handover to measure.
constexpr size_t kBalancingFaceCount = 2;

/// With the jitter, clients return to a recovered router within 10 s.
constexpr Duration kMaxCycleInterval = 4s;

/// The part of the goodput that a probe may add at first, and that a handover leaves for the other endpoints
/// to fill.
constexpr double kStepFraction = 0.08;

/// A probe may also deliver this multiple of what it has added to the goodput. A higher rate would only
/// displace the other endpoints, or other consoles.
constexpr double kProbeGain = 1.5;

// A probe lasts for the maximum while it waits for data or the goodput rises. A handover is undone after as
// many rounds without progress.
constexpr int kMinProbeRounds = 2;
constexpr int kMaxStepRounds = 5;

/// A delay is clearly longer than another if it exceeds twice that one by this margin.
constexpr Duration kDelayMargin = 20ms;

/// A round trip that exceeds that of another router by more than this includes a queue.
constexpr Duration kMaxDetourTime = 150ms;

/// Above any supported random loss.
constexpr double kMaxLossRatio = 0.25;

/// A shorter fetch does not repay a fallback probe, unless its goodput has collapsed or is policed.
constexpr int kMinRemainingRounds = 60;

/// The loss of a few packets is not significant.
bool is_loss_heavy(uint64_t lost_count, uint64_t slice_count) {
  return static_cast<double>(lost_count) >
         kMaxLossRatio * (static_cast<double>(slice_count) + kMinFaceRatePps);
}

/// A shorter wait at a router is usually the round trip to an origin, and not a queue.
constexpr Duration kMinQueueWait = 250ms;

bool is_upstream_bound(const Endpoint* endpoint) {
  return endpoint->face.status.has_requests && endpoint->face.status.mean_wait > kMinQueueWait;
}

bool is_clearly_longer(Duration delay, Duration other_delay) {
  return delay > (2 * other_delay) + kDelayMargin;
}

}  // namespace

void EndpointSelector::fail_over(TimePoint now, RaceLimit limit) {
  race_.open_next_endpoints(now, limit);
  if (race_.is_running()) cancel_cycle(now);
}

void EndpointSelector::handle_referral(TimePoint now, const Endpoint& sender, const Referral& referral) {
  const Endpoint::Tier expected_tier = sender.get_tier();
  if (const Endpoint* target = table_->add_referral(now, sender, referral)) {
    race_.replace_endpoint(now, sender, *target);
    cancel_cycle(now);
  } else if (sender.get_tier() > expected_tier && sender.state == EndpointState::kProbing) {
    table_->set_state(now, sender, EndpointState::kClosed);
  } else if (sender.is_draining() && sender.state == EndpointState::kActive) {
    cycle_delay_ = cycle_interval_ = {};
  }
}

void EndpointSelector::handle_load_notice(TimePoint now, const Endpoint& sender, const LoadNotice& notice,
                                          const PathDemand& demand) {
  const Endpoint* target = table_->add_load_notice(now, sender, notice);
  if (target == nullptr || sender.state != EndpointState::kActive || race_.is_running() ||
      table_->find_endpoint(EndpointState::kCandidate) != nullptr)
    return;
  if (target->get_tier() >= sender.get_tier() || mover_.is_waiting(sender)) {
    if (!mover_.accepts_offer(now, sender, demand.remaining_time_s)) return;
    table_->close_endpoints(
        now, [](const Endpoint& endpoint) { return endpoint.state == EndpointState::kProbing; });
    if (const Endpoint* leaving = table_->find_endpoint(EndpointState::kLeaving))
      table_->set_state(now, *leaving, EndpointState::kActive);
    mover_.follow_offer(now, sender, *target);
  } else if (table_->list_endpoints(&Endpoint::is_open).size() == 1 &&
             demand.remaining_time_s > 2 * kMaxStepRounds * to_seconds(get_round().duration)) {
    // The return to a nearer router gains no time, so a handover keeps the goodput.
    start_probe(now, *target);
  }
}

void EndpointSelector::leave_draining_router(TimePoint now, const EndpointTable::Filter& reaches_origins) {
  if (now < table_->get_progress_time() + kPathIdleTime) return;
  const auto is_up = [this](const Endpoint* endpoint) {
    return table_->get_face(*endpoint).state == FaceState::kUp;
  };
  const Endpoints open = table_->list_endpoints(&Endpoint::is_open);
  if (open.empty() || !open.back()->is_draining()) {
    drain_start_time_ = now;
    return;
  }
  // An idle path never finishes a race, so any number of endpoints can be open.
  const Endpoint& current = *std::ranges::min(open, {}, [&](const Endpoint* endpoint) {
    return std::tuple(!endpoint->is_draining(), !is_up(endpoint), endpoint->open_time);
  });
  bool has_candidate = false;
  for (const Endpoint* candidate : open) {
    if (candidate == &current || candidate == &table_->get_other_transport(current)) continue;
    has_candidate = true;
    if (!candidate->is_draining() && reaches_origins(*candidate)) {
      // A router that drains too says so at the start of the session.
      const Duration delay = (kConnectRoundTrips * table_->get_face(*candidate).smoothed_rtt) + kPathIdleTime;
      if (now < std::max(candidate->open_time, candidate->face.connecting_time) + delay) continue;
      table_->set_home(*candidate);
      table_->close_endpoints(now, &Endpoint::is_draining);
      return;
    }
    if (candidate->is_draining() || now >= candidate->open_time + kEndpointDeliveryTimeout) {
      table_->set_state(now, *candidate, EndpointState::kClosed);
      table_->delay_retry(*candidate, now + add_jitter(2 * kMaxCycleInterval, random_));
    }
  }
  if (!has_candidate) open_drain_candidate(now, current);
}

void EndpointSelector::open_drain_candidate(TimePoint now, const Endpoint& current) {
  const Endpoints candidates = table_->list_endpoints([&](const Endpoint& endpoint) {
    return !endpoint.is_open() && now >= endpoint.retry_time &&
           &endpoint != &table_->get_other_transport(current);
  });
  if (candidates.empty()) return;
  // Each endpoint gets one attempt before any gets another.
  const auto get_order = [&](const Endpoint* endpoint) {
    return std::tuple(std::max(endpoint->open_time, drain_start_time_), endpoint->unanswered_count,
                      endpoint->is_tcp() != current.is_tcp(), endpoint->get_tier());
  };
  table_->set_state(now, *std::ranges::min(candidates, {}, get_order), EndpointState::kRacing);
}

void EndpointSelector::cancel_cycle(TimePoint now) {
  for (const EndpointState state :
       {EndpointState::kProbing, EndpointState::kCandidate, EndpointState::kLeaving}) {
    if (const Endpoint* endpoint = table_->find_endpoint(state))
      table_->set_state(now, *endpoint, EndpointState::kRacing);
  }
  // After an outage, all clients restart their sessions at once.
  if (table_->get_progress_time() != TimePoint::min()) schedule_cycle(2 * kMinCycleInterval);
  meter_.clear_trend();
}

void EndpointSelector::update_selection(TimePoint now, const PathDemand& demand) {
  drain_start_time_ = now;
  if (mover_.update_move(now, demand.rate_limit_pps)) {
    schedule_cycle(kMaxCycleInterval);
    return;
  }
  if (race_.is_running()) {
    race_.try_to_finish(now, kMinProbeRounds * meter_.get_round_duration());
    meter_.start_round(now);
  }
  if (!meter_.finish_round(now, demand.rate_limit_pps)) return;
  if (get_round().has_slowed) {
    cycle_delay_ = cycle_interval_ = {};
    step_.reference_pps = get_round().goodput_pps;
  }
  close_congested_endpoints(now);
  const Endpoints open = table_->list_endpoints(&Endpoint::is_open);
  const Endpoint* probed = table_->find_endpoint(EndpointState::kProbing);
  const Endpoint* leaving = table_->find_endpoint(EndpointState::kLeaving);
  // The caller can remove the other endpoints at any time.
  if (open.size() == 1 || (leaving != nullptr && !leaving->is_tcp() && get_round().has_slowed)) {
    for (const Endpoint* endpoint : open) table_->set_state(now, *endpoint, EndpointState::kActive);
    probed = leaving = nullptr;
  }
  if (probed != nullptr) {
    update_probe(now, open, *probed);
  } else if (leaving != nullptr) {
    update_handover(now, open, *leaving);
  } else {
    update_idle_cycle(now, open, demand);
  }
  meter_.start_round(now);
}

void EndpointSelector::close_congested_endpoints(TimePoint now) {
  const Round& round = get_round();
  Endpoints active = table_->list_endpoints(
      [](const Endpoint& endpoint) { return endpoint.state == EndpointState::kActive; });
  if (active.empty()) return;
  const auto main = std::ranges::max_element(
      active, {}, [](const Endpoint* endpoint) { return endpoint->face.round_slice_count; });
  const Endpoint& main_endpoint = **main;
  const bool adds_uplinks = needs_more_uplinks();
  active.erase(main);
  const double min_pps = std::max(kGoodputTolerance * round.goodput_pps, kMinFaceRatePps);
  for (const Endpoint* endpoint : active) {
    const FaceMeasurement& face = endpoint->face;
    // The requests of a slow path stay with the draining router for seconds, so its replacement idles.
    const bool is_replacement = can_replace(*endpoint, main_endpoint);
    const bool adds_uplink = face.status.has_scarce_uplink ||
                             (adds_uplinks && (is_upstream_bound(endpoint) || face.status.is_waiting));
    if ((round.get_goodput_pps(*endpoint) < min_pps && !is_replacement && !adds_uplink) ||
        is_loss_heavy(face.round_lost_count, face.round_slice_count))
      close_endpoint(now, *endpoint,
                     face.round_slice_count + face.round_lost_count > 0 ? CloseReason::kCongested
                                                                        : CloseReason::kUnneeded);
  }
}

void EndpointSelector::update_idle_cycle(TimePoint now, const Endpoints& open, const PathDemand& demand) {
  const Round& round = get_round();
  const Endpoint* candidate = select_probe(now, open);
  const Endpoint::Tier tier = open.back()->get_tier();
  const Endpoint& main = *table_->find_main_endpoint();
  const bool awaits_offer = open.size() == 1 && main.was_offered && !main.is_draining() && !main.is_tcp() &&
                            (main.face.overload == Overload::kConfirmed ||
                             round.goodput_pps > kSlowdownFraction * round.capacity_pps);
  const bool is_ideal =
      awaits_offer ||
      ((round.is_link_full() || main.face.is_policed) && open.front()->get_tier() == tier &&
       (candidate == nullptr || (candidate->get_tier() == tier && !table_->is_home(*candidate))));
  // On a full link, only a slow router without other clients can be improved on. One cycle finds that.
  cycle_delay_ -= round.duration / (is_ideal ? kRareProbeInterval / kMaxCycleInterval : 1);
  if (needs_more_uplinks()) {
    if (candidate != nullptr) {
      start_probe(now, *candidate);
      return;
    }
    cycle_delay_ = std::max(cycle_delay_, kMinCycleInterval);
  }
  // A rise would count as the gain of a probe, and may make it unnecessary.
  if (round.is_rising) return;

  // Probes that never succeed, as those of blocked UDP, must not postpone the handover from a draining
  // router.
  const bool has_replacement = open.back()->is_draining() && !open.front()->is_draining();
  // After a slowdown, the other routers of the same tier come first.
  if (const Endpoint* fallback = cycle_interval_ > 0s ? select_fallback_probe(now, open, demand) : nullptr) {
    start_probe(now, *fallback);
  } else if (cycle_delay_ > 0s) {
    return;
  } else if (candidate != nullptr && (!is_ideal || open.size() == 1) && !has_replacement) {
    start_probe(now, *candidate);
  } else if (open.size() > 1) {
    start_handover(now, open, nullptr);
  } else {
    schedule_cycle(kMinCycleInterval);
  }
}

// The goodput then varies with the routers' caches, so neither a probe nor a handover can measure a gain.
bool EndpointSelector::needs_more_uplinks() const {
  const Endpoints open = table_->list_endpoints(&Endpoint::is_open);
  return !get_round().is_link_full() && std::ranges::any_of(open, is_upstream_bound) &&
         open.front()->get_tier() == open.back()->get_tier() && !open.back()->is_tcp();
}

const Endpoint* EndpointSelector::select_probe(TimePoint now, const Endpoints& open) {
  const Endpoint& worst = *open.back();
  Endpoints candidates = table_->list_endpoints([&](const Endpoint& endpoint) {
    return !endpoint.is_open() && now >= endpoint.retry_time && endpoint.get_tier() <= worst.get_tier() &&
           (worst.is_tcp() || !endpoint.is_tcp());
  });
  if (candidates.empty() || open.size() >= kMaxPathRouterCount) return nullptr;
  // While a router drains, another one matters more than the transport.
  const auto get_unanswered_count = [&](const Endpoint* endpoint) {
    return worst.is_tcp() && worst.is_draining() ? endpoint->unanswered_count : 0;
  };
  // A path over TCP tries UDP, and also other routers while they could add something.
  const bool prefers_tcp = worst.is_tcp() && (cycle_interval_ == 0s || worst.is_draining() ||
                                              (!get_round().is_link_full() && random_.sample_below(2) == 0));
  // A random choice keeps the clients of one router from all moving to the same other one.
  std::ranges::shuffle(candidates, random_);
  return std::ranges::min(candidates, {}, [&](const Endpoint* endpoint) {
    return std::tuple(get_unanswered_count(endpoint), endpoint->is_tcp() != prefers_tcp, endpoint->get_tier(),
                      !table_->is_home(*endpoint), endpoint->load);
  });
}

const Endpoint* EndpointSelector::select_fallback_probe(TimePoint now, const Endpoints& open,
                                                        const PathDemand& demand) {
  const Round& round = get_round();
  const Endpoint& main = *table_->find_main_endpoint();
  const bool is_impaired = round.has_collapsed() || main.face.is_policed;
  if ((!is_impaired && demand.remaining_time_s < kMinRemainingRounds * to_seconds(round.duration)) ||
      kFallbackGain * round.goodput_pps > demand.rate_limit_pps || demand.is_background)
    return nullptr;
  Endpoints candidates = table_->list_endpoints([&](const Endpoint& endpoint) {
    if (endpoint.is_open() || now < endpoint.retry_time || endpoint.get_tier() <= open.back()->get_tier())
      return false;
    // A shaper for UDP looks like a full link, and a draining router may have been restarted.
    if (endpoint.is_tcp() != main.is_tcp())
      return &endpoint == &table_->get_other_transport(main) && !main.face.is_in_group;
    // All clients of the network know the bootstrap routers, and would overload them.
    if (endpoint.is_listed && endpoint.is_remote) return false;
    // A full router knows which remote routers have room, and whether moves to them have helped.
    if (endpoint.is_remote && main.face.overload != Overload::kNone) return false;
    return endpoint.is_draining() || kFallbackGain * round.goodput_pps < round.capacity_pps;
  });
  std::ranges::shuffle(candidates, random_);
  std::ranges::stable_sort(candidates, {}, &Endpoint::get_tier);
  // A higher tier is probed soon after the start or a collapse, and otherwise rarely.
  for (const Endpoint* endpoint : candidates) {
    const Duration first_delay = sample_first_probe_delay(*endpoint);
    TimePoint& probe_time =
        fallback_probe_times_.try_emplace(endpoint->get_tier(), now + first_delay).first->second;
    const bool is_new_collapse = round.collapse_time <= now - kEndpointConnectTimeout &&
                                 round.collapse_time > probe_time - kRareProbeInterval;
    if (now < probe_time && !is_new_collapse) continue;
    probe_time = now + kRareProbeInterval;
    return endpoint;
  }
  return nullptr;
}

Duration EndpointSelector::sample_first_probe_delay(const Endpoint& fallback) {
  if (fallback.is_draining()) return kRareProbeInterval;
  // An overload is reported within a few seconds.
  return add_jitter(is_probe_for_overload(fallback) || !fallback.is_remote ? kEndpointConnectTimeout
                                                                           : 2 * kMaxCycleInterval,
                    random_);
}

bool EndpointSelector::is_probe_for_overload(const Endpoint& fallback) const {
  const Endpoint* active = table_->find_endpoint(EndpointState::kActive);
  return active != nullptr && fallback.is_remote && !active->is_remote &&
         !table_->get_face(*active).remote_parameters.accepts_demand;
}

void EndpointSelector::start_probe(TimePoint now, const Endpoint& endpoint) {
  table_->set_state(now, endpoint, EndpointState::kProbing);
  step_ = {.reference_pps = get_round().goodput_pps};
}

void EndpointSelector::update_probe(TimePoint now, const Endpoints& open, const Endpoint& probed) {
  const Endpoint& active = *table_->find_endpoint(EndpointState::kActive);
  const bool is_peer = probed.get_tier() == active.get_tier();
  // A TCP session needs several round trips.
  const bool is_silent = !probed.is_tcp() && !table_->get_face(probed).has_had_session();
  const Duration timeout = (is_silent ? kMinProbeRounds : kMaxStepRounds) * get_round().duration;
  if (probed.face.status.is_quarantined || (!probed.has_delivered() && now >= probed.open_time + timeout)) {
    close_endpoint(now, probed);
    // A router that is down says nothing about the others.
    if (is_silent && is_peer && !get_round().is_link_full()) return;
    // Such a probe costs no Data, so it needs little backoff unless UDP is blocked.
    schedule_cycle(2 * (is_silent && !active.is_tcp() ? kMinCycleInterval : cycle_interval_));
  } else if ((is_peer && is_more_congested(probed, active)) ||
             (probed.is_overloaded() && !active.is_overloaded() && !active.is_draining() &&
              probed.is_tcp() == active.is_tcp() &&
              get_round().goodput_pps > kSlowdownFraction * get_round().capacity_pps)) {
    close_endpoint(now, probed, CloseReason::kCongested);
    schedule_cycle(cycle_interval_);
  } else if ((probed.has_delivered() || probed.face.status.is_waiting) && needs_more_uplinks()) {
    table_->set_state(now, probed, EndpointState::kActive);
  } else if (probed.has_delivered()) {
    ++step_.round_count;
    if (probed.get_tier() > active.get_tier()) {
      update_fallback_probe(now, open, probed);
    } else if (has_probe_settled() && active.is_tcp() && !probed.is_tcp() &&
               probed.face.link.link_rate_pps > 0 &&
               kFallbackGain * probed.face.link.link_rate_pps < step_.reference_pps) {
      // The dispersion of the probe's bursts shows a shaper, so a handover would fail.
      close_endpoint(now, probed);
      schedule_cycle(2 * cycle_interval_);
    } else if (has_probe_settled()) {
      table_->set_state(now, probed, EndpointState::kActive);
      start_handover(now, open, &probed);
    }
  }
}

bool EndpointSelector::has_probe_settled() const {
  return step_.round_count >= (get_round().is_rising ? kMaxStepRounds : kMinProbeRounds);
}

bool EndpointSelector::is_more_congested(const Endpoint& probed, const Endpoint& active) const {
  if (get_round().has_collapsed()) return false;
  const FaceInfo& face = table_->get_face(probed);
  const FaceInfo& active_face = table_->get_face(active);
  const Duration queue_delay =
      face.smoothed_rtt - std::min(face.min_rtt, active_face.min_rtt + kMaxDetourTime);
  return is_clearly_longer(queue_delay, active_face.smoothed_rtt - active_face.min_rtt) ||
         is_loss_heavy(probed.face.link.lost_packet_count, probed.face.status.innovative_slice_count);
}

void EndpointSelector::update_fallback_probe(TimePoint now, const Endpoints& open, const Endpoint& probed) {
  const Round& round = get_round();
  const double other_pps = round.goodput_pps - round.get_goodput_pps(probed);
  const bool changes_transport = probed.is_tcp() && !open.front()->is_tcp();
  const bool is_useless = changes_transport && shares_bottleneck(probed);
  // The next probe is much later, so a promising one gets all rounds and one repetition.
  const bool is_promising =
      round.has_collapsed() || kSlowdownFraction * round.goodput_pps > step_.reference_pps;
  if (!is_useless && round.goodput_pps >= kFallbackGain * std::max(step_.reference_pps, other_pps)) {
    table_->set_state(now, probed, EndpointState::kActive);
    schedule_cycle(kMaxCycleInterval);
    if (!changes_transport) return;
    table_->close_endpoints(now, std::not_fn(&Endpoint::is_tcp));
    // The first probe of UDP is later after each fallback, which limits flapping.
    cycle_delay_ = apply_doublings(kMaxCycleInterval, tcp_fallback_count_++, kMaxEndpointRetryDoublings);
  } else if (is_useless || (is_promising ? step_.round_count >= kMaxStepRounds : has_probe_settled())) {
    table_->set_state(now, probed, EndpointState::kClosed);
    is_fallback_probe_repeated_ = is_promising && !is_fallback_probe_repeated_;
    if (is_fallback_probe_repeated_) fallback_probe_times_[probed.get_tier()] = now + kEndpointConnectTimeout;
  }
}

bool EndpointSelector::shares_bottleneck(const Endpoint& tcp) const {
  const Round& round = get_round();
  if (round.goodput_pps - round.get_goodput_pps(tcp) < kSlowdownFraction * step_.reference_pps) return true;
  // UDP that queues far below the link's rate is on a shared link, or behind a shaper that passes whole
  // bursts.
  const Endpoint& udp = table_->get_other_transport(tcp);
  if (udp.face.is_policed || udp.face.link.link_rate_pps <= kFallbackGain * step_.reference_pps) return false;
  const FaceInfo& udp_face = table_->get_face(udp);
  return table_->get_face(tcp).smoothed_rtt > (udp_face.min_rtt + udp_face.smoothed_rtt) / 2;
}

void EndpointSelector::start_handover(TimePoint now, const Endpoints& open, const Endpoint* probed) {
  const Round& round = get_round();
  const bool is_fallback = open.back()->get_tier() > open.front()->get_tier();
  if (!is_fallback && !round.is_link_full() && open.size() <= kBalancingFaceCount &&
      !table_->find_main_endpoint()->face.is_policed) {
    schedule_cycle(2 * cycle_interval_);
    return;
  }
  const auto get_rtt = [this](const Endpoint* endpoint) { return table_->get_face(*endpoint).min_rtt; };
  const Duration min_rtt = get_rtt(std::ranges::min(open, {}, get_rtt));
  const Endpoint* leaving = std::ranges::max(open, {}, [&](const Endpoint* endpoint) {
    // On a full link, a probe cannot show what its endpoint could deliver.
    const bool has_returned = endpoint == probed && table_->is_home(*endpoint) && round.is_link_full();
    return std::tuple(endpoint->get_tier(), is_clearly_longer(get_rtt(endpoint), min_rtt), !has_returned,
                      -round.get_goodput_pps(*endpoint));
  });
  // The other routers would fetch second copies of what this one has.
  if (!is_fallback && leaving->face.status.has_scarce_uplink) {
    schedule_cycle(2 * cycle_interval_);
    return;
  }
  table_->set_state(now, *leaving, EndpointState::kLeaving);
  // TCP delivers in bursts, and a reference above the rate of the link would leave no headroom.
  step_ = {.reference_pps = is_fallback ? round.sustained_pps : round.goodput_pps,
           .follows_probe = probed != nullptr};
}

void EndpointSelector::update_handover(TimePoint now, const Endpoints& open, const Endpoint& leaving) {
  const double other_pps = get_round().goodput_pps - get_round().get_goodput_pps(leaving);
  const bool has_progressed =
      other_pps - std::exchange(step_.other_pps, other_pps) > kGoodputTolerance / 2 * step_.reference_pps;
  const FaceMeasurement& preferred = open.front()->face;
  const bool is_lossy =
      leaving.is_tcp() && is_loss_heavy(preferred.round_lost_count, preferred.round_slice_count);
  const bool has_timed_out =
      get_round().has_slowed || is_lossy || (!has_progressed && ++step_.round_count >= kMaxStepRounds);
  const bool is_fallback = leaving.get_tier() > open.front()->get_tier();
  double required_pps = ((1 - kGoodputTolerance) * step_.reference_pps) - kMinFaceRatePps;
  if (has_timed_out && is_fallback)
    required_pps = find_fallback_replacement_pps(*open.front(), leaving).value_or(required_pps);
  const bool has_replacement = can_replace(*open.front(), leaving);
  if (other_pps > std::max(required_pps, 0.0) || (has_timed_out && has_replacement)) {
    close_endpoint(now, leaving);
    schedule_cycle(is_fallback ? kMinCycleInterval : 2 * cycle_interval_);
  } else if (has_timed_out || (other_pps == 0 && !has_replacement)) {
    table_->set_state(now, leaving, EndpointState::kActive);
    // A face that has learned the rate of a policer would not notice its removal.
    if (leaving.is_tcp()) table_->close_endpoints(now, std::not_fn(&Endpoint::is_tcp));
    // If the probed router has added something, another one may add more.
    schedule_cycle(step_.follows_probe && !is_fallback ? kMinCycleInterval : 2 * cycle_interval_);
  }
}

std::optional<double> EndpointSelector::find_fallback_replacement_pps(const Endpoint& preferred,
                                                                      const Endpoint& leaving) const {
  if (leaving.is_draining()) return 0;
  const FaceMeasurement& face = preferred.face;
  if (!leaving.is_tcp() || preferred.is_tcp()) {
    if (face.overload == Overload::kRefuted) return 0;
    // An overloaded router has passed the path on for a smaller gain than a probe needs.
    if (leaving.was_offered) return std::nullopt;
  }
  if (leaving.is_tcp()) {
    const bool is_lossy = is_loss_heavy(face.round_lost_count, face.round_slice_count);
    // The burst of a policer would look like a return of UDP.
    if ((is_lossy || face.is_policed) && !face.is_in_group) return std::nullopt;
    // UDP that meets no policer and no queue of its own gets its share of the link, and TCP takes more.
    if (!preferred.is_tcp() && !is_lossy && !face.link.is_policed &&
        table_->get_face(preferred).smoothed_rtt < table_->get_face(leaving).smoothed_rtt + kDelayMargin)
      return 0;
  }
  return step_.reference_pps / kFallbackGain;
}

void EndpointSelector::close_endpoint(TimePoint now, const Endpoint& endpoint, CloseReason reason) {
  // An endpoint that has failed or is congested stays the home, so that its clients return to it.
  const bool is_replaced = endpoint.face.round_slice_count > 0 && reason != CloseReason::kCongested;
  table_->set_state(now, endpoint, EndpointState::kClosed);
  // The probes of many clients must not overload a slow router.
  if (reason == CloseReason::kCongested)
    table_->delay_retry(endpoint, now + add_jitter(2 * kMaxCycleInterval, random_));
  if (is_replaced && table_->is_home(endpoint)) table_->set_home(*table_->find_main_endpoint());
}

void EndpointSelector::schedule_cycle(Duration interval) {
  cycle_interval_ = std::clamp(interval, kMinCycleInterval, kMaxCycleInterval);
  cycle_delay_ = add_jitter(cycle_interval_, random_);
}

bool EndpointSelector::can_replace(const Endpoint& endpoint, const Endpoint& draining) const {
  if (!draining.is_draining() || endpoint.is_draining()) return false;
  const NextHopStatus& status = endpoint.face.status;
  return endpoint.has_delivered() && table_->get_face(endpoint).state == FaceState::kUp &&
         !status.is_quarantined && !status.last_nack_reason && !endpoint.face.is_losing_all_data;
}

bool EndpointSelector::is_only_source(const Endpoint& endpoint) const {
  const Duration round_duration = meter_.get_round_duration();
  return std::ranges::all_of(table_->get_endpoints(), [&](const Endpoint& other) {
    return &other == &endpoint || other.progress_time + round_duration < endpoint.progress_time;
  });
}

double EndpointSelector::get_rate_limit_pps(const Endpoint& endpoint) const {
  const double total_pps = table_->get_goodput_pps();
  const double reference_pps = step_.reference_pps;
  double goodput_pps = INFINITY;
  if (endpoint.state == EndpointState::kLeaving) {
    goodput_pps = ((1 - kStepFraction) * reference_pps) - (total_pps - endpoint.face.goodput_pps);
  } else if (endpoint.state == EndpointState::kProbing && !is_only_source(endpoint) &&
             !needs_more_uplinks()) {
    const double added_pps = std::clamp(total_pps - reference_pps, 0.0, endpoint.face.goodput_pps);
    goodput_pps = (kStepFraction * reference_pps) + (kProbeGain * added_pps);
    const Endpoint* active = table_->find_endpoint(EndpointState::kActive);
    if (active != nullptr && endpoint.get_tier() > active->get_tier()) {
      // This suffices to show the gain of a fallback, and leaves the link room for the other endpoints.
      const double max_pps = (kFallbackGain - 1) / kSlowdownFraction *
                             std::max(reference_pps, total_pps - endpoint.face.goodput_pps);
      // The controller of a distant router would not follow a rising limit within the rounds of a probe.
      const bool starts_at_maximum =
          get_round().has_collapsed() || active->face.is_policed || is_probe_for_overload(endpoint);
      goodput_pps = starts_at_maximum ? max_pps : std::min(goodput_pps, max_pps);
    }
  }
  return std::max(std::min(goodput_pps * (1 + endpoint.face.link.loss_rate), endpoint.face.rate_limit_pps),
                  kMinFaceRatePps);
}

double EndpointSelector::get_coupled_rate_pps(const Endpoint& endpoint) const {
  // A probe of TCP looks for capacity that UDP cannot use, and has its own limit.
  if (endpoint.is_tcp() && endpoint.state == EndpointState::kProbing) return 0;
  // A leaving endpoint yields what the others gain, so they aim at the whole share of the path.
  double goodput_pps = 0;
  for (const Endpoint& other : table_->get_endpoints()) {
    if (&other != &endpoint && other.state != EndpointState::kLeaving) goodput_pps += other.face.goodput_pps;
  }
  return goodput_pps;
}

}  // namespace rankcast
