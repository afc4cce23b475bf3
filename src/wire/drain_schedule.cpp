#include "wire/drain_schedule.hpp"

namespace rankcast {
namespace {

/// A time during which the rate is constant.
struct Segment {
  double rate_factor = 0;
  Duration remaining_time{};
};

Segment find_segment(const DrainPlan& plan, Duration time) {
  const Duration offset = get_drain_offset(time);
  if (offset >= kDrainRefillEnd) return {1, kDrainPeriod - offset};
  if (offset < plan.pause) return {0, plan.pause - offset};
  if (offset < kDrainMeasureEnd) return {1 - plan.depth, kDrainMeasureEnd - offset};
  return {1 + (to_seconds(plan.refill) / to_seconds(kDrainRefillEnd - kDrainMeasureEnd)),
          kDrainRefillEnd - offset};
}

}  // namespace

double DrainPlan::compute_sending_time_s(Duration start_time, Duration end_time) const {
  const int64_t period_count = (end_time - start_time) / kDrainPeriod;
  double sending_time_s =
      static_cast<double>(period_count) *
      (to_seconds(kDrainPeriod - pause + refill) - (depth * to_seconds(kDrainMeasureEnd - pause)));
  for (Duration time = start_time + (period_count * kDrainPeriod); time < end_time;) {
    const Segment segment = find_segment(*this, time);
    const Duration step = std::min(segment.remaining_time, end_time - time);
    sending_time_s += segment.rate_factor * to_seconds(step);
    time += step;
  }
  return sending_time_s;
}

Duration DrainPlan::compute_elapsed_time(Duration start_time, double sending_time_s) const {
  for (Duration elapsed_time{};;) {
    const Segment segment = find_segment(*this, start_time + elapsed_time);
    const double available_time_s = segment.rate_factor * to_seconds(segment.remaining_time);
    if (sending_time_s < available_time_s)
      return elapsed_time + from_seconds(sending_time_s / segment.rate_factor);
    sending_time_s -= available_time_s;
    elapsed_time += segment.remaining_time;
  }
}

}  // namespace rankcast
