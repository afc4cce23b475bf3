// When a neighbor that has sent wrong slices is avoided, and when it is used nevertheless.
#pragma once

#include "base/time.hpp"

namespace rankcast {

/// The record of one neighbor's wrong slices.
class Quarantine {
 public:
  /// Doubles with each quarantine of the same face, up to 16 times this.
  static constexpr Duration kInitialDuration = 30s;

  enum class Change : uint8_t { kNone, kStarted, kConfirmed };

  /// `mismatch_time` is when the slice's generation failed verification. `is_verified` is whether the
  /// neighbor marked the slice as verified. Only such a slice is evidence against it. Returns kNone if routes
  /// need no update.
  Change record_wrong_slice(TimePoint now, TimePoint mismatch_time, bool is_verified);

  [[nodiscard]] bool is_active(TimePoint now) const { return now < end_time_; }
  [[nodiscard]] TimePoint get_end_time() const { return end_time_; }

  /// Returns whether the neighbor must not answer from partial results.
  [[nodiscard]] bool requires_verified_source(TimePoint now) const { return now < verified_only_end_time_; }

  /// Returns whether the neighbor is used again beside intact ones, although it is still quarantined.
  [[nodiscard]] bool is_retry_due(TimePoint now) const { return now >= retry_time_; }

  /// Returns whether the neighbor may be a faster detour for a generation with `failure_count` mismatches.
  [[nodiscard]] bool allows_detour(TimePoint now, uint32_t failure_count) const {
    return !is_active(now) || (is_retry_due(now) && failure_count == 0);
  }

  /// Returns whether a hop at which requests wait for `upstream_wait` makes the quarantined ones unnecessary.
  [[nodiscard]] bool is_healthy(TimePoint now, Duration upstream_wait) const;

  /// Returns how long a request must have waited at the neighbor of `source` before it moves to this one.
  [[nodiscard]] Duration get_min_wait_before_move(TimePoint now, const Quarantine& source,
                                                  uint32_t failure_count) const;

 private:
  TimePoint end_time_;
  TimePoint verified_only_end_time_;
  TimePoint next_report_time_;
  TimePoint retry_time_;
  int start_count_ = 0;
  int report_count_ = 0;
};

}  // namespace rankcast
