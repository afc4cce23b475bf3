// Spaces the slices of one session under a rate limit and under the router's egress limit.
#pragma once

#include <cmath>

#include "face/egress_limiter.hpp"
#include "face/face_context.hpp"

namespace rankcast {

class SliceRateLimiter {
 public:
  /// `context` and `info` outlive the limiter.
  SliceRateLimiter(FaceContext& context, const FaceInfo& info);

  /// Returns how many slices may be sent now. `rate_pps` may be infinite. Requires get_send_time() <= now.
  /// The rate always allows `burst_count` slices, and delays the next burst for them.
  size_t begin_burst(TimePoint now, double rate_pps, size_t queued_count, size_t burst_count = 1);

  /// `queued_count` is the number of slices that remain queued.
  void finish_burst(TimePoint now, double rate_pps, size_t sent_count, size_t queued_count);

  [[nodiscard]] TimePoint get_send_time() const {
    return egress_share_ ? std::max(send_time_, egress_share_->get_send_time()) : send_time_;
  }

 private:
  /// Returns how many slices the egress limit allows.
  size_t update_egress_share(TimePoint now, size_t queued_count);

  FaceContext* context_;
  const FaceInfo* info_;
  std::optional<EgressShare> egress_share_;
  size_t omitted_bytes_per_slice_;  // A simulated slice can lack its payload.
  uint64_t omitted_bytes_ = 0;
  TimePoint send_time_ = TimePoint::min();  // Of the next slice under the rate limit.
};

}  // namespace rankcast
