#include "ordering/stall_filter.hpp"

#include <algorithm>
#include <functional>
#include <utility>

namespace rankcast {
namespace {

/// A shorter stall costs a sample less than a tenth of its goodput.
constexpr Duration kMinStallDuration = 10ms;

/// The filter runs while two stalls have occurred within this time. A worker sees only those that cover the
/// start of a round.
constexpr Duration kStallMemory = 30s;

constexpr double kAvailabilityMemorySeconds = 8;
constexpr double kMinAvailability = 0.1;

}  // namespace

void StallFilter::record_report_time(TimePoint now) {
  // One stall delays all workers.
  if (now.time_since_epoch() % kPortSampleInterval < kMinStallDuration ||
      now < stall_time_ + kPortSampleInterval)
    return;
  filter_end_time_ = std::exchange(stall_time_, now) + kStallMemory;
}

// The upper quartile ignores both the stalls and the delayed reports that follow them. It is late after a
// rise, so a rate that has lasted for two samples counts at once.
StallFilter::Rates StallFilter::estimate_running_rates() const {
  auto rates = rates_;
  const size_t quartile_index = rates.size() / 4;
  std::ranges::sort(rates, std::greater(), &Rates::goodput);
  return std::ranges::max(rates[quartile_index], std::ranges::min(rates_[0], rates_[1], {}, &Rates::goodput),
                          {}, &Rates::goodput);
}

PortSample StallFilter::filter_sample(TimePoint now, PortSample sample) {
  const double interval_s = to_seconds(now - std::exchange(sample_time_, now));
  std::shift_right(rates_.begin(), rates_.end(), 1);
  rates_.front() = {sample.goodput, sample.loss_rate};
  const Rates rates = estimate_running_rates();
  if (now >= filter_end_time_ || rates.goodput <= 0) {
    availability_ = 1;
    return sample;
  }
  const double weight = -std::expm1(-interval_s / kAvailabilityMemorySeconds);
  availability_ =
      std::clamp(std::lerp(availability_, sample.goodput / rates.goodput, weight), kMinAvailability, 1.0);
  sample.goodput = rates.goodput;
  sample.loss_rate = rates.loss_rate;
  return sample;
}

}  // namespace rankcast
