#include "wire/probe_schedule.hpp"

namespace rankcast {
namespace {

/// A time during which the rate is constant.
struct Segment {
  double rate_factor = 0;
  Duration remaining_time{};
};

Segment find_segment(const ProbePlan& plan, Duration time) {
  using enum ProbePhase;
  const Duration offset = get_probe_offset(time);
  const auto make_segment = [offset](double rate_factor, ProbePhase last_phase) {
    return Segment{rate_factor, get_phase_end(last_phase) - offset};
  };
  if (offset < plan.pause) return {0, plan.pause - offset};
  if (offset < get_phase_end(kBaseline)) return make_segment(1 - plan.depth, kBaseline);
  if (offset < get_phase_end(kPulse))
    return make_segment(1 + (to_seconds(plan.pulse) / to_seconds(get_phase_duration(kPulse))), kPulse);
  if (offset < get_phase_end(kPlateau)) return make_segment(1, kPlateau);
  const Duration return_end = get_phase_end(kPlateau) + (plan.has_return_pause ? plan.pulse / 2 : 0ns);
  return offset < return_end ? Segment{0, return_end - offset} : make_segment(1, kNormal);
}

}  // namespace

double ProbePlan::compute_sending_time_s(Duration start_time, Duration end_time) const {
  // A face that was idle for long must not iterate over all periods since.
  const int64_t period_count = std::max<int64_t>(0, ((end_time - start_time) / kProbePeriod) - 1);
  double sending_time_s = static_cast<double>(period_count) * to_seconds(kProbePeriod);
  for (Duration time = start_time + (period_count * kProbePeriod); time < end_time;) {
    const Segment segment = find_segment(*this, time);
    const Duration step = std::min(segment.remaining_time, end_time - time);
    sending_time_s += segment.rate_factor * to_seconds(step);
    time += step;
  }
  return sending_time_s;
}

Duration ProbePlan::compute_elapsed_time(Duration start_time, double sending_time_s) const {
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
