#include "client/goodput_meter.hpp"

#include <cmath>
#include <numeric>
#include <utility>

namespace rankcast {
namespace {

// A window lasts for this many slices at the peak goodput, within the limits, and for a few round trips.
constexpr double kWindowSlices = 200;
constexpr Duration kMinWindowDuration = 200ms;
constexpr Duration kMaxWindowDuration = 1s;
constexpr int kWindowRoundTrips = 3;

constexpr double kPeakDecaySeconds = 30;

// Of the capacity.
constexpr double kNearCapacityFraction = 0.8;
constexpr double kFullLinkFraction = 0.97;

/// Of the peak.
constexpr double kStarvedFraction = 0.25;

// Of the baseline.
constexpr double kCollapseFraction = 0.4;
constexpr double kSlowdownFraction = 0.75;
constexpr double kRiseFactor = 1.06;

/// A sample is too low while the packets of several faces interleave, or the loss estimate is high. The
/// result therefore follows the upper samples, unless a sample differs by more than such errors.
double smooth_capacity(double capacity_pps, double sample_pps, Duration interval) {
  constexpr double kRiseWeight = 0.3;
  constexpr double kDecaySeconds = 300;
  constexpr double kMinSampleRatio = 0.97;
  constexpr double kMaxSampleRatio = 1.15;
  const double smoothed_pps = sample_pps > capacity_pps
                                  ? std::lerp(capacity_pps, sample_pps, kRiseWeight)
                                  : capacity_pps * std::exp(-to_seconds(interval) / kDecaySeconds);
  return std::clamp(smoothed_pps, kMinSampleRatio * sample_pps, kMaxSampleRatio * sample_pps);
}

}  // namespace

void GoodputMeter::restart_window(TimePoint now) {
  window_start_time_ = now;
  for (Candidate& candidate : routers_->get_candidates()) candidate.window_slice_count = 0;
}

Duration GoodputMeter::get_window_duration() const {
  // The queue of a slow router must not delay the decision to leave it.
  Duration rtt{};
  for (const Candidate& candidate : routers_->get_candidates()) {
    const Duration face_rtt = candidate.is_active() ? routers_->get_face(candidate).min_rtt : 0s;
    if (face_rtt > 0s && (rtt == 0s || face_rtt < rtt)) rtt = face_rtt;
  }
  const Duration duration = peak_pps_ > 0 ? from_seconds(kWindowSlices / std::max(peak_pps_, 1.0)) : 0s;
  return std::max(std::clamp(duration, kMinWindowDuration, kMaxWindowDuration), kWindowRoundTrips * rtt);
}

std::optional<GoodputWindow> GoodputMeter::finish_window(TimePoint now, double limit_pps) {
  if (now < window_start_time_ + get_window_duration()) return std::nullopt;
  GoodputWindow window{routers_->list_candidates(&Candidate::is_active), now - window_start_time_};
  peak_pps_ = std::max(baseline_pps_, peak_pps_ * std::exp(-to_seconds(window.duration) / kPeakDecaySeconds));
  double capacity_pps = peak_pps_;
  for (const Candidate* router : window.active_routers) {
    window.goodput_pps += window.get_router_pps(*router);
    capacity_pps = std::max(capacity_pps, routers_->get_capacity_pps(*router));
  }
  capacity_pps_ = std::min(smooth_capacity(capacity_pps_, capacity_pps, window.duration), limit_pps);
  return window;
}

GoodputTrend GoodputMeter::update_baseline(const GoodputWindow& window) {
  const bool is_expired = std::exchange(is_baseline_expired_, false);
  GoodputTrend trend = GoodputTrend::kStable;
  if (is_expired || window.goodput_pps > kRiseFactor * baseline_pps_) trend = GoodputTrend::kRising;
  // The share of a contended link varies that much by itself.
  if (has_slowed(window) && is_near_capacity(baseline_pps_)) trend = GoodputTrend::kFalling;
  if (window.goodput_pps < kCollapseFraction * baseline_pps_) trend = GoodputTrend::kCollapsed;
  baseline_pps_ =
      trend == GoodputTrend::kStable ? std::midpoint(baseline_pps_, window.goodput_pps) : window.goodput_pps;
  return trend;
}

bool GoodputMeter::is_link_full() const { return baseline_pps_ >= kFullLinkFraction * capacity_pps_; }

bool GoodputMeter::is_near_capacity(double goodput_pps) const {
  return goodput_pps >= kNearCapacityFraction * capacity_pps_;
}

bool GoodputMeter::is_starved(const GoodputWindow& window) const {
  return window.goodput_pps < kStarvedFraction * peak_pps_;
}

bool GoodputMeter::has_slowed(const GoodputWindow& window) const {
  return window.goodput_pps < kSlowdownFraction * baseline_pps_;
}

}  // namespace rankcast
