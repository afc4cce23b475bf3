// The transport circuit breaker of one session (RFC 8084). When heavy loss persists for far longer than
// congestion control needs to react, it cuts the rate by an order of magnitude. It never stops a fetch.
#pragma once

#include <cmath>

#include "face/udp/delivery_sampler.hpp"

namespace rankcast {

class CircuitBreaker {
 public:
  /// Returns true if the report trips the breaker. Requires !is_tripped(now).
  bool handle_report(TimePoint now, const DeliverySample& report);

  /// Is infinite unless the breaker has tripped.
  [[nodiscard]] double get_rate_limit_pps(TimePoint now) const {
    return is_tripped(now) ? tripped_rate_pps_ : INFINITY;
  }
  [[nodiscard]] bool is_tripped(TimePoint now) const { return now < reset_time_; }

 private:
  DeliverySampler sampler_;
  TimePoint reset_time_ = TimePoint::min();
  double tripped_rate_pps_ = 0;
  int congested_period_count_ = 0;  // Consecutive, apart from the periods in which the breaker was tripped.
};

}  // namespace rankcast
