#include "face/probe_limiter.hpp"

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

}  // namespace

void ProbeLimiter::count_feedback(TimePoint now, uint64_t packet_count) {
  sample_duration_ += std::min(now - std::exchange(feedback_time_, now), kMaxFeedbackGap);
  sample_packet_count_ += static_cast<int64_t>(packet_count);
  if (sample_duration_ >= kFeedbackSampleDuration)
    packet_interval_ = std::exchange(sample_duration_, {}) / std::exchange(sample_packet_count_, 0);
}

void ProbeLimiter::count_probes(TimePoint now, uint64_t packet_count) {
  send_time_ = std::max(send_time_, now - kProbeBurstDuration) +
               (static_cast<int64_t>(packet_count) * packet_interval_);
}

}  // namespace rankcast
