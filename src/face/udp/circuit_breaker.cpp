#include "face/udp/circuit_breaker.hpp"

#include <algorithm>

namespace rankcast {
namespace {

constexpr Duration kBreakerPeriod = 1s;
constexpr int kTripPeriodCount = 5;

// Below the 50% at which DeliveryLimiter holds a receiver that ignores loss.
constexpr double kTripLossRatio = 0.4;
constexpr double kTrippedRateFraction = 0.1;

// The duration doubles each time that the congestion returns with the first period after a reset.
constexpr Duration kFirstTripDuration = 2s;
constexpr int kMaxTripDoublingCount = 4;

}  // namespace

bool CircuitBreaker::handle_report(TimePoint now, const DeliverySample& report) {
  const auto sample = sampler_.add_report(now, report, kBreakerPeriod);
  if (!sample) return false;
  congested_period_count_ = sample->get_loss_ratio() > kTripLossRatio ? congested_period_count_ + 1 : 0;
  if (congested_period_count_ < kTripPeriodCount) return false;

  const int doubling_count = std::min(congested_period_count_ - kTripPeriodCount, kMaxTripDoublingCount);
  reset_time_ = now + (kFirstTripDuration * (1 << doubling_count));
  tripped_rate_pps_ = kTrippedRateFraction * sample->get_delivery_rate_pps();
  sampler_ = {};
  return true;
}

}  // namespace rankcast
