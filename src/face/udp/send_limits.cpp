#include "face/udp/send_limits.hpp"

namespace rankcast {
namespace {

// The most Data that a receiver gets without reporting any as delivered. Links between routers are fast, and
// their demand arrives in bursts.
constexpr uint64_t kClientUnreportedPackets = 1024;
constexpr uint64_t kPeerUnreportedPackets = 65'536;

// About 200 kbit/s. No limit lets a fetch time out, or makes its path seem stalled.
constexpr double kMinRateLimitPps = 20;

// Under a rate limit, a late wake-up sends the packets of at most this time at once.
constexpr Duration kMaxLimitedBurstDuration = 2ms;

// Exceeds the longest interval between two loss reports of a working path.
constexpr Duration kMinOutageDuration = 500ms;

}  // namespace

SendLimits::SendLimits(FaceContext& context, const FaceInfo& info)
    : counters_(&context.counters),
      info_(&info),
      delivery_limiter_(info.remote_role == Role::kClient ? kClientUnreportedPackets
                                                          : kPeerUnreportedPackets) {
  if (context.options.egress_limiter && info.remote_role == Role::kClient)
    egress_share_.emplace(*context.options.egress_limiter);
}

void SendLimits::handle_loss_report(TimePoint now, const LossReportFrame& report) {
  DeliverySample counts;
  for (size_t index = 0; index < report.run_lengths.size(); ++index)
    (index % 2 == 0 ? counts.delivered_count : counts.lost_count) += report.run_lengths[index];
  // Packets that were lost in an outage, or at an address that the receiver has left, do not indicate
  // congestion.
  const bool has_outage_ended =
      counts.delivered_count > 0 &&
      now > std::exchange(delivery_time_, now) + kMinOutageDuration + info_->smoothed_rtt;
  if (std::exchange(measured_path_, info_->path) != info_->path || has_outage_ended) {
    delivery_limiter_.reset_rate_limit();
    circuit_breaker_ = {};
  }
  // The low loss under a tripped breaker must not end the rate limit that applies after the reset.
  if (circuit_breaker_.is_tripped(now)) {
    delivery_limiter_.skip_report(counts);
    return;
  }
  if (delivery_limiter_.handle_report(now, counts, info_->smoothed_rtt))
    ++counters_->delivery_limit_activations;
  if (circuit_breaker_.handle_report(now, counts)) ++counters_->circuit_breaker_trips;
}

double SendLimits::get_rate_limit_pps(TimePoint now) const {
  return std::max(kMinRateLimitPps,
                  std::min(delivery_limiter_.get_rate_limit_pps(), circuit_breaker_.get_rate_limit_pps(now)));
}

size_t SendLimits::begin_burst(TimePoint now, size_t max_count, size_t queued_count) {
  if (const double rate_pps = get_rate_limit_pps(now); std::isfinite(rate_pps)) {
    send_time_ = std::max(send_time_, now - kMaxLimitedBurstDuration);
    max_count = std::min(max_count, 1 + static_cast<size_t>(rate_pps * to_seconds(now - send_time_)));
  }
  return std::min(max_count, update_egress_share(now, queued_count));
}

void SendLimits::finish_burst(TimePoint now, size_t sent_count, size_t queued_count) {
  send_time_ += from_seconds(static_cast<double>(sent_count) / get_rate_limit_pps(now));
  if (update_egress_share(now, queued_count) == 0 && queued_count > 0) ++counters_->egress_limit_waits;
}

size_t SendLimits::update_egress_share(TimePoint now, size_t queued_count) {
  if (!egress_share_) return SIZE_MAX;
  const size_t header_bytes = get_ip_header_bytes(info_->path);
  const size_t packet_bytes = kMaxDatagramBytes + header_bytes;
  egress_share_->update_balance(now, info_->bytes_sent + (info_->packets_sent * header_bytes),
                                queued_count * packet_bytes);
  const auto balance_bytes = static_cast<size_t>(std::max<int64_t>(egress_share_->get_balance_bytes(), 0));
  return (balance_bytes + packet_bytes - 1) / packet_bytes;
}

}  // namespace rankcast
