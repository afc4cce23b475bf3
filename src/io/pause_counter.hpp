// Counts the iterations of an event loop that are long enough to delay its faces noticeably.
#pragma once

#include <array>

#include "base/metric.hpp"
#include "base/time.hpp"

namespace rankcast {

class PauseCounter {
 public:
  /// `busy_time` is the time from the end of one wait to the start of the next.
  void count_iteration(Duration busy_time) {
    for (size_t index = 0; index < kThresholds.size() && busy_time > kThresholds[index]; ++index)
      ++counts_[index];
  }

  void collect_metrics(MetricList& metrics) const {
    for (size_t index = 0; index < kThresholds.size(); ++index) {
      metrics.add_counter("rankcast_worker_pauses_total",
                          "Times that a worker has not checked its sockets for more than over_ms.",
                          counts_[index], {{"over_ms", std::to_string(kThresholds[index] / 1ms)}});
    }
  }

 private:
  static constexpr std::array<Duration, 3> kThresholds{5ms, 10ms, 50ms};

  std::array<uint64_t, kThresholds.size()> counts_{};
};

}  // namespace rankcast
