#include "testbed/report/wait_causes.hpp"

#include <algorithm>

namespace rankcast::testbed {
namespace {

/// A link that transmits this share of its capacity is full.
constexpr double kFullUtilization = 0.9;

template <class Number>
double get_element(const std::vector<Number>& values, size_t index) {
  return index < values.size() ? static_cast<double>(values[index]) : 0;
}

double sum_own_rates_bps(const Scenario& scenario, const ScenarioHost& client, Duration time) {
  double rate_bps = 0;
  for (const size_t link_index : client.link_indices) {
    const ScenarioLink& link = scenario.links[link_index];
    if (!link.is_backup) rate_bps += link.parameters.downlink.get_capacity_bps(time);
  }
  return rate_bps;
}

}  // namespace

std::string_view describe_time_use(TimeUse use) {
  constexpr std::array<std::string_view, kTimeUseCount> kDescriptions{
      "receiving at the rate of its own links",
      "waiting for the name and the first byte",
      "verifying and installing after the last byte",
      "waiting in its router's order",
      "waiting while its router was down or cut off",
      "waiting while its shared link was full",
      "waiting while its router's port was full",
      "waiting while its router was fetching",
      "waiting for anything else"};
  return kDescriptions.at(static_cast<size_t>(use));
}

double ConditionTimeline::integrate_to(double time_s) const {
  const double position =
      std::clamp(time_s / kSeriesIntervalS, 0.0, static_cast<double>(get_interval_count()));
  const auto index = static_cast<size_t>(position);
  const double step = index < get_interval_count() ? counts_[index + 1] - counts_[index] : 0;
  return (counts_[index] + (step * (position - static_cast<double>(index)))) * kSeriesIntervalS;
}

WaitCauses::WaitCauses(const Scenario& scenario, const RunRecord& record)
    : scenario_(&scenario), record_(&record), full_links_(scenario.shared_links.size()) {
  CapacityModel capacities(scenario, record);
  failed_nodes_.resize(capacities.get_faults().get_node_count());
  fetching_nodes_.resize(failed_nodes_.size());
  std::vector<size_t> origin_indices;
  for (size_t index = 0; index < failed_nodes_.size(); ++index) {
    if (scenario.hosts[index].role == HostRole::kOrigin) origin_indices.push_back(index);
  }
  size_t interval_index = 0;
  const auto get_middle_s = [&] { return (static_cast<double>(interval_index) + 0.5) * kSeriesIntervalS; };
  const double end_s = record.end_s + kSeriesIntervalS;
  capacities.sweep_timeline([&](Duration end_time) {
    const std::vector<bool> is_reachable = capacities.get_faults().find_reachable_nodes(origin_indices);
    for (; get_middle_s() < std::min(to_seconds(end_time), end_s); ++interval_index) {
      for (size_t index = 0; index < failed_nodes_.size(); ++index)
        failed_nodes_[index].append_interval(!is_reachable[index]);
      append_interval(capacities, interval_index);
    }
    return get_middle_s() < end_s;
  });
}

void WaitCauses::append_interval(const CapacityModel& capacities, size_t interval_index) {
  for (const NodeRecord& node : record_->nodes)
    fetching_nodes_[node.node_index].append_interval(get_element(node.pending_entries, interval_index) > 0);
  const Duration time = from_seconds((static_cast<double>(interval_index) + 0.5) * kSeriesIntervalS);
  for (const SharedLinkRecord& link : record_->shared_links) {
    const DirectionParameters& downlink = scenario_->shared_links[link.link_index].parameters.downlink;
    const size_t index = interval_index - link.first_interval_index;
    const double rate_bps =
        8 * (get_element(link.transmitted_bytes, index) + get_element(link.tcp_flow_bytes, index)) /
        kSeriesIntervalS;
    const double capacity_bps =
        downlink.get_capacity_bps(time, capacities.get_faults().get_shared_link_rate_factor(link.link_index));
    full_links_[link.link_index].append_interval(rate_bps * (1 - downlink.loss_rate) >=
                                                 kFullUtilization * capacity_bps);
  }
}

TimeUses WaitCauses::measure_causes(const ClientRecord& client, double start_s, double end_s) const {
  TimeUses shares{};
  double total_bytes = 0;
  for (const auto& [link_index, byte_count] : client.link_bytes) {
    const ScenarioLink link = scenario_->make_link(link_index);
    const auto add_share = [&, weight = static_cast<double>(byte_count)](TimeUse use,
                                                                         const ConditionTimeline& timeline) {
      shares[static_cast<size_t>(use)] += weight * timeline.get_share(start_s, end_s);
    };
    add_share(TimeUse::kFault, failed_nodes_[link.upstream_host_index]);
    add_share(TimeUse::kUpstream, fetching_nodes_[link.upstream_host_index]);
    if (link.shared_link_index) add_share(TimeUse::kSharedLink, full_links_[*link.shared_link_index]);
    if (link.egress_link_index) add_share(TimeUse::kPort, full_links_[*link.egress_link_index]);
    total_bytes += static_cast<double>(byte_count);
  }
  for (double& share : shares) share /= std::max(total_bytes, 1.0);
  shares[static_cast<size_t>(TimeUse::kOther)] = 1;
  return shares;
}

TimeUses WaitCauses::divide_time(const ClientRecord& client, double max_time_s) const {
  const ScenarioHost& host = scenario_->hosts[client.client_index];
  const double arrival_s = to_seconds(host.fetch.arrival_time);
  const double end_s = client.outcome == Outcome::kUnfinished ? record_->end_s : client.end_s;
  const auto limit_time = [&](double time_s) {
    return std::max(arrival_s, std::min({time_s, end_s, max_time_s}));
  };
  const double first_byte_s = client.first_byte_s.value_or(end_s);
  const double last_byte_s = client.outcome == Outcome::kSuccess ? client.last_byte_s.value_or(end_s) : end_s;

  TimeUses uses{};
  const auto add_time = [&](TimeUse use, double time_s) { uses[static_cast<size_t>(use)] += time_s; };
  add_time(TimeUse::kInstallation, limit_time(end_s) - limit_time(last_byte_s));
  const ActivityRecord& activity = client.activity;
  for (size_t index = 0; index <= activity.received_bytes.size(); ++index) {
    // The last round covers the time after the last record.
    const double start_s = arrival_s + (static_cast<double>(index) * activity.interval_s);
    const double stop_s = std::min(
        index < activity.received_bytes.size() ? start_s + activity.interval_s : kInfinity, last_byte_s);
    const double counted_s = limit_time(stop_s) - limit_time(start_s);
    if (counted_s <= 0) continue;
    double remaining_s = stop_s - start_s;
    const auto take_time = [&, factor = counted_s / remaining_s](TimeUse use, double time_s) {
      time_s = std::clamp(time_s, 0.0, remaining_s);
      add_time(use, factor * time_s);
      remaining_s -= time_s;
    };
    const double rate_bps = sum_own_rates_bps(*scenario_, host, from_seconds((start_s + stop_s) / 2));
    take_time(TimeUse::kOwnLinks, 8 * get_element(activity.received_bytes, index) / std::max(rate_bps, 1.0));
    take_time(TimeUse::kQueued, get_element(activity.queued_s, index));
    take_time(TimeUse::kStartup,
              std::min(first_byte_s, stop_s) - start_s - get_element(activity.queued_s, index));
    const TimeUses shares = measure_causes(client, start_s, stop_s);
    for (auto use = static_cast<size_t>(TimeUse::kFault); use < kTimeUseCount; ++use)
      take_time(static_cast<TimeUse>(use), shares[use] * remaining_s);
  }
  return uses;
}

std::optional<double> WaitCauses::compute_full_port_share(double end_s) const {
  double share_sum = 0;
  double port_count = 0;
  for (const SharedLinkRecord& link : record_->shared_links) {
    const double start_s = static_cast<double>(link.first_interval_index) * kSeriesIntervalS;
    if (!scenario_->shared_links[link.link_index].is_egress || link.packets_offered == 0 || start_s >= end_s)
      continue;
    share_sum += full_links_[link.link_index].get_share(start_s, end_s);
    ++port_count;
  }
  return port_count > 0 ? std::optional(share_sum / port_count) : std::nullopt;
}

}  // namespace rankcast::testbed
