#include "testbed/scenario/link_class.hpp"

#include <cmath>

namespace rankcast::testbed {
namespace {

constexpr Interval kRateLimits{0.001, 1e7};
constexpr Interval kMillisecondLimits{0, 1e6};
constexpr Interval kCycleIntervalLimits{0.001, 1e6};
constexpr Interval kMultiplierLimits{0, 1000};
constexpr Interval kProbabilityLimits{0, 1};
constexpr size_t kMaxTcpFlowCount = 10'000;

void read_loss(TableReader& table, LinkClass& link_class) {
  link_class.loss_model =
      table.get_choice<LossModel>("loss_model", {"bernoulli", "gilbert"}, LossModel::kBernoulli);
  link_class.loss_rate = table.get_interval("loss_rate", kProbabilityLimits, 0);
  if (link_class.loss_model == LossModel::kBernoulli) return;
  link_class.mean_burst_packets = table.get_interval("mean_burst_packets", {1, 1e6});
  const double max_loss_rate = link_class.mean_burst_packets.low / (link_class.mean_burst_packets.low + 1);
  if (link_class.loss_rate.high > max_loss_rate && link_class.loss_rate.low < 1) {
    table.throw_error("loss_rate",
                      fmt::format("must be at most {:.3f} with this mean_burst_packets", max_loss_rate));
  }
}

void read_cycles(TableReader& table, LinkClass& link_class) {
  link_class.rate_multipliers = table.get_numbers("rate_multipliers", kMultiplierLimits);
  if (!link_class.rate_multipliers.empty()) {
    link_class.rate_interval_s = table.get_interval("rate_interval_s", kCycleIntervalLimits);
    if (std::ranges::max(link_class.rate_multipliers) < 0.001) {
      table.throw_error("rate_multipliers", "must contain a factor of at least 0.001");
    }
  }
  link_class.rtt_multipliers = table.get_numbers("rtt_multipliers", kMultiplierLimits);
  if (!link_class.rtt_multipliers.empty()) {
    link_class.rtt_interval_s = table.get_interval("rtt_interval_s", kCycleIntervalLimits);
  }
}

TcpFlowParameters read_tcp_flows(TableReader& table) {
  TcpFlowParameters flows{.count = table.get_integer("tcp_flow_count", {0, kMaxTcpFlowCount}, 0)};
  if (flows.count == 0) return flows;
  flows.algorithm = table.get_choice<TcpAlgorithm>("tcp_algorithm", {"cubic", "bbr"}, TcpAlgorithm::kCubic);
  if (table.has_key("tcp_start_s")) flows.start_time = table.get_seconds("tcp_start_s");
  if (!table.has_key("tcp_on_s")) return flows;
  flows.on_time = from_seconds(table.get_number("tcp_on_s", kCycleIntervalLimits));
  if (table.has_key("tcp_off_s"))
    flows.off_time = from_seconds(table.get_number("tcp_off_s", kCycleIntervalLimits));
  return flows;
}

Duration sample_milliseconds(const Interval& interval, Random& random) {
  return Duration(std::llround(1e6 * interval.sample_log_uniform(random)));
}

MultiplierCycle sample_cycle(const std::vector<double>& multipliers, const Interval& interval_s,
                             Random& random) {
  if (multipliers.empty()) return {};
  return {multipliers, from_seconds(interval_s.sample_log_uniform(random)),
          random.sample_below(multipliers.size())};
}

}  // namespace

LinkClass read_link_class(TableReader table) {
  table.reject_unknown_keys({"downlink_mbps",
                             "uplink_mbps",
                             "rtt_ms",
                             "jitter_ms",
                             "loss_model",
                             "loss_rate",
                             "mean_burst_packets",
                             "buffer_ms",
                             "queue",
                             "ecn",
                             "mtu_bytes",
                             "nat",
                             "metered",
                             "udp",
                             "rate_multipliers",
                             "rate_interval_s",
                             "rtt_multipliers",
                             "rtt_interval_s",
                             "cross_traffic_mbps",
                             "tcp_flow_count",
                             "tcp_algorithm",
                             "tcp_start_s",
                             "tcp_on_s",
                             "tcp_off_s",
                             "policer_mbps",
                             "policer_burst_bytes",
                             "reorder_rate",
                             "reorder_delay_ms",
                             "duplicate_rate",
                             "corruption_rate",
                             "truncation_rate"});
  LinkClass link_class{
      .downlink_mbps = table.get_interval("downlink_mbps", kRateLimits),
      .uplink_mbps = table.get_interval("uplink_mbps", kRateLimits),
      .rtt_ms = table.get_interval("rtt_ms", kMillisecondLimits),
      .jitter_ms = table.get_interval("jitter_ms", kMillisecondLimits, 0),
      .buffer_ms = table.get_interval("buffer_ms", kMillisecondLimits, 50),
      .mtu_bytes = table.get_interval("mtu_bytes", {68, 65'536}, 1500),
      .cross_traffic_mbps = table.get_interval("cross_traffic_mbps", {0, kRateLimits.high}, 0),
      .policer_mbps = table.get_interval("policer_mbps", kRateLimits, kUnlimitedRate),
      .reorder_rate = table.get_interval("reorder_rate", kProbabilityLimits, 0),
      .duplicate_rate = table.get_interval("duplicate_rate", kProbabilityLimits, 0),
      .corruption_rate = table.get_interval("corruption_rate", kProbabilityLimits, 0),
      .truncation_rate = table.get_interval("truncation_rate", kProbabilityLimits, 0),
      .queue = table.get_choice<QueueKind>("queue", kQueueNames, QueueKind::kFifo),
      .has_ecn = table.get_flag("ecn"),
      .has_nat = table.get_flag("nat"),
      .is_metered = table.get_flag("metered"),
      .is_udp_blocked = table.get_choice<bool>("udp", {"allowed", "blocked"}, false)};
  if (link_class.has_ecn && link_class.queue == QueueKind::kFifo)
    table.add_warning("ecn", "has no effect with queue = \"fifo\"");
  read_loss(table, link_class);
  read_cycles(table, link_class);
  link_class.tcp_flows = read_tcp_flows(table);
  if (table.has_key("policer_mbps")) {
    link_class.policer_burst_bytes = table.get_interval("policer_burst_bytes", {1500, 1e12}, 65'536);
  }
  if (link_class.reorder_rate.high > 0) {
    link_class.reorder_delay_ms = table.get_interval("reorder_delay_ms", kMillisecondLimits);
  }
  table.warn_about_unread_keys();
  return link_class;
}

LinkParameters sample_link(const LinkClass& link_class, Random& random) {
  DirectionParameters uplink;
  uplink.rate_bps = 1e6 * link_class.uplink_mbps.sample_log_uniform(random);
  uplink.delay = sample_milliseconds(link_class.rtt_ms, random) / 2;
  uplink.jitter = sample_milliseconds(link_class.jitter_ms, random);
  uplink.loss_model = link_class.loss_model;
  uplink.loss_rate = link_class.loss_rate.sample_log_uniform(random);
  uplink.mean_burst_packets = link_class.mean_burst_packets.sample_log_uniform(random);
  uplink.buffer = sample_milliseconds(link_class.buffer_ms, random);
  uplink.queue = link_class.queue;
  uplink.has_ecn = link_class.has_ecn;
  uplink.mtu_bytes = static_cast<size_t>(link_class.mtu_bytes.sample_log_uniform(random));
  uplink.reorder_rate = link_class.reorder_rate.sample_log_uniform(random);
  uplink.reorder_delay = sample_milliseconds(link_class.reorder_delay_ms, random);
  uplink.duplicate_rate = link_class.duplicate_rate.sample_log_uniform(random);
  uplink.corruption_rate = link_class.corruption_rate.sample_log_uniform(random);
  uplink.truncation_rate = link_class.truncation_rate.sample_log_uniform(random);
  uplink.delay_cycle = sample_cycle(link_class.rtt_multipliers, link_class.rtt_interval_s, random);
  DirectionParameters downlink = uplink;
  downlink.rate_bps = 1e6 * link_class.downlink_mbps.sample_log_uniform(random);
  downlink.rate_cycle = sample_cycle(link_class.rate_multipliers, link_class.rate_interval_s, random);
  downlink.cross_traffic_bps = 1e6 * link_class.cross_traffic_mbps.sample_log_uniform(random);
  downlink.tcp_flows = link_class.tcp_flows;
  downlink.policer_rate_bps = 1e6 * link_class.policer_mbps.sample_log_uniform(random);
  downlink.policer_burst_bytes = link_class.policer_burst_bytes.sample_log_uniform(random);
  return {std::move(downlink), std::move(uplink), link_class.has_nat, link_class.is_metered,
          link_class.is_udp_blocked};
}

}  // namespace rankcast::testbed
