#include "client/trial_planner.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxActiveRouters = 4;

/// Between trials of higher tiers, except for kCollapseDuration after a collapse.
constexpr Duration kFallbackTrialInterval = 30s;
constexpr Duration kCollapseDuration = 5s;

/// Below this fraction of the capacity, a trial does not wait for a rising goodput to settle,
/// except in the first window.
constexpr double kUrgentUtilization = 0.7;

/// After this time without a trial, a path on a full link tries to do with fewer routers.
constexpr Duration kConsolidationDelay = 20s;

/// No router is removed unless the links of the others can carry this fraction of the goodput.
constexpr double kMinRemainingCapacity = 0.75;

}  // namespace

void TrialPlanner::handle_failover_end(TimePoint now) {
  fallback_trial_time_ = std::min(fallback_trial_time_, now + kFallbackTrialInterval);
  finish_trial(now, context_.meter->get_peak_pps() == 0 ? TrialResult::kRaisedCapacity : TrialResult::kKept);
}

void TrialPlanner::add_window(TimePoint now, const GoodputWindow& window, GoodputTrend trend) {
  if (trend == GoodputTrend::kCollapsed) collapse_end_time_ = now + kCollapseDuration;
  if (trend >= GoodputTrend::kFalling) schedule_.restart_schedule(now, *random_);
  schedule_.add_window(window.duration,
                       window.goodput_pps / std::max(context_.meter->get_capacity_pps(), 1.0));
}

std::unique_ptr<RouterTrial> TrialPlanner::start_trial(TimePoint now, const GoodputWindow& window,
                                                       GoodputTrend trend) {
  const GoodputMeter& meter = *context_.meter;
  if (trend != GoodputTrend::kRising) {
    if (Candidate* endpoint = context_.tcp_fallback->select_probe(window.duration, meter.get_peak_pps()))
      return start_transport_probe(now, context_, *endpoint);
  }
  if (!is_trial_due(now, window, trend)) return nullptr;

  Candidate* removal = select_removal(now, window);
  Candidate* addition = select_addition(now, window);
  if (removal == nullptr && addition == nullptr) return nullptr;
  consolidation_time_ = now + kConsolidationDelay;
  if (removal != nullptr && (addition == nullptr || meter.is_link_full() || removal->is_draining()))
    return start_removal(context_, window, *removal);
  if (addition->get_tier() > window.active_routers.back()->get_tier())
    fallback_trial_time_ = now + kFallbackTrialInterval;
  return start_addition(now, context_, window, *addition);
}

bool TrialPlanner::is_trial_due(TimePoint now, const GoodputWindow& window, GoodputTrend trend) const {
  if (trend >= GoodputTrend::kFalling || window.active_routers.back()->is_draining()) return true;
  // A rise would count as the gain of the trial, and may make it unnecessary.
  if (trend == GoodputTrend::kRising &&
      (context_.meter->get_peak_pps() == 0 ||
       window.goodput_pps > kUrgentUtilization * context_.meter->get_capacity_pps()))
    return false;
  const Candidate& preferred =
      *std::ranges::min_element(context_.routers->get_candidates(), {}, &Candidate::get_tier);
  return schedule_.is_trial_due(now,
                                preferred.is_active() && !has_inferior_router(*context_.routers, window));
}

Candidate* TrialPlanner::select_addition(TimePoint now, const GoodputWindow& window) {
  if (window.active_routers.size() >= kMaxActiveRouters) return nullptr;
  const bool is_link_full = context_.meter->is_link_full();
  const auto active_tier = window.active_routers.back()->get_tier();
  const bool allows_fallback =
      now >= fallback_trial_time_ || (now < collapse_end_time_ && context_.meter->is_starved(window));
  std::vector<Candidate*> candidates = context_.routers->list_candidates([&](const Candidate& candidate) {
    return candidate.may_open_face(now) && now >= candidate.trial_time &&
           context_.tcp_fallback->allows_trial(now, candidate) &&
           (allows_fallback || candidate.get_tier() <= active_tier);
  });
  if (candidates.empty()) return nullptr;
  if (is_link_full && candidates.front() == &context_.routers->get_candidates().front())
    return candidates.front();

  // A random choice keeps the clients of one router from all moving to the same other one.
  std::ranges::shuffle(candidates, *random_);
  return std::ranges::min(candidates, {}, [&](const Candidate* candidate) {
    const bool is_due = now >= fallback_trial_time_ && candidate->get_tier() > active_tier &&
                        !(candidate->is_remote && is_link_full);
    return std::tuple(!is_due, candidate->get_tier(), candidate->load);
  });
}

Candidate* TrialPlanner::select_removal(TimePoint now, const GoodputWindow& window) const {
  if (window.active_routers.size() < 2) return nullptr;
  Candidate& subject = find_least_preferred(*context_.routers, window);
  if (subject.is_draining()) return window.active_routers.front()->is_draining() ? nullptr : &subject;
  double remaining_capacity_pps = 0;
  for (const Candidate* router : window.active_routers)
    remaining_capacity_pps += router == &subject ? 0 : context_.routers->get_capacity_pps(*router);
  if (remaining_capacity_pps > 0 &&
      remaining_capacity_pps < kMinRemainingCapacity * context_.meter->get_baseline_pps())
    return nullptr;
  const bool is_due = has_inferior_router(*context_.routers, window) ||
                      window.active_routers.size() >= kMaxActiveRouters ||
                      (context_.meter->is_link_full() && now >= consolidation_time_);
  return is_due ? &subject : nullptr;
}

}  // namespace rankcast
