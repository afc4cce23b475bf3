#include "congestion/sender_stall_meter.hpp"

namespace rankcast {
namespace {

/// Stalls may idle the link for this part of the time before they lengthen its queue.
constexpr double kToleratedIdleFraction = 0.04;

// The usual queue covers a shorter stall, and no permitted queue covers much of a longer one.
constexpr double kMinSenderStallSeconds = 0.005;
constexpr double kMaxSenderStallSeconds = 2 * kMaxReserveSeconds;

}  // namespace

void SenderStallMeter::add_sample(const PathSample& sample, const PathModel& model) {
  if (sample.includes_pause || sample.phase < ProbePhase::kReference) return;
  // A sender also seems late until it has received a higher rate.
  const bool is_rate_steady = !model.is_in_startup && !model.is_link_shared();
  const bool is_stall = is_rate_steady && sample.sender_stall_s > kMinSenderStallSeconds &&
                        sample.sender_stall_s < kMaxSenderStallSeconds;
  const double stall_s = is_stall ? sample.sender_stall_s : 0;
  const double decay = std::exp(-sample.duration_s / kMemorySeconds);
  duration_s_ = (decay * duration_s_) + sample.duration_s;
  stall_duration_s_ = (decay * stall_duration_s_) + stall_s;
  squared_stall_sum_ = (decay * squared_stall_sum_) + (stall_s * stall_s);
}

double SenderStallMeter::compute_reserve_delay_s(const PathModel& model) const {
  const double tolerated_s = kToleratedIdleFraction * std::max(duration_s_, to_seconds(kProbePeriod));
  // On a shared link, a longer queue would displace the faces of other senders.
  if (stall_duration_s_ <= tolerated_s || !model.has_private_link()) return 0;
  const double mean_stall_s = squared_stall_sum_ / stall_duration_s_;
  return std::min(kMaxReserveSeconds, mean_stall_s * (1 - (tolerated_s / stall_duration_s_)));
}

}  // namespace rankcast
