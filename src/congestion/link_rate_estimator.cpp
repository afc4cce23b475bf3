#include "congestion/link_rate_estimator.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rankcast {
namespace {

constexpr double kLinkRateHistorySeconds = 0.15;
constexpr double kMinHistoryPairs = 3;

constexpr double kMeanHistorySeconds = 2;
constexpr double kMinMeanPairs = 200;

/// The mean error of an arrival time. A single error is up to ten times as large.
constexpr double kArrivalTimeErrorSeconds = 0.000011;

}  // namespace

void LinkRateEstimator::add_pair(double spacing_s) {
  const double change_s = std::abs(spacing_s - std::exchange(previous_spacing_s_, spacing_s));
  if (sums_.pair_count > 0) {
    const double excess_change_s = std::max(0.0, change_s - (10 * kArrivalTimeErrorSeconds));
    sums_.spacing_change_s += excess_change_s;
    // Packets that arrive together show jitter or a coarse clock, where equal spacings occur by chance.
    const bool is_irregular = excess_change_s > (spacing_s - kArrivalTimeErrorSeconds) / 8;
    irregular_fraction_ = std::lerp(irregular_fraction_, is_irregular ? 1.0 : 0.0, 0.05);

    // Two equal spacings that differ from the mean show that the rate has changed, unless they are chance.
    const double mean_spacing_s = sums_.spacing_s / sums_.pair_count;
    const double deviation_s = std::abs(spacing_s - mean_spacing_s) - (4 * kArrivalTimeErrorSeconds);
    if (irregular_fraction_ < 0.2 && change_s + kArrivalTimeErrorSeconds < spacing_s / 8 &&
        deviation_s > mean_spacing_s / 4)
      sums_ = {.burst_count = 1, .pair_count = 1, .spacing_s = spacing_s};
  }
  ++sums_.pair_count;
  sums_.spacing_s += spacing_s;
  ++recent_pair_count_;
  recent_spacing_s_ += spacing_s;
}

void LinkRateEstimator::advance_time(double duration_s) {
  if (recent_pair_count_ > kMinMeanPairs) {
    const double decay = std::exp(-duration_s / kMeanHistorySeconds);
    recent_pair_count_ *= decay;
    recent_spacing_s_ *= decay;
  }
  if (sums_.pair_count <= kMinHistoryPairs) return;
  const double weight = std::max(0.5, 1 - (duration_s / kLinkRateHistorySeconds));
  sums_ = {weight * sums_.burst_count, weight * sums_.pair_count, weight * sums_.spacing_s,
           weight * sums_.spacing_change_s};
}

double LinkRateEstimator::get_rate_pps() const {
  if (sums_.pair_count == 0) return 0;
  return sums_.spacing_s > 0 ? sums_.pair_count / sums_.spacing_s : INFINITY;
}

double LinkRateEstimator::get_mean_rate_pps() const {
  return recent_spacing_s_ > 0 ? recent_pair_count_ / recent_spacing_s_ : INFINITY;
}

double LinkRateEstimator::get_max_rate_pps() const {
  const double min_spacing_s =
      sums_.spacing_s - (1.5 * sums_.spacing_change_s) - (kArrivalTimeErrorSeconds * sums_.burst_count);
  return sums_.pair_count >= 2 && min_spacing_s > 0 ? sums_.pair_count / min_spacing_s : INFINITY;
}

}  // namespace rankcast
