#include "face/feedback_writer.hpp"

#include "base/node.hpp"

namespace rankcast {
namespace {

constexpr double kMaxPacingRatePps = 1e9;
constexpr double kRateLimitedBurstSeconds = 0.01;

}  // namespace

Feedback FeedbackWriter::make_feedback(const SendAllowance& allowance) {
  const double rate_pps = std::min(allowance.pacing_rate_pps, rate_limit_pps_);
  is_rate_limited_ = rate_pps < allowance.pacing_rate_pps;
  size_t burst_packets = allowance.burst_packets;
  CongestionReport report = allowance.report;
  if (is_rate_limited_) {
    burst_packets = std::min(burst_packets, static_cast<size_t>(rate_pps * kRateLimitedBurstSeconds));
    // A new face still gets the hint.
    if (report.link_use == LinkUse::kShared) report.link_use = LinkUse::kPrivate;
  }
  const double exact_rate_pps = std::clamp(rate_pps + rounding_error_pps_, 1.0, kMaxPacingRatePps);
  rounding_error_pps_ = exact_rate_pps - std::round(exact_rate_pps);
  return {.pacing_rate_pps = static_cast<uint32_t>(std::lround(exact_rate_pps)),
          .burst_packets = static_cast<uint8_t>(std::clamp<size_t>(burst_packets, 1, kMaxBurstDatagrams)),
          .congestion_report = report};
}

}  // namespace rankcast
