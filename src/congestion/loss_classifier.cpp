#include "congestion/loss_classifier.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rankcast {
namespace {

constexpr double kHistoryPackets = 5000;
constexpr double kMaxRandomLossRate = 0.5;
constexpr double kMaxDeviation = 1.6;

/// The loss rate counts as random when it survives this many consecutive reductions of the send rate.
constexpr int kMinIndependentLossCount = 2;
constexpr double kMinRateDecrease = 0.05;
constexpr double kMaxDeliveryChange = 0.15;

// The test tolerates an excess loss rate (the drift) and an excess count (the threshold). Both grow with the
// standard deviation of random loss per packet: 0.35 at 10% independent loss, 0.8 with bursts of 4.
constexpr double kMinDrift = 0.003;
constexpr double kDriftPerDeviation = 0.06;
constexpr double kMinThresholdPackets = 4;
constexpr double kThresholdBurstDeviations = 2.5;
constexpr double kThresholdPacketsPerDeviation = 70;

// A short history can lack loss bursts by chance, so the drift also covers the error of its mean. A false
// overflow in start-up costs about 15 round trips.
constexpr double kShortHistoryPackets = 2000;
constexpr double kEstimateErrorFactor = 2;

}  // namespace

std::optional<Overflow> LossClassifier::detect_overflow(const PathSample& sample, LossPhase phase) {
  if (std::exchange(phase_, phase) == LossPhase::kHolding && phase != LossPhase::kHolding) {
    learn_from_excursion();
  }
  extend_excursion(sample);
  const double deviation =
      std::min(kMaxDeviation, std::sqrt(random_loss_.squared_gap_sum / random_loss_.sent_count));
  const double estimate_error = phase != LossPhase::kStartup
                                    ? 0
                                    : kEstimateErrorFactor / std::sqrt(random_loss_.sent_count) *
                                          (1 - (random_loss_.sent_count / kShortHistoryPackets));
  const double tolerated_loss_rate =
      get_random_loss_rate() + kMinDrift + std::max(kDriftPerDeviation * deviation, estimate_error);
  excursion_.excess_loss_count += (sample.sent_count * (1 - tolerated_loss_rate)) - sample.received_count;
  if (excursion_.excess_loss_count <= 0) {
    if (phase != LossPhase::kProbing && phase != LossPhase::kCompeting) {
      learn_from_excursion();
    }
    excursion_ = {};
    return std::nullopt;
  }
  // A few long runs are weak evidence, also when the history has too few bursts to show their variance.
  const double burst_deviation_packets =
      std::sqrt(std::max(0.0, excursion_.counts.squared_gap_sum - excursion_.counts.lost_count));
  if (excursion_.excess_loss_count <
          kMinThresholdPackets + std::max(kThresholdPacketsPerDeviation * deviation,
                                          kThresholdBurstDeviations * burst_deviation_packets) ||
      excursion_.active_duration_s <= 0) {
    return std::nullopt;
  }
  independent_loss_count_ =
      phase != LossPhase::kCompeting && is_loss_independent_of_rate() ? independent_loss_count_ + 1 : 0;
  if (independent_loss_count_ >= kMinIndependentLossCount) {
    random_loss_ = std::exchange(excursion_, {}).counts;
    independent_loss_count_ = 0;
    return std::nullopt;
  }
  const double delivery_rate_pps =
      (excursion_.counts.sent_count - excursion_.counts.lost_count) / excursion_.active_duration_s;
  previous_overflow_ = std::exchange(excursion_, {});
  return Overflow{.capacity_pps = delivery_rate_pps / (1 - get_random_loss_rate()),
                  .max_delay_s = previous_overflow_.max_delay_s};
}

double LossClassifier::get_random_loss_rate() const {
  return std::clamp(random_loss_.lost_count / random_loss_.sent_count, 0.0, kMaxRandomLossRate);
}

// At a full queue or a policer, the fraction that arrives is inversely proportional to the send rate.
bool LossClassifier::is_loss_independent_of_rate() const {
  if (previous_overflow_.counts.sent_count == 0) {
    return false;
  }
  const double rate_decrease =
      std::log(previous_overflow_.get_send_rate_pps() / excursion_.get_send_rate_pps());
  const double delivery_change =
      std::log((1 - excursion_.counts.get_loss_rate()) / (1 - previous_overflow_.counts.get_loss_rate()));
  return rate_decrease > kMinRateDecrease &&
         std::abs(delivery_change) < std::min(rate_decrease / 2, kMaxDeliveryChange);
}

void LossClassifier::extend_excursion(const PathSample& sample) {
  excursion_.counts.sent_count += sample.sent_count;
  excursion_.counts.lost_count += sample.sent_count - sample.received_count;
  excursion_.counts.squared_gap_sum += sample.squared_gap_sum;
  excursion_.active_duration_s += sample.active_duration_s;
  excursion_.max_delay_s = std::max(excursion_.max_delay_s, sample.max_delay_s);
}

void LossClassifier::learn_from_excursion() {
  const double weight = std::min(1.0, kHistoryPackets / random_loss_.sent_count);
  const LossCounts& counts = excursion_.counts;
  random_loss_ = {.sent_count = (weight * random_loss_.sent_count) + counts.sent_count,
                  .lost_count = (weight * random_loss_.lost_count) + counts.lost_count,
                  .squared_gap_sum = (weight * random_loss_.squared_gap_sum) + counts.squared_gap_sum};
  excursion_ = {};
}

}  // namespace rankcast
