// Derives the queueing delay from one-way delays.
#pragma once

#include <limits>

#include "congestion/path_model.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {

/// Tracks the base delay, which is the delay with an empty queue. It rises when the route changes or the
/// clocks drift, which shows as a delay that stays constant while the send rate falls.
class QueueEstimator {
 public:
  void add_sample(const PathSample& sample);

  /// If the base delay has risen, adopts the new one and returns the capacity from before the rise.
  std::optional<double> detect_base_increase(const PathSample& sample, const PathModel& model);

  [[nodiscard]] double get_queue_delay_s(double delay_s) const {
    return std::max(0.0, delay_s - base_delay_s_ - jitter_offset_s_);
  }
  [[nodiscard]] double get_jitter_s() const { return jitter_s_; }

 private:
  /// A period of constant delay above the target.
  struct Plateau {
    double delay_s = 0;
    double duration_s = 0;
    double excess_loss_count = 0;
    double expected_decrease_s = 0;  ///< How much of a real queue would have drained.
  };

  /// The lowest of the maximum delays of consecutive windows of packets.
  struct Envelope {
    double delay_s = std::numeric_limits<double>::infinity();
    double window_max_delay_s = std::numeric_limits<double>::lowest();
    double window_packet_count = 0;
  };

  void update_jitter_offset(const PathSample& sample);

  double base_delay_s_ = std::numeric_limits<double>::infinity();
  double jitter_s_ = 0;
  double jitter_range_s_ = 0;   ///< An upper bound on the delay that jitter can add.
  double jitter_offset_s_ = 0;  ///< The delay above the base that is attributed to jitter.
  Envelope envelope_;
  double uncongested_capacity_pps_ = 0;
  std::optional<Plateau> plateau_;
};

}  // namespace rankcast
