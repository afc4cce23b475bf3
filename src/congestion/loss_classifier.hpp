// Separates the random loss of a link from the loss that a full queue or a policer adds.
#pragma once

#include <limits>
#include <optional>

#include "congestion/path_sampler.hpp"

namespace rankcast {

/// A period in which significantly more packets were lost than random loss explains.
struct Overflow {
  double capacity_pps = 0;  ///< The send rate that would have had only random loss.
  double max_delay_s = 0;
};

/// How the send rate of a sample relates to the capacity of the last overflow.
enum class LossPhase : uint8_t {
  kStartup,        ///< The flow has reached no capacity yet, and has seen no other traffic.
  kUnconstrained,  ///< There was no recent overflow.
  kHolding,        ///< Below the capacity.
  kProbing,        ///< Possibly above it, so the sample is no evidence of random loss.
  kCompeting,      ///< Other flows cause loss, which is therefore independent of this rate too.

};

/// A cumulative sum (CUSUM) test against the learned mean and variance of random loss.
class LossClassifier {
 public:
  std::optional<Overflow> detect_overflow(const PathSample& sample, LossPhase phase);

  [[nodiscard]] double get_random_loss_rate() const;

 private:
  struct LossCounts {
    double sent_count = 0;
    double lost_count = 0;
    double squared_gap_sum = 0;

    [[nodiscard]] double get_loss_rate() const { return lost_count / sent_count; }
  };

  /// The samples since the cumulative sum was last zero.
  struct Excursion {
    LossCounts counts;
    double excess_loss_count = 0;
    double active_duration_s = 0;
    double max_delay_s = std::numeric_limits<double>::lowest();

    [[nodiscard]] double get_send_rate_pps() const { return counts.sent_count / active_duration_s; }
  };

  void extend_excursion(const PathSample& sample);
  void learn_from_excursion();
  [[nodiscard]] bool is_loss_independent_of_rate() const;

  /// The prior is bursty, so that one burst among the first packets does not end the start-up.
  LossCounts random_loss_{.sent_count = 60, .lost_count = 3, .squared_gap_sum = 20};
  Excursion excursion_;
  Excursion previous_overflow_;
  int independent_loss_count_ = 0;
  LossPhase phase_ = LossPhase::kUnconstrained;
};

}  // namespace rankcast
