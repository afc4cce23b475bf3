#include "congestion/policer_classifier.hpp"

#include <utility>

namespace rankcast {
namespace {

/// Above what a policer's burst adds to one interval.
constexpr double kMaxPrivateVariation = 0.15;
constexpr int kMinPrivateIntervals = 3;

}  // namespace

void PolicerClassifier::add_sample(const PathSample& sample, const PathModel& model) {
  if (!model.is_loss_limited || model.coupled_goodput_pps > 0) {
    interval_s_ = interval_packet_count_ = 0;
    return;
  }
  interval_s_ += sample.duration_s;
  interval_packet_count_ += sample.counts.received;
  if (interval_s_ < to_seconds(kProbePeriod)) return;
  const double noise_pps = std::sqrt(interval_packet_count_) / interval_s_ / 2;
  const double rate_pps = std::exchange(interval_packet_count_, 0) / std::exchange(interval_s_, 0);
  // The first interval includes the reaction to the overshoot of start-up.
  if (interval_count_++ == 0) return;
  min_rate_pps_ = std::min(min_rate_pps_, rate_pps + noise_pps);
  max_rate_pps_ = std::max(max_rate_pps_, rate_pps - noise_pps);
}

bool PolicerClassifier::is_private() const {
  return interval_count_ >= kMinPrivateIntervals &&
         max_rate_pps_ <= (1 + kMaxPrivateVariation) * min_rate_pps_;
}

}  // namespace rankcast
