// The limits that the sender of one session enforces on top of the receiver's rate and credit.
#pragma once

#include "face/face_context.hpp"
#include "face/slice_rate_limiter.hpp"
#include "face/udp/circuit_breaker.hpp"
#include "face/udp/delivery_limiter.hpp"
#include "wire/loss_report.hpp"

namespace rankcast {

class SendLimits {
 public:
  /// `context` and `info` outlive the limits.
  SendLimits(FaceContext& context, const FaceInfo& info);

  void handle_loss_report(TimePoint now, const LossReportFrame& report);

  /// Returns how many Data packets may be sent now, at most `max_count`. Requires get_send_time() <= now.
  size_t begin_burst(TimePoint now, size_t max_count, size_t queued_count);

  /// `queued_count` is the number of slices that remain queued.
  void finish_burst(TimePoint now, size_t sent_count, size_t queued_count);

  /// Returns the first sequence number that must not be sent.
  [[nodiscard]] uint64_t get_sequence_limit() const { return delivery_limiter_.get_sequence_limit(); }
  [[nodiscard]] TimePoint get_send_time() const { return rate_limiter_.get_send_time(); }

 private:
  [[nodiscard]] double get_rate_limit_pps(TimePoint now) const;

  FaceCounters* counters_;
  const FaceInfo* info_;
  NetworkPath measured_path_;
  TimePoint delivery_time_;  // Of the last report with a delivered packet.
  DeliveryLimiter delivery_limiter_;
  CircuitBreaker circuit_breaker_;
  SliceRateLimiter rate_limiter_;
};

}  // namespace rankcast
