#include "face/udp/send_limits.hpp"

namespace rankcast {
namespace {

// The most Data that a receiver gets without reporting any as delivered. Links between routers are fast, and
// their demand arrives in bursts.
constexpr uint64_t kClientUnreportedPackets = 1024;
constexpr uint64_t kPeerUnreportedPackets = 65'536;

// About 200 kbit/s. No limit lets a fetch time out, or makes its path seem stalled.
constexpr double kMinRateLimitPps = 20;

// Exceeds the longest interval between two loss reports of a working path.
constexpr Duration kMinOutageDuration = 500ms;

}  // namespace

SendLimits::SendLimits(FaceContext& context, const FaceInfo& info)
    : counters_(&context.counters),
      info_(&info),
      delivery_limiter_(info.remote_role == Role::kClient ? kClientUnreportedPackets
                                                          : kPeerUnreportedPackets),
      rate_limiter_(context, info) {}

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
  return std::min(max_count, rate_limiter_.begin_burst(now, get_rate_limit_pps(now), queued_count));
}

void SendLimits::finish_burst(TimePoint now, size_t sent_count, size_t queued_count) {
  rate_limiter_.finish_burst(now, get_rate_limit_pps(now), sent_count, queued_count);
}

}  // namespace rankcast
