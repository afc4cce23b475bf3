#include "client/router_trial.hpp"

#include <cmath>
#include <utility>

namespace rankcast {
namespace {

/// An addition ends if none of this many windows supports it.
constexpr int kTrialWindowCount = 2;

// How long an added router may take to deliver and, while the link is not full, to respond.
constexpr int kMaxStartupWindowCount = 6;
constexpr Duration kHandshakeTimeout = 400ms;

// The goodput with a router, divided by the goodput without it, from which the router is used. Opening any
// face can raise the share of a contended link by half for some seconds.
constexpr double kMinGain = 1.06;
constexpr double kMinFallbackGain = 2;

/// An added router may raise the goodput by this fraction more than it must.
constexpr double kTrialRateMargin = 0.09;
constexpr double kMinTrialRatePps = 20;

/// The fraction of the goodput that a removal leaves unused, so that the other routers' rates rise. It
/// doubles if they do not.
constexpr double kInitialHeadroom = 0.08;
constexpr double kRemovalSmoothing = 0.5;

// A removal is undone after this many windows in which the other routers gain less than this fraction.
constexpr int kMaxStalledWindowCount = 3;
constexpr double kMinRemovalProgress = 0.02;

double get_min_gain(const Candidate& subject, const GoodputWindow& window) {
  if (subject.get_tier() <= window.active_routers.front()->get_tier()) return kMinGain;
  return subject.is_draining() ? INFINITY : kMinFallbackGain;
}

/// Compares the tiers, then clearly different round trips. Lower is better.
auto get_preference_class(const RouterSet& routers, const GoodputWindow& window, const Candidate& router) {
  const auto get_rtt = [&](const Candidate* candidate) { return routers.get_face(*candidate).min_rtt; };
  const Duration min_rtt = get_rtt(std::ranges::min(window.active_routers, {}, get_rtt));
  return std::pair(router.get_tier(), get_rtt(&router) > (min_rtt * 3 / 2) + 10ms);
}

class RemovalTrial final : public RouterTrial {
 public:
  RemovalTrial(const TrialContext& context, const GoodputWindow& window, Candidate& subject)
      : RouterTrial(context, subject),
        initial_pps_(window.goodput_pps),
        other_pps_(window.goodput_pps - window.get_router_pps(subject)),
        previous_other_pps_(other_pps_) {}

  void update_rate(Candidate& subject) override {
    other_pps_ = std::lerp(other_pps_, get_context().routers->get_goodput_pps() - subject.goodput_pps,
                           kRemovalSmoothing);
    const double missing_pps = ((1 - headroom_) * initial_pps_) - other_pps_;
    subject.trial_rate_pps = std::max(missing_pps * (1 + subject.loss_rate), kMinTrialRatePps);
  }

  Outcome handle_window(TimePoint now, const GoodputWindow& window, Candidate& subject) override {
    RouterSet& routers = *get_context().routers;
    // The threshold is below that of an addition, so that a router is not added and removed in turn.
    const double max_loss = 1 - (1 / std::sqrt(get_min_gain(subject, window)));
    const double other_pps = window.goodput_pps - window.get_router_pps(subject);
    if (other_pps == 0) return {TrialResult::kUndone};
    if (other_pps + kMinTrialRatePps > (1 - std::min(max_loss, headroom_)) * initial_pps_) {
      routers.set_usage(now, subject, RouterUsage::kClosed);
      if (&subject == &routers.get_candidates().front())
        routers.prefer_candidate(*routers.find_main_candidate());
      return {TrialResult::kUndone};
    }
    if (other_pps > std::exchange(previous_other_pps_, other_pps) + (kMinRemovalProgress * initial_pps_))
      return {};
    if (headroom_ <= std::max(max_loss, kInitialHeadroom)) {
      headroom_ *= 2;
    } else if (++stalled_window_count_ == kMaxStalledWindowCount) {
      routers.prefer_candidate(subject);
      return {TrialResult::kUndone};
    }
    return {};
  }

 private:
  double initial_pps_;
  double other_pps_;           ///< The smoothed goodput of the other routers.
  double previous_other_pps_;  ///< Their goodput in the previous window.
  double headroom_ = kInitialHeadroom;
  int stalled_window_count_ = 0;
};

class AdditionTrial final : public RouterTrial {
 public:
  AdditionTrial(const TrialContext& context, const Candidate& subject)
      : RouterTrial(context, subject), baseline_pps_(context.meter->get_baseline_pps()) {}

  /// A higher rate would only take more from the other routers if the link is full.
  void limit_rate(const GoodputWindow& window, Candidate& subject) const {
    // A router that was draining may have been restarted since.
    const double min_gain = subject.is_draining() ? kMinGain : get_min_gain(subject, window);
    subject.trial_rate_pps =
        std::max({get_context().meter->get_capacity_pps() - baseline_pps_,
                  (((1 + kTrialRateMargin) * min_gain) - 1) * baseline_pps_, kMinTrialRatePps});
  }

