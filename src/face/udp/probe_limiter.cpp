#include "face/udp/probe_limiter.hpp"

#include <algorithm>
#include <utility>

namespace rankcast {
namespace {

// Longer than a small fetch, which has no time to wait for the limit.
constexpr Duration kFeedbackSampleDuration = 2s;

// The longest interval between two feedback packets while Data flows. The rest of a gap is idle time.
constexpr Duration kMaxFeedbackGap = 250ms;

// The packets of this time may be sent at once, so one second has at most 1.2 times the steady number.
constexpr Duration kProbeBurstDuration = 200ms;

// The start-up of a session sends denser feedback. After an outage, all consoles start up at once, so only
// the steady share of that feedback is exempt from the limit.
constexpr Duration kRestartDuration = 2s;
constexpr uint64_t kRestartDataPacketsPerFeedback = 24;

bool is_feedback(TimePoint now, const FaceInput& input) {
  return input.data_packet_count >= (now < input.restart_end_time ? kRestartDataPacketsPerFeedback : 1);
}

}  // namespace

FaceInput ProbeLimiter::make_initial_input(TimePoint now) const {
  return {.has_challenge = true, .restart_end_time = has_steady_rate() ? now + kRestartDuration : now};
}

TimePoint ProbeLimiter::get_send_time(TimePoint now, const FaceInput& input) const {
  return input.has_challenge || is_feedback(now, input) ? now : send_time_;
}

void ProbeLimiter::count_packets(TimePoint now, FaceInput& input, int64_t packet_count) {
  const bool is_exempt = is_feedback(now, input);
  const bool is_repeat = std::exchange(is_repeat_, false);
  if (is_exempt && !is_repeat) sample_feedback(now, packet_count);
  // During a restart, exempt packets use the budget too, but leave no debt.
  if (!is_exempt || (now < input.restart_end_time && send_time_ <= now))
    send_time_ = std::max(send_time_, now - kProbeBurstDuration) + (packet_count * packet_interval_);
  input = {.restart_end_time = input.restart_end_time};
}

void ProbeLimiter::sample_feedback(TimePoint now, int64_t packet_count) {
  sample_duration_ += std::min(now - std::exchange(feedback_time_, now), kMaxFeedbackGap);
  sample_packet_count_ += packet_count;
  if (sample_duration_ < kFeedbackSampleDuration) return;
  const Duration interval = std::exchange(sample_duration_, {}) / std::exchange(sample_packet_count_, 0);
  // The rate falls slowly, so that one fault does not delay the recovery from the next.
  packet_interval_ = has_steady_rate() ? std::min(interval, packet_interval_ * 9 / 8) : interval;
}

}  // namespace rankcast
