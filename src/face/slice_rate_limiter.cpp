#include "face/slice_rate_limiter.hpp"

namespace rankcast {
namespace {

// Under a rate limit, a late wake-up sends the packets of at most this time at once, plus the slack.
constexpr Duration kMaxLimitedBurstDuration = 2ms;

}  // namespace

SliceRateLimiter::SliceRateLimiter(FaceContext& context, const FaceInfo& info)
    : context_(&context),
      info_(&info),
      omitted_bytes_per_slice_(context.options.hooks.payload_mode == PayloadMode::kOmitted ? kSliceBytes
                                                                                           : 0) {
  if (context.options.egress_limiter && info.remote_role == Role::kClient)
    egress_share_.emplace(*context.options.egress_limiter);
}

size_t SliceRateLimiter::begin_burst(TimePoint now, double rate_pps, size_t queued_count,
                                     size_t burst_count) {
  const size_t max_count = update_egress_share(now, queued_count);
  if (!std::isfinite(rate_pps)) return max_count;
  send_time_ = std::max(send_time_, now - kMaxLimitedBurstDuration - context_->burst_scaler.get_slack());
  return std::min(max_count, burst_count + static_cast<size_t>(rate_pps * to_seconds(now - send_time_)));
}

void SliceRateLimiter::finish_burst(TimePoint now, double rate_pps, size_t sent_count, size_t queued_count) {
  send_time_ += from_seconds(static_cast<double>(sent_count) / rate_pps);
  omitted_bytes_ += sent_count * omitted_bytes_per_slice_;
  if (update_egress_share(now, queued_count) == 0 && queued_count > 0)
    ++context_->counters.egress_limit_waits;
}

size_t SliceRateLimiter::update_egress_share(TimePoint now, size_t queued_count) {
  if (!egress_share_) return SIZE_MAX;
  const size_t header_bytes = get_ip_header_bytes(info_->path);
  const size_t packet_bytes = kMaxDatagramBytes + header_bytes;
  egress_share_->update_balance(now,
                                info_->bytes_sent + omitted_bytes_ + (info_->packets_sent * header_bytes),
                                queued_count * packet_bytes);
  const auto balance_bytes = static_cast<size_t>(std::max<int64_t>(egress_share_->get_balance_bytes(), 0));
  return (balance_bytes + packet_bytes - 1) / packet_bytes;
}

}  // namespace rankcast
