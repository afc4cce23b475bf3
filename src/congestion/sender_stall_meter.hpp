// Measures the stalls of the sender's host. The link is idle during the part of a stall that exceeds the
// queue.
#pragma once

#include "congestion/path_model.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {

class SenderStallMeter {
 public:
  void add_sample(const PathSample& sample, const PathModel& model);

  /// Returns the queue that limits the idle time of a private link to a few percent.
  [[nodiscard]] double compute_reserve_delay_s(const PathModel& model) const;

 private:
  // Decaying sums.
  double duration_s_ = 0;
  double stall_duration_s_ = 0;
  double squared_stall_sum_ = 0;
};

}  // namespace rankcast
