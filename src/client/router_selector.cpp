#include "client/router_selector.hpp"

namespace rankcast {
namespace {

/// A new session starts slowly, which says nothing about its router.
constexpr Duration kSessionStartupTime = 1s;

/// A working router delivers within this many windows of a failover.
constexpr int kResponseWindowCount = 3;

/// A router that delivers less than this fraction of the path's goodput is closed.
constexpr double kMinRouterShare = 0.02;

}  // namespace

void RouterSelector::fail_over(TimePoint now) {
  failover_.open_next_routers(now);
  if (failover_.is_running()) cancel_trial();
}

void RouterSelector::handle_referral(TimePoint now, Candidate& sender, const Referral& referral) {
  if (Candidate* target = routers_->add_referral(now, sender, referral)) {
    failover_.replace_router(now, sender, *target);
    cancel_trial();
  }
}

void RouterSelector::handle_session_loss(TimePoint now) {
  if (Candidate* subject = trial_ ? trial_->find_subject() : nullptr;
      subject != nullptr && !subject->has_delivered())
    routers_->set_usage(now, *subject, RouterUsage::kClosed);
  measurement_time_ = now + kSessionStartupTime;
  finish_trial(now, TrialResult::kUndone);
}

void RouterSelector::update_selection(TimePoint now, double limit_pps) {
  if (failover_.is_running()) {
    if (failover_.try_to_finish(now, kResponseWindowCount * meter_.get_window_duration()))
      planner_.handle_failover_end(now);
    restart_window(now);
    return;
  }
  if (trial_ && trial_->find_subject() == nullptr) finish_trial(now, TrialResult::kUndone);
  if (trial_) trial_->update_rate(*trial_->find_subject());
  if (now < measurement_time_) restart_window(now);
  if (const std::optional<GoodputWindow> window = meter_.finish_window(now, limit_pps)) {
    handle_window(now, *window);
    restart_window(now);
  }
}

void RouterSelector::handle_window(TimePoint now, const GoodputWindow& window) {
  if (trial_) {
    RouterTrial::Outcome outcome = trial_->handle_window(now, window, *trial_->find_subject());
    if (outcome.result) finish_trial(now, *outcome.result);
    if (outcome.next_trial) trial_ = std::move(outcome.next_trial);
  } else if (tcp_fallback_.return_to_udp(now)) {
    finish_trial(now, TrialResult::kKept);
  } else {
    const GoodputTrend trend = meter_.update_baseline(window);
    planner_.add_window(now, window, trend);
    if (!close_unproductive_router(now, window)) trial_ = planner_.start_trial(now, window, trend);
  }
}

bool RouterSelector::close_unproductive_router(TimePoint now, const GoodputWindow& window) {
  Candidate& router = *std::ranges::min(window.active_routers, {}, &Candidate::window_slice_count);
  if (window.get_router_pps(router) >= kMinRouterShare * window.goodput_pps) return false;
  routers_->reject_router(now, router);
  // A router that has failed stays preferred, so that its clients return to it. A slow one does not.
  if (router.window_slice_count > 0) routers_->prefer_candidate(*routers_->find_main_candidate());
  return true;
}

void RouterSelector::cancel_trial() {
  trial_.reset();
  routers_->clear_trial_rates();
  meter_.expire_baseline();
}

void RouterSelector::finish_trial(TimePoint now, TrialResult result) {
  cancel_trial();
  planner_.finish_trial(now, result);
}

}  // namespace rankcast
