// Bounds the burst with which a late face catches up, beyond the size that its receiver has allowed.
//
// Short bursts would keep a saturated thread saturated at a third of its capacity. But a receiver of release
// 0.4.0 takes a longer burst for a higher rate, and then overloads its path. The faces of a saturated thread
// take turns, so this limit acts as their congestion window (journal/saturation.md).
#pragma once

#include <algorithm>

#include "base/node.hpp"
#include "wire/congestion_report.hpp"

namespace rankcast {

class LateBurstLimit {
 public:
  /// Call it for each feedback while the thread is busy. Returns the limit, which is at least
  /// `allowed_packets`.
  size_t update_limit(const ProbePlan& plan, size_t allowed_packets) {
    // The pause is the receiver's queueing delay, and the depth is twice its congestion loss.
    const bool is_congested = plan.pause > kMaxIdlePause || plan.depth > kMaxIdleDepth;
    limit_packets_ = is_congested ? limit_packets_ * kDecreaseFactor : limit_packets_ + kIncreasePackets;
    limit_packets_ = std::max<double>(std::min<double>(limit_packets_, kMaxBurstDatagrams), allowed_packets);
    return static_cast<size_t>(limit_packets_);
  }

 private:
  static constexpr Duration kMaxIdlePause = 4ms;
  static constexpr double kMaxIdleDepth = 0.04;
  static constexpr double kIncreasePackets = 0.25;
  static constexpr double kDecreaseFactor = 0.9;

  double limit_packets_ = 0;
};

}  // namespace rankcast
