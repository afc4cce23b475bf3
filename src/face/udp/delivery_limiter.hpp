// Bounds the Data of one session by what its receiver reports as delivered, whatever rate and credit it
// grants. A receiver that ignores loss converges to twice its delivery rate. See journal/sender-limits.md.
#pragma once

#include <cmath>

#include "face/udp/delivery_sampler.hpp"

namespace rankcast {

class DeliveryLimiter {
 public:
  explicit DeliveryLimiter(uint64_t initial_window_packets)
      : initial_window_packets_(initial_window_packets) {}

  /// Returns true if the report starts a rate limit.
  bool handle_report(TimePoint now, const DeliverySample& report, Duration rtt);

  /// Advances the window, and leaves the rate limit as it is.
  void skip_report(const DeliverySample& report) {
    reported_count_ += report.get_packet_count();
    sampler_ = {};
  }

  void reset_rate_limit() {
    rate_limit_pps_ = INFINITY;
    excessive_period_count_ = 0;
  }

  /// Returns the first sequence number that must not be sent.
  [[nodiscard]] uint64_t get_sequence_limit() const;

  /// Is infinite while at least half of the packets arrive, because the bound then holds by itself.
  [[nodiscard]] double get_rate_limit_pps() const { return rate_limit_pps_; }

 private:
  DeliverySampler sampler_;
  uint64_t initial_window_packets_;
  uint64_t reported_count_ = 0;
  uint64_t previous_delivered_count_ = 0;
  double rate_limit_pps_ = INFINITY;
  int excessive_period_count_ = 0;  // Consecutive periods that exceeded the bound.
};

}  // namespace rankcast
