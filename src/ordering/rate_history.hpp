// The recent samples of one rate of a port, and its peak.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <span>

#include "wire/probe_schedule.hpp"

namespace rankcast {

/// The probes modulate the send rate, so its mean must cover whole probe periods.
inline constexpr size_t kSamplesPerPeriod = 8;
inline constexpr Duration kPortSampleInterval = kProbePeriod / kSamplesPerPeriod;

/// All workers take their samples at the start of the same rounds. Otherwise the sum of their rates would
/// jump whenever the port's rate moves from one worker to another.
constexpr int64_t get_sample_round(TimePoint now) { return now.time_since_epoch() / kPortSampleInterval; }

class RateHistory {
 public:
  /// The peak also moves towards the mean by the fraction `decay`.
  void add_sample(double rate, double decay) {
    std::shift_right(rates_.begin(), rates_.end(), 1);
    rates_.front() = rate;
    // Delayed reports raise the mean of one period, and not that of two.
    peak_ = std::max(std::min(get_mean(), get_mean(kSamplesPerPeriod, kSamplesPerPeriod)),
                     std::lerp(peak_, get_mean(), decay));
  }

  /// Forgets the peak and all samples but the latest `count`.
  void discard_samples(size_t count) {
    peak_ = get_mean(count);
    rates_.fill(peak_);
  }

  /// Returns the mean of `count` samples, without the latest `skipped_count`.
  [[nodiscard]] double get_mean(size_t count = kSamplesPerPeriod, size_t skipped_count = 0) const {
    const auto rates = std::span(rates_).subspan(skipped_count, count);
    return std::accumulate(rates.begin(), rates.end(), 0.0) / static_cast<double>(count);
  }

  /// Returns the median of the last period, which a short dip does not lower.
  [[nodiscard]] double get_median() const {
    auto rates = rates_;
    const auto period = std::span(rates).first(kSamplesPerPeriod);
    std::ranges::sort(period);
    return std::midpoint(period[(kSamplesPerPeriod / 2) - 1], period[kSamplesPerPeriod / 2]);
  }

  /// Returns the highest mean that has lasted for two periods.
  [[nodiscard]] double get_peak() const { return peak_; }

  /// Returns the latest sample over the peak.
  [[nodiscard]] double get_utilization() const { return rates_.front() / peak_; }

 private:
  std::array<double, 2 * kSamplesPerPeriod> rates_{};  // The latest is first.
  double peak_ = 0;
};

}  // namespace rankcast
