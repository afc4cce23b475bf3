// Measures what one flow achieves on its link during a period of virtual time.
#pragma once

#include "testbed/network/network.hpp"

namespace rankcast::testbed {

struct FlowMeasurement {
  double utilization = 0;           ///< Delivered Data bytes over the capacity of the link.
  double congestion_loss_rate = 0;  ///< Drops at the queue and the policer, of all flows on the link.
  double uplink_ratio = 0;          ///< Uplink bytes of all flows over the delivered Data bytes.
  Duration queue_delay_p95{};       ///< Since the creation of the link.
};

/// Advances `network` by `duration`.
inline FlowMeasurement measure_flow(Network& network, LinkId link, Duration duration) {
  constexpr Duration kStep = 50ms;
  const LinkModel& downlink = network.get_link_model(link, Direction::kDownlink);
  const LinkModel& uplink = network.get_link_model(link, Direction::kUplink);
  const LinkCounters initial_counters = downlink.get_counters();
  const uint64_t initial_uplink_bytes = uplink.get_counters().bytes_sent;

  size_t data_bytes = 0;
  double capacity_bytes = 0;
  network.set_arrival_observer(
      [&](TimePoint /*time*/, LinkId arrival_link, Direction direction, size_t size_bytes) {
        data_bytes += arrival_link == link && direction == Direction::kDownlink && size_bytes > kSliceBytes
                          ? size_bytes
                          : 0;
      });
  for (Duration elapsed{}; elapsed < duration; elapsed += kStep) {
    capacity_bytes += downlink.get_parameters().get_capacity_bps(network.get_elapsed_time() + (kStep / 2)) *
                      to_seconds(kStep) / 8;
    network.run_for(kStep);
  }
  network.set_arrival_observer({});

  const auto count_drops = [](const LinkCounters& counters) {
    return static_cast<double>(counters.get_drop_count(LinkDrop::kQueue) +
                               counters.get_drop_count(LinkDrop::kPolicer));
  };
  const LinkCounters& counters = downlink.get_counters();
  const auto sent_count = static_cast<double>(counters.packets_sent - initial_counters.packets_sent);
  const auto uplink_bytes = static_cast<double>(uplink.get_counters().bytes_sent - initial_uplink_bytes);
  return {.utilization = static_cast<double>(data_bytes) / capacity_bytes,
          .congestion_loss_rate = (count_drops(counters) - count_drops(initial_counters)) / sent_count,
          .uplink_ratio = uplink_bytes / static_cast<double>(data_bytes),
          .queue_delay_p95 = downlink.get_queue_delays().get_quantile(0.95)};
}

}  // namespace rankcast::testbed
