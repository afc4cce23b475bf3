// [[criteria]].
#include "testbed/scenario/sections.hpp"

namespace rankcast::testbed {
namespace {

constexpr std::array kMetricNames = {"corrupt_output_count",
                                     "partial_output_count",
                                     "unexpected_result_count",
                                     "unexpected_publish_result_count",
                                     "unscheduled_exit_count",
                                     "completion_time_s",
                                     "stretch",
                                     "fair_stretch",
                                     "pooled_stretch",
                                     "ordered_mean_ratio",
                                     "last_finish_ratio",
                                     "error_latency_s",
                                     "recovery_time_s",
                                     "receive_amplification",
                                     "send_amplification",
                                     "remote_byte_ratio",
                                     "metered_byte_ratio",
                                     "uplink_ratio",
                                     "uplink_burst_ratio",
                                     "non_innovative_ratio",
                                     "origin_amplification",
                                     "origin_offload_ratio",
                                     "router_ingress_amplification",
                                     "group_ingress_amplification",
                                     "queue_delay_p95_ms",
                                     "congestion_drop_ratio",
                                     "link_utilization",
                                     "client_peak_rss_mib",
                                     "router_peak_rss_mib",
                                     "residual_pending_entry_count",
                                     "goodput_gbps_per_router_core"};

constexpr std::array kStatisticNames = {"mean", "max", "p50", "p95", "p99"};

constexpr Interval kAnyNumber{-std::numeric_limits<double>::infinity(),
                              std::numeric_limits<double>::infinity()};

}  // namespace

std::string_view to_string(Statistic statistic) { return kStatisticNames[static_cast<size_t>(statistic)]; }

void expand_criterion(TableReader& table, ExpansionState& state) {
  table.reject_unknown_keys({"metric", "statistic", "min", "max", "groups"});
  Criterion criterion{.metric = kMetricNames[table.get_choice<size_t>("metric", kMetricNames)],
                      .group_indices = table.get_choices("groups", list_names(state.scenario.groups))};
  if (table.has_key("statistic"))
    criterion.statistic = table.get_choice<Statistic>("statistic", kStatisticNames);
  if (table.has_key("min")) criterion.min = table.get_number("min", kAnyNumber);
  if (table.has_key("max")) criterion.max = table.get_number("max", kAnyNumber);
  if (!criterion.min && !criterion.max) table.throw_error("max", "or \"criteria.min\" is required");
  if (criterion.min && criterion.max && *criterion.min > *criterion.max)
    table.throw_error("min", "exceeds max");
  state.scenario.criteria.push_back(std::move(criterion));
}

}  // namespace rankcast::testbed
