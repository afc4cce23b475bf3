#include "client/router_selector.hpp"

#include <cmath>
#include <numeric>

namespace rankcast {
namespace {

constexpr size_t kMaxActiveRouters = 4;

// A window lasts for this many slices at the peak goodput, within the limits, and for a few round trips.
constexpr double kWindowSlices = 200;
constexpr Duration kMinWindowDuration = 200ms;
constexpr Duration kMaxWindowDuration = 1s;
constexpr int kWindowRoundTrips = 3;

/// A new session starts slowly, which says nothing about its router.
constexpr Duration kSessionStartupTime = 1s;

/// A trial is undone if none of this many windows supports it.
constexpr int kTrialWindowCount = 3;

/// How long a router that was slow or silent gets no trial.
constexpr Duration kRetrialDelay = 3s;

/// The same after a quarantine, and between trials of higher tiers unless the path is starved.
constexpr Duration kFallbackTrialInterval = 30s;

/// After this time without a trial, a path on a full link tries to do with fewer routers.
constexpr Duration kConsolidationDelay = 20s;

/// The goodput with a router, divided by the goodput without it, from which the router is used.
constexpr double kMinGain = 1.06;
constexpr double kMinFallbackGain = 1.25;

/// An added router may deliver this many times the gain that it must show.
constexpr double kTrialRateMargin = 2.5;
constexpr double kMinTrialRatePps = 20;

/// The fraction of the baseline by which each step of a removal lowers the rate.
constexpr double kRemovalStep = 0.25;

// Fractions of the capacity.
constexpr double kFullLinkFraction = 0.93;
constexpr double kStarvedFraction = 0.25;

/// A goodput below this fraction of the baseline starts a trial at once.
constexpr double kSlowdownFraction = 0.75;

/// A router that delivers less than this fraction of the path's goodput is closed.
constexpr double kMinRouterShare = 0.05;
constexpr double kPeakDecaySeconds = 30;

/// A referred address that does not answer gets Hellos at doubling intervals, starting with this one.
constexpr Duration kUnansweredRetryDelay = 2s;

bool may_open_face(TimePoint now, const Candidate& candidate) {
  return candidate.is_listed || candidate.unanswered_count == 0 ||
         now >=
             candidate.usage_time + apply_doublings(kUnansweredRetryDelay, candidate.unanswered_count - 1, 8);
}

double get_min_gain(const Candidate& subject, const Candidate& best_router) {
  return subject.get_tier() > best_router.get_tier() ? kMinFallbackGain : kMinGain;
}

}  // namespace

bool RouterSelector::is_link_full() const { return baseline_pps_ >= kFullLinkFraction * capacity_pps_; }

std::vector<Candidate*> RouterSelector::list_candidates(
    const std::function<bool(const Candidate&)>& filter) const {
  std::vector<Candidate*> candidates;
  for (Candidate& candidate : routers_->get_candidates()) {
    if (filter(candidate)) candidates.push_back(&candidate);
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::get_tier);
  return candidates;
}

void RouterSelector::fail_over(TimePoint now) {
  std::vector<Candidate*> candidates = list_candidates([&](const Candidate& candidate) {
    return !candidate.is_active() && may_open_face(now, candidate) &&
           tcp_fallback_.allows_failover(now, candidate);
  });
  tcp_fallback_.limit_connection_attempts(now, candidates, random_);
  if (candidates.empty()) return;
  // If one more router has not helped, its whole tier may be unreachable.
  const bool opens_each_tier = phase_ == Phase::kFailover && routers_->has_faces();
  const Candidate* previous = nullptr;
  bool has_opened_tcp = false;
  for (Candidate* candidate : candidates) {
    const bool is_first_tcp = candidate->network_path.is_tcp() && !std::exchange(has_opened_tcp, true);
    if (previous == nullptr || is_first_tcp ||
        (opens_each_tier && candidate->get_tier() != previous->get_tier()))
      routers_->set_usage(now, *candidate, RouterUsage::kActive);
    previous = candidate;
  }
  set_phase(Phase::kFailover);
  // An outage is more likely than blocked UDP, so TCP does not postpone remote routers and backup paths.
  if (!candidates.front()->network_path.is_tcp()) failover_time_ = now;
}

void RouterSelector::handle_referral(TimePoint now, Candidate& sender, const Referral& referral) {
  const bool is_starting = routers_->get_progress_time() == TimePoint::min();
  if (referral.is_remote && sender.is_listed && is_starting) {
    // The listed routers are bootstrap addresses. A referral names those that are near.
    for (Candidate& candidate : routers_->get_candidates())
      candidate.is_remote |= candidate.is_listed && candidate.usage_time == TimePoint::min();
  }
  if (referral.load == RouterLoad::kDraining) schedule_.restart_schedule(now, random_);
  routers_->set_router_state(sender, referral.load, referral.is_remote);
  routers_->add_referred_routers(sender.network_path, referral.routers);
  if (sender.is_draining() && phase_ == Phase::kAdding && sender.network_path == subject_path_)
    close_router(now, sender);

  // A referred router does not redirect unless it is unsuitable, so redirects cannot form a cycle of equals.
  const bool is_unsuitable = sender.is_remote || sender.is_draining();
  if (!is_starting || !referral.is_redirect || referral.routers.empty() ||
      !(sender.is_listed || is_unsuitable))
    return;
  NetworkPath target_path = sender.network_path;
  target_path.remote = referral.routers.front().address;
  Candidate* target = routers_->find_candidate(target_path);
  if (target == nullptr || target->usage_time != TimePoint::min()) return;
  routers_->prefer_candidate(*target);
  routers_->set_usage(now, *target, RouterUsage::kActive);
  routers_->set_usage(now, sender, RouterUsage::kSuspended);
  failover_time_ = now;
}

void RouterSelector::handle_session_loss(TimePoint now) {
  Candidate* subject = routers_->find_candidate(subject_path_);
  if (phase_ == Phase::kAdding && subject != nullptr && !subject->has_delivered())
    routers_->set_usage(now, *subject, RouterUsage::kClosed);
  measurement_time_ = now + kSessionStartupTime;
  schedule_.finish_trial(now, TrialResult::kUndone, random_);
}

void RouterSelector::restart_window(TimePoint now) {
  window_start_time_ = now;
  for (Candidate& candidate : routers_->get_candidates()) candidate.window_slice_count = 0;
}

Duration RouterSelector::get_window_duration() const {
  // The queue of a slow router must not delay the decision to leave it.
  Duration rtt{};
  for (const Candidate& candidate : routers_->get_candidates()) {
    const Duration face_rtt = candidate.is_active() ? routers_->get_face(candidate).min_rtt : 0s;
    if (face_rtt > 0s && (rtt == 0s || face_rtt < rtt)) rtt = face_rtt;
  }
  const Duration duration = peak_pps_ > 0 ? from_seconds(kWindowSlices / std::max(peak_pps_, 1.0)) : 0s;
  return std::max(std::clamp(duration, kMinWindowDuration, kMaxWindowDuration), kWindowRoundTrips * rtt);
}

void RouterSelector::update_selection(TimePoint now, double limit_pps) {
  if (phase_ == Phase::kFailover) {
    if (routers_->get_progress_time() > failover_time_) finish_failover(now);
    return;
  }
  if (now < measurement_time_) restart_window(now);
  if (now < window_start_time_ + get_window_duration()) return;
  const double duration_s = to_seconds(now - window_start_time_);
  peak_pps_ = std::max(baseline_pps_, peak_pps_ * std::exp(-duration_s / kPeakDecaySeconds));
  Window window{.active_routers = list_candidates(&Candidate::is_active)};
  capacity_pps_ = peak_pps_;
  for (const Candidate* router : window.active_routers) {
    window.slice_count += router->window_slice_count;
    capacity_pps_ = std::max(capacity_pps_, routers_->get_capacity_pps(*router));
  }
  capacity_pps_ = std::min(capacity_pps_, limit_pps);
  window.goodput_pps = static_cast<double>(window.slice_count) / duration_s;

  Candidate* subject = routers_->find_candidate(subject_path_);
  if (window.active_routers.empty()) {
    fail_over(now);
  } else if (phase_ != Phase::kProbingTcp && tcp_fallback_.return_to_udp(now)) {
    finish_trial(now, TrialResult::kKept);
  } else if (phase_ == Phase::kSteady) {
    handle_steady_window(now, window);
  } else if (subject == nullptr || !subject->is_open()) {
    finish_trial(now, TrialResult::kUndone);
  } else if (phase_ == Phase::kAdding) {
    handle_adding_window(now, window, *subject);
  } else if (phase_ == Phase::kRemoving) {
    handle_removing_window(now, window, *subject);
  } else if (const auto result =
                 tcp_fallback_.update_probe(now, *subject, now - window_start_time_, window.goodput_pps)) {
    finish_trial(now, *result);
  }
  restart_window(now);
}

/// Continues with the router that delivers most. Trials then show whether others add anything.
void RouterSelector::finish_failover(TimePoint now) {
  const std::vector<Candidate*> candidates = list_candidates(&Candidate::is_open);
  Candidate* best_router = std::ranges::max(candidates, {}, [this](const Candidate* candidate) {
    return std::pair(candidate->progress_time > failover_time_, candidate->goodput_pps);
  });
  // If the winner has failed too, the outage says nothing about the routers, and there is none to return to.
  if (now > best_router->usage_time + (kTrialWindowCount * get_window_duration()))
    routers_->prefer_candidate(*best_router);
  if (!best_router->is_active()) routers_->set_usage(now, *best_router, RouterUsage::kActive);
  for (Candidate* candidate : candidates) {
    // A preferable router that has just been opened gets one window to deliver.
    if (candidate == best_router ||
        (candidate->usage_time == failover_time_ && candidate->get_tier() < best_router->get_tier()))
      continue;
    if (candidate->status.is_quarantined || candidate->usage_time < best_router->usage_time) {
      close_router(now, *candidate);
    } else {
      routers_->set_usage(now, *candidate, RouterUsage::kClosed);
    }
  }
  fallback_trial_time_ = std::min(fallback_trial_time_, now + kFallbackTrialInterval);
  finish_trial(now, TrialResult::kKept);
  if (peak_pps_ == 0) schedule_.restart_schedule(now, random_);
  restart_window(now);
}

void RouterSelector::handle_steady_window(TimePoint now, const Window& window) {
  const bool has_slowed = window.goodput_pps < kSlowdownFraction * baseline_pps_;
  if (has_slowed) schedule_.restart_schedule(now, random_);
  const bool is_first_window = window_count_++ == 0;
  const bool is_rising = window.goodput_pps > kMinGain * baseline_pps_;
  baseline_pps_ = is_first_window || has_slowed
                      ? window.goodput_pps
                      : std::max(window.goodput_pps, std::midpoint(baseline_pps_, window.goodput_pps));
  if (window.active_routers.back()->is_draining() && !window.active_routers.front()->is_draining()) {
    close_router(now, *window.active_routers.back());
    return;
  }
  for (Candidate* router : window.active_routers) {
    if (static_cast<double>(router->window_slice_count) <
        kMinRouterShare * static_cast<double>(window.slice_count)) {
      close_router(now, *router);
      // A router that has failed stays preferred, so that its clients return to it. A slow one does not.
      if (router->window_slice_count > 0) routers_->prefer_candidate(*routers_->find_main_candidate());
      return;
    }
  }
  schedule_.add_window(now - window_start_time_, window.goodput_pps / std::max(capacity_pps_, 1.0));
  if (Candidate* endpoint = tcp_fallback_.select_probe(now - window_start_time_, peak_pps_)) {
    start_trial(now, Phase::kProbingTcp, *endpoint);
    tcp_fallback_.start_probe(*endpoint, baseline_pps_);
    return;
  }
  const Candidate* preferred =
      &*std::ranges::min_element(routers_->get_candidates(), {}, &Candidate::get_tier);
  const bool is_selection_ideal =
      preferred->is_active() && window.active_routers.back()->get_tier() == preferred->get_tier();
  if (!has_slowed && (is_first_window || is_rising || !schedule_.is_trial_due(now, is_selection_ideal)))
    return;

  Candidate* removal = select_removal(now, window);
  Candidate* addition = select_addition(now, window);
  if (removal != nullptr && (addition == nullptr || is_link_full())) {
    start_trial(now, Phase::kRemoving, *removal);
  } else if (addition != nullptr) {
    if (addition->get_tier() > window.active_routers.back()->get_tier())
      fallback_trial_time_ = now + kFallbackTrialInterval;
    start_trial(now, Phase::kAdding, *addition);
    if (window.active_routers.front()->is_draining()) return;
    const double min_gain = get_min_gain(*addition, *window.active_routers.front());
    // A higher rate would only take more from the other routers if the link is full.
    addition->trial_rate_pps = std::max(
        {capacity_pps_ - baseline_pps_, kTrialRateMargin * (min_gain - 1) * baseline_pps_, kMinTrialRatePps});
  }
}

void RouterSelector::handle_adding_window(TimePoint now, const Window& window, Candidate& subject) {
  // The others' own change is no merit of the subject, and their slowdown is not its fault.
  const double subject_pps =
      static_cast<double>(subject.window_slice_count) / to_seconds(now - window_start_time_);
  const double other_pps = window.goodput_pps - subject_pps;
  const double min_gain = get_min_gain(subject, *window.active_routers.front());
  if (window.goodput_pps < kSlowdownFraction * baseline_pps_) baseline_pps_ = other_pps;
  if (window.goodput_pps > min_gain * std::max(baseline_pps_, other_pps)) {
    // Above the known capacity, the routers themselves are the slowest links, and another one may add more.
    const bool has_raised_capacity = window.goodput_pps > min_gain * capacity_pps_;
    finish_trial(now, TrialResult::kKept);
    if (has_raised_capacity) schedule_.restart_schedule(now, random_);
    return;
  }
  if (Candidate& last_router = *window.active_routers.back();
      last_router.is_draining() && subject.has_delivered()) {
    close_router(now, last_router);
    finish_trial(now, TrialResult::kKept);
    return;
  }
  if (window_count_ > 0 && !is_link_full() && !subject.network_path.is_tcp() &&
      !routers_->get_face(subject).has_had_session()) {
    // A router that is down says nothing about the others, so the next trial stays due.
    close_router(now, subject);
    set_phase(Phase::kSteady);
    return;
  }
  if (++window_count_ < (subject.has_delivered() ? 1 : 2) * kTrialWindowCount) return;
  if (Candidate& router = find_least_preferred(window, &subject);
      subject.has_delivered() && &router != &subject) {
    start_trial(now, Phase::kRemoving, router);
    return;
  }
  close_router(now, subject);
  finish_trial(now, TrialResult::kUndone);
}

void RouterSelector::handle_removing_window(TimePoint now, const Window& window, Candidate& subject) {
  // The threshold is below that of an addition, so that a router is not added and removed in turn.
  const double max_loss = std::sqrt(get_min_gain(subject, *window.active_routers.front()));
  if (max_loss * window.goodput_pps < baseline_pps_ && ++window_count_ < kTrialWindowCount) return;
  if (window_count_ < kTrialWindowCount) {
    lower_trial_rate(now, subject);
  } else {
    routers_->prefer_candidate(subject);
    finish_trial(now, TrialResult::kUndone);
  }
}

void RouterSelector::lower_trial_rate(TimePoint now, Candidate& subject) {
  window_count_ = 0;
  const double rate_pps = subject.trial_rate_pps.value_or(subject.goodput_pps);
  subject.trial_rate_pps =
      std::max(rate_pps - std::max(kRemovalStep * baseline_pps_, kMinTrialRatePps), kMinTrialRatePps);
  if (rate_pps > kMinTrialRatePps) return;
  close_router(now, subject);
  finish_trial(now, TrialResult::kKept);
}

Candidate* RouterSelector::select_addition(TimePoint now, const Window& window) {
  if (window.active_routers.size() >= kMaxActiveRouters) return nullptr;
  const auto active_tier = window.active_routers.back()->get_tier();
  const bool allows_fallback =
      now >= fallback_trial_time_ || window.goodput_pps < kStarvedFraction * peak_pps_;
  std::vector<Candidate*> candidates = list_candidates([&](const Candidate& candidate) {
    return !candidate.is_open() && now >= candidate.trial_time && may_open_face(now, candidate) &&
           tcp_fallback_.allows_trial(now, candidate) &&
           (allows_fallback || candidate.get_tier() <= active_tier);
  });
  if (candidates.empty()) return nullptr;
  if (is_link_full() && candidates.front() == &routers_->get_candidates().front()) return candidates.front();

  // A random choice keeps the clients of one router from all moving to the same other one.
  std::ranges::shuffle(candidates, random_);
  return std::ranges::min(candidates, {}, [&](const Candidate* candidate) {
    const bool is_due = now >= fallback_trial_time_ && candidate->get_tier() > active_tier &&
                        !(candidate->is_remote && is_link_full());
    return std::tuple(!is_due, candidate->get_tier(), candidate->load);
  });
}

Candidate* RouterSelector::select_removal(TimePoint now, const Window& window) const {
  if (window.active_routers.size() < 2) return nullptr;
  Candidate& subject = find_least_preferred(window, nullptr);
  double remaining_capacity_pps = 0;
  for (const Candidate* router : window.active_routers)
    remaining_capacity_pps += router == &subject ? 0 : routers_->get_capacity_pps(*router);
  const double min_gain = get_min_gain(subject, *window.active_routers.front());
  if (remaining_capacity_pps > 0 && remaining_capacity_pps < kSlowdownFraction * baseline_pps_)
    return nullptr;
  const bool is_due = min_gain > kMinGain || window.active_routers.size() >= kMaxActiveRouters ||
                      (is_link_full() && now >= consolidation_time_);
  return is_due ? &subject : nullptr;
}

/// Compares the tiers, then clearly different round trips, then the goodputs. `newcomer` has not shown its
/// goodput: it wins a tie only if it is the first in the order of preference.
Candidate& RouterSelector::find_least_preferred(const Window& window, const Candidate* newcomer) const {
  const auto get_rtt = [this](const Candidate* router) { return routers_->get_face(*router).min_rtt; };
  const Duration min_rtt = get_rtt(std::ranges::min(window.active_routers, {}, get_rtt));
  const double newcomer_pps = newcomer == &routers_->get_candidates().front() ? INFINITY : 0;
  return *std::ranges::max(window.active_routers, {}, [&](const Candidate* router) {
    return std::tuple(router->get_tier(), get_rtt(router) > (min_rtt * 3 / 2) + 10ms,
                      -(router == newcomer ? newcomer_pps : router->goodput_pps));
  });
}

void RouterSelector::set_phase(Phase phase) {
  phase_ = phase;
  window_count_ = 0;
  for (Candidate& candidate : routers_->get_candidates()) candidate.trial_rate_pps.reset();
}

void RouterSelector::start_trial(TimePoint now, Phase phase, Candidate& subject) {
  set_phase(phase);
  subject_path_ = subject.network_path;
  consolidation_time_ = now + kConsolidationDelay;
  if (phase != Phase::kRemoving) {
    routers_->set_usage(now, subject, RouterUsage::kActive);
  } else {
    lower_trial_rate(now, subject);
  }
}

void RouterSelector::close_router(TimePoint now, Candidate& candidate) {
  if (!is_link_full() || candidate.window_slice_count == 0) candidate.trial_time = now + kRetrialDelay;
  if (candidate.status.is_quarantined || candidate.is_draining())
    candidate.trial_time = now + kFallbackTrialInterval;
  routers_->set_usage(now, candidate, RouterUsage::kClosed);
}

void RouterSelector::finish_trial(TimePoint now, TrialResult result) {
  set_phase(Phase::kSteady);
  schedule_.finish_trial(now, result, random_);
  const auto is_draining = [](const Candidate& router) { return router.is_active() && router.is_draining(); };
  if (std::ranges::any_of(routers_->get_candidates(), is_draining)) schedule_.restart_schedule(now, random_);
}

}  // namespace rankcast