  Outcome handle_window(TimePoint now, const GoodputWindow& window, Candidate& subject) override {
    RouterSet& routers = *get_context().routers;
    const GoodputMeter& meter = *get_context().meter;
    if (get_context().tcp_fallback->return_to_udp(now)) return {TrialResult::kKept};
    const double min_gain = get_min_gain(subject, window);
    const bool is_silent = !subject.network_path.is_tcp() && !routers.get_face(subject).has_had_session();
    if (std::isinf(min_gain) ||
        (is_silent && now >= subject.usage_time + kHandshakeTimeout && !meter.is_link_full())) {
      routers.reject_router(now, subject);
      return {meter.is_link_full() ? TrialResult::kUndone : TrialResult::kInconclusive};
    }
    // The others' own change is no merit of the subject, and their slowdown is not its fault.
    const double other_pps = window.goodput_pps - window.get_router_pps(subject);
    if (meter.has_slowed(window)) baseline_pps_ = other_pps;
    if (window.goodput_pps > min_gain * std::max(baseline_pps_, other_pps)) {
      if (window.goodput_pps > min_gain * meter.get_capacity_pps()) return {TrialResult::kRaisedCapacity};
      return {meter.is_near_capacity(window.goodput_pps) ? TrialResult::kKept : TrialResult::kUndone};
    }
    const bool is_usable = subject.has_delivered() && !subject.status.is_quarantined;
    const bool has_better_tier = subject.get_tier() < window.active_routers.back()->get_tier();
    if (++window_count_ < (is_usable ? kTrialWindowCount : kMaxStartupWindowCount) &&
        !(is_usable && has_better_tier))
      return {};
    if (is_usable) return conclude_without_gain(window, subject);
    routers.reject_router(now, subject);
    return {TrialResult::kUndone};
  }

 private:
  Outcome conclude_without_gain(const GoodputWindow& window, Candidate& subject) const {
    const TrialContext& context = get_context();
    // A small gain is within the noise, so the coupled congestion controllers divide the demand instead.
    if (context.meter->is_near_capacity(baseline_pps_) && !context.meter->is_link_full() &&
        !has_inferior_router(*context.routers, window))
      return {TrialResult::kUndone};
    return {.next_trial =
                start_removal(context, window, find_least_preferred(*context.routers, window, &subject))};
  }

  double baseline_pps_;
  int window_count_ = 0;
};

class TransportProbeTrial final : public RouterTrial {
 public:
  using RouterTrial::RouterTrial;

  Outcome handle_window(TimePoint now, const GoodputWindow& window, Candidate& subject) override {
    const std::optional<TrialResult> result =
        get_context().tcp_fallback->update_probe(now, subject, window.duration, window.goodput_pps);
    return {result == TrialResult::kUndone ? TrialResult::kInconclusive : result};
  }
};

}  // namespace

Candidate* RouterTrial::find_subject() const {
  Candidate* subject = context_.routers->find_candidate(subject_path_);
  return subject != nullptr && subject->is_open() ? subject : nullptr;
}

std::unique_ptr<RouterTrial> start_addition(TimePoint now, const TrialContext& context,
                                            const GoodputWindow& window, Candidate& subject) {
  context.routers->set_usage(now, subject, RouterUsage::kActive);
  auto trial = std::make_unique<AdditionTrial>(context, subject);
  trial->limit_rate(window, subject);
  return trial;
}

std::unique_ptr<RouterTrial> start_removal(const TrialContext& context, const GoodputWindow& window,
                                           Candidate& subject) {
  context.routers->clear_trial_rates();
  auto trial = std::make_unique<RemovalTrial>(context, window, subject);
  trial->update_rate(subject);
  return trial;
}

std::unique_ptr<RouterTrial> start_transport_probe(TimePoint now, const TrialContext& context,
                                                   Candidate& subject) {
  context.routers->set_usage(now, subject, RouterUsage::kActive);
  context.tcp_fallback->start_probe(subject, context.meter->get_baseline_pps());
  return std::make_unique<TransportProbeTrial>(context, subject);
}

bool has_inferior_router(const RouterSet& routers, const GoodputWindow& window) {
  return std::ranges::any_of(window.active_routers, [&](const Candidate* router) {
    return get_preference_class(routers, window, *router) !=
           get_preference_class(routers, window, *window.active_routers.front());
  });
}

Candidate& find_least_preferred(const RouterSet& routers, const GoodputWindow& window,
                                const Candidate* newcomer) {
  const double newcomer_pps = newcomer == &routers.get_candidates().front() ? INFINITY : 0;
  return *std::ranges::max(window.active_routers, {}, [&](const Candidate* router) {
    return std::pair(get_preference_class(routers, window, *router),
                     -(router == newcomer ? newcomer_pps : router->goodput_pps));
  });
}

}  // namespace rankcast
