// A [link_classes.NAME] table: the distribution from which links are sampled.
#pragma once

#include "testbed/link/link_parameters.hpp"
#include "testbed/scenario/table_reader.hpp"

namespace rankcast::testbed {

/// The fields have the names and units of their keys.
struct LinkClass {
  Interval downlink_mbps, uplink_mbps, rtt_ms, jitter_ms, buffer_ms, mtu_bytes, cross_traffic_mbps;
  LossModel loss_model = LossModel::kBernoulli;
  Interval loss_rate;
  Interval mean_burst_packets{1, 1};
  std::vector<double> rate_multipliers, rtt_multipliers;
  Interval rate_interval_s, rtt_interval_s, policer_mbps, policer_burst_bytes;
  Interval reorder_rate, reorder_delay_ms, duplicate_rate, corruption_rate, truncation_rate;
  TcpFlowParameters tcp_flows;
  QueueKind queue = QueueKind::kFifo;
  bool has_ecn = false;
  bool has_nat = false;
  bool is_metered = false;
  bool is_udp_blocked = false;
};

LinkClass read_link_class(TableReader table);
LinkParameters sample_link(const LinkClass& link_class, Random& random);

}  // namespace rankcast::testbed
