#include "testbed/link/link_parameters.hpp"

#include <algorithm>
#include <cmath>

namespace rankcast::testbed {
namespace {

constexpr size_t kMinBufferPackets = 8;

/// Returns floor(time / interval).
int64_t count_intervals(Duration time, Duration interval) {
  return (time / interval) - (time % interval < Duration::zero() ? 1 : 0);
}

}  // namespace

Duration TcpFlowParameters::get_next_active_time(Duration time) const {
  if (start_time && time < *start_time) return *start_time;
  if (!on_time) return time;
  const Duration elapsed_time = time - start_time.value_or(0s);
  if (elapsed_time < *on_time) return time;
  if (!off_time) return Duration::max();
  const Duration period = *on_time + *off_time;
  return elapsed_time % period < *on_time ? time : time + period - (elapsed_time % period);
}

Duration TcpFlowParameters::get_next_change(Duration time) const {
  if (const Duration active_time = get_next_active_time(time); active_time != time) return active_time;
  if (!on_time) return Duration::max();
  const Duration elapsed_time = time - start_time.value_or(0s);
  return time + *on_time - (off_time ? elapsed_time % (*on_time + *off_time) : elapsed_time);
}

double MultiplierCycle::get_multiplier(Duration time) const {
  if (multipliers.empty()) return 1;
  const auto count = static_cast<int64_t>(multipliers.size());
  const auto offset = static_cast<size_t>((count_intervals(time, interval) % count) + count);
  return multipliers[(initial_index + offset) % multipliers.size()];
}

Duration MultiplierCycle::get_next_change(Duration time) const {
  return multipliers.empty() ? Duration::max() : (count_intervals(time, interval) + 1) * interval;
}

double DirectionParameters::get_capacity_bps(Duration time, double rate_factor) const {
  const double available_bps = (rate_bps * rate_factor * rate_cycle.get_multiplier(time)) - cross_traffic_bps;
  return loss_rate >= 1 ? 0 : std::clamp(available_bps, 0.0, policer_rate_bps) * (1 - loss_rate);
}

size_t DirectionParameters::get_buffer_bytes() const {
  if (rate_bps == kUnlimitedRate) return SIZE_MAX;
  return std::max(kMinBufferPackets * std::min(mtu_bytes, kEthernetMtuBytes),
                  static_cast<size_t>(std::llround(rate_bps * to_seconds(buffer) / 8)));
}

Duration DirectionParameters::get_min_delay() const {
  if (delay_cycle.multipliers.empty()) return delay;
  return std::chrono::duration_cast<Duration>(delay * std::ranges::min(delay_cycle.multipliers));
}

LinkParameters make_symmetric_link(double rate_mbps, Duration rtt, double loss_rate,
                                   double mean_burst_packets) {
  const DirectionParameters direction{
      .rate_bps = rate_mbps * 1e6,
      .delay = rtt / 2,
      .loss_model = mean_burst_packets > 1 ? LossModel::kGilbert : LossModel::kBernoulli,
      .loss_rate = loss_rate,
      .mean_burst_packets = mean_burst_packets,
      .buffer = rtt};
  return {.downlink = direction, .uplink = direction};
}

}  // namespace rankcast::testbed
