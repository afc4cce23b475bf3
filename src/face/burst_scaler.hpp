// Lengthens the bursts of all faces of a table while its thread is busy, because each burst costs a message
// through the kernel and the cache misses of its face (journal/saturation.md).
#pragma once

#include "base/time.hpp"

namespace rankcast {

class BurstScaler {
 public:
  /// Call it at the end of each poll, with the time at which the next face is due.
  void record_poll(TimePoint now, TimePoint next_deadline);

  /// Returns the recent fraction of the time in which a face was due and waited. Unlike CPU time, it includes
  /// the time in which a CPU quota or another process kept the thread from running.
  [[nodiscard]] double get_load() const { return load_; }

  /// Returns the load once it has lasted until bursts cannot grow, and 0 before.
  [[nodiscard]] double get_irreducible_load() const;
  [[nodiscard]] bool is_busy() const { return burst_interval_s_ > 0; }

  /// Returns the burst size of a face that sends `rate_pps`, from `min_packets` to `max_packets`.
  [[nodiscard]] size_t scale_burst(double rate_pps, size_t min_packets, size_t max_packets) const;

 private:
  TimePoint due_time_ = kNoDeadline;
  TimePoint sample_start_time_;
  Duration busy_time_{};
  double load_ = 0;
  double burst_interval_s_ = 0;
};

}  // namespace rankcast
