// Caps the traffic of a router to all of its clients. Sessions reserve transmission time on one virtual link,
// one quantum at a time, which is deficit round robin without a shared queue. See journal/sender-limits.md.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/time.hpp"

namespace rankcast {

/// The virtual link. Thread-safe: all workers of a router share one.
class EgressLimiter {
 public:
  explicit EgressLimiter(double rate_bps) : bytes_per_second_(rate_bps / 8) {}

 private:
  friend class EgressShare;

  /// Returns when `size_bytes` may be sent.
  TimePoint reserve_bytes(TimePoint now, int64_t size_bytes);
  [[nodiscard]] int64_t get_quantum_bytes() const;

  double bytes_per_second_;
  std::atomic<TimePoint> idle_time_{TimePoint::min()};  // The end of the last reservation.
  std::atomic<int64_t> active_share_count_{0};
};

/// The reservations of one session. All sizes are IP bytes.
class EgressShare {
 public:
  /// `limiter` outlives the share.
  explicit EgressShare(EgressLimiter& limiter) : limiter_(&limiter) {}
  EgressShare(const EgressShare&) = delete;
  EgressShare& operator=(const EgressShare&) = delete;
  ~EgressShare() { set_active(false); }

  /// Deducts what the session has sent since the last call, and reserves time for up to `queued_bytes`.
  void update_balance(TimePoint now, uint64_t total_sent_bytes, uint64_t queued_bytes);

  /// The session may send while this is positive. Control packets are never delayed, and can make it
  /// negative.
  [[nodiscard]] int64_t get_balance_bytes() const { return balance_bytes_; }
  [[nodiscard]] TimePoint get_send_time() const {
    return balance_bytes_ > 0 ? TimePoint::min() : reservation_time_;
  }

 private:
  void set_active(bool is_active);

  EgressLimiter* limiter_;
  uint64_t total_sent_bytes_ = 0;
  int64_t balance_bytes_ = 0;
  int64_t reserved_bytes_ = 0;  // Added to the balance at `reservation_time_`.
  TimePoint reservation_time_ = TimePoint::min();
  bool is_active_ = false;
};

}  // namespace rankcast
