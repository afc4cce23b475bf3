#include "face/udp/delivery_limiter.hpp"

#include <algorithm>

namespace rankcast {
namespace {

constexpr double kMaxSentPerDelivered = 2;

// Exceeds the growth per round trip of a congestion controller's start-up.
constexpr uint64_t kWindowPerDelivered = 8;

// A period lasts two round trips. The receiver can inflate the RTT, so there is a maximum.
constexpr Duration kMinDeliveryPeriod = 200ms;
constexpr Duration kMaxDeliveryPeriod = 2s;

// The losses of one outage or one drop in capacity are reported within three periods.
constexpr int kMinExcessivePeriodCount = 4;

// Half of the loss ratio at the limit, so that a receiver that still overloads its path stays limited.
constexpr double kReleaseLossRatio = 0.25;

}  // namespace

bool DeliveryLimiter::handle_report(TimePoint now, const DeliverySample& report, Duration rtt) {
  reported_count_ += report.get_packet_count();
  const auto sample =
      sampler_.add_report(now, report, std::clamp(2 * rtt, kMinDeliveryPeriod, kMaxDeliveryPeriod));
  if (!sample) return false;
  previous_delivered_count_ = sample->delivered_count;

  const bool was_limited = std::isfinite(rate_limit_pps_);
  const double max_loss_ratio = was_limited ? kReleaseLossRatio : 1 - (1 / kMaxSentPerDelivered);
  excessive_period_count_ = sample->get_loss_ratio() > max_loss_ratio ? excessive_period_count_ + 1 : 0;
  const bool is_limited = excessive_period_count_ >= kMinExcessivePeriodCount;
  rate_limit_pps_ = is_limited ? kMaxSentPerDelivered * sample->get_delivery_rate_pps() : INFINITY;
  return is_limited && !was_limited;
}

uint64_t DeliveryLimiter::get_sequence_limit() const {
  return reported_count_ + initial_window_packets_ +
         (kWindowPerDelivered * std::max(previous_delivered_count_, sampler_.get_delivered_count()));
}

}  // namespace rankcast
