// Lengthens the bursts of all faces of a table, and lets them share wake-ups. Each burst costs a message
// through the kernel and the cache misses of its face (journal/saturation.md), and each wake-up as much as 50
// slices (journal/wake-ups.md).
#pragma once

#include "base/time.hpp"

namespace rankcast {

class BurstScaler {
 public:
  /// Call it at the end of each poll, with the time at which the next face is due and the slices that the
  /// poll has sent.
  void record_poll(TimePoint now, TimePoint next_deadline, size_t face_count = 0, size_t slice_count = 0);

  /// Returns the recent fraction of the time in which a face was due and waited. Unlike CPU time, it includes
  /// the time in which a CPU quota or another process kept the thread from running.
  [[nodiscard]] double get_load() const { return load_; }

  /// Returns the load once it has lasted until bursts cannot grow, and 0 before.
  [[nodiscard]] double get_irreducible_load() const;
  [[nodiscard]] bool is_busy() const { return load_interval_s_ > 0; }

  /// Returns whether the table is busy or serves a crowd.
  [[nodiscard]] bool prefers_long_bursts() const { return get_interval_s() > 0; }

  /// Returns the bursts of a face that sends `rate_pps`. Its receiver has asked for `min_packets`, and allows
  /// `max_packets`.
  [[nodiscard]] size_t scale_burst(double rate_pps, size_t min_packets, size_t max_packets) const;

  /// Returns how long a timer may wait for a common wake-up.
  [[nodiscard]] Duration get_slack() const;

 private:
  [[nodiscard]] double get_interval_s() const { return std::max(load_interval_s_, crowd_interval_s_); }

  TimePoint due_time_ = kNoDeadline;
  TimePoint sample_start_time_;
  Duration busy_time_{};
  size_t slice_count_ = 0;  // Of the current sample, like `busy_time_`.
  double load_ = 0;
  double load_interval_s_ = 0;
  double crowd_interval_s_ = 0;
};

}  // namespace rankcast
