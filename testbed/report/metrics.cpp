#include "testbed/report/metrics.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

namespace rankcast::testbed {
namespace {

using Samples = std::vector<double>;

constexpr double kStretchAllowanceS = 0.5;
constexpr double kMinPooledFairTimeS = 20;
constexpr double kMinActiveAfterRestoreS = 5;
constexpr size_t kFirstBurstWindowS = 5;
constexpr uint64_t kMinOfferedPacketCount = 1000;

struct Fetch {
  const ClientRecord* record = nullptr;
  const FetchPlan* plan = nullptr;
  const IdealFetch* ideal = nullptr;
  double fair_time_s = 0;
  double pooled_fair_time_s = 0;
  double ordered_time_s = 0;
  double size_bytes = 0;
  double end_s = 0;  ///< The end of the run if the fetch is unfinished.
};

/// Groups narrow only the role that they have, so a router group leaves all clients selected.
bool has_group_of_role(const MetricInput& input, HostRole role) {
  return std::ranges::any_of(input.group_indices,
                             [&](size_t index) { return input.scenario->groups[index].role == role; });
}

bool is_group_selected(const MetricInput& input, size_t group_index) {
  return !has_group_of_role(input, input.scenario->groups[group_index].role) ||
         std::ranges::count(input.group_indices, group_index) > 0;
}

bool is_selected(const MetricInput& input, size_t host_index) {
  return is_group_selected(input, input.scenario->hosts[host_index].group_index);
}

/// Returns the egress and shared links between the selected routers and clients.
std::vector<const SharedLinkRecord*> select_shared_links(const MetricInput& input) {
  std::vector<bool> is_link_selected(input.scenario->shared_links.size());
  for (const ScenarioLink& link : input.scenario->links) {
    if (!is_selected(input, link.upstream_host_index) || !is_selected(input, link.downstream_host_index))
      continue;
    for (const size_t index : link.list_shared_links()) is_link_selected[index] = true;
  }
  std::vector<const SharedLinkRecord*> links;
  for (const SharedLinkRecord& link : input.record->shared_links) {
    if (is_link_selected[link.link_index]) links.push_back(&link);
  }
  return links;
}

std::vector<Fetch> select_fetches(const MetricInput& input) {
  std::vector<Fetch> fetches;
  for (size_t index = 0; index < input.record->clients.size(); ++index) {
    const ClientRecord& client = input.record->clients[index];
    if (!is_selected(input, client.client_index)) continue;
    const FetchPlan& plan = input.scenario->hosts[client.client_index].fetch;
    fetches.push_back({&client, &plan, &input.ideal_fetches[index], input.fair_schedule->fair_times_s[index],
                       input.limits->pooled_fair_times_s[index], input.limits->ordered_times_s[index],
                       static_cast<double>(input.scenario->objects[plan.object_index].size_bytes),
                       client.outcome == Outcome::kUnfinished ? input.record->end_s : client.end_s});
  }
  return fetches;
}

/// Without explicit groups, leaves out the fetches that were expected to fail and did.
std::vector<Fetch> select_timed_fetches(const MetricInput& input) {
  std::vector<Fetch> fetches = select_fetches(input);
  if (has_group_of_role(input, HostRole::kClient)) return fetches;
  std::erase_if(fetches, [&](const Fetch& fetch) {
    return fetch.record->outcome != Outcome::kSuccess && has_expected_outcome(*input.scenario, *fetch.record);
  });
  return fetches;
}

std::vector<const NodeRecord*> select_nodes(const MetricInput& input, HostRole role) {
  std::vector<const NodeRecord*> nodes;
  for (const NodeRecord& node : input.record->nodes) {
    if (input.scenario->hosts[node.node_index].role == role && is_selected(input, node.node_index))
      nodes.push_back(&node);
  }
  return nodes;
}

/// `get_sample` returns a number, or an optional number.
template <class Element, class Function>
Samples map_samples(const std::vector<Element>& elements, const Function& get_sample) {
  Samples samples;
  for (const Element& element : elements) {
    if (const std::optional<double> sample = std::invoke(get_sample, element)) samples.push_back(*sample);
  }
  return samples;
}

double sum_samples(std::span<const double> samples) {
  return std::accumulate(samples.begin(), samples.end(), 0.0);
}

Samples divide_samples(Samples samples, double divisor) {
  if (divisor <= 0) return {};
  for (double& sample : samples) sample /= divisor;
  return samples;
}

template <class Predicate>
Samples count_fetches(const MetricInput& input, const Predicate& predicate) {
  return {static_cast<double>(std::ranges::count_if(select_fetches(input), predicate, &Fetch::record))};
}

double sum_completed_bytes(const MetricInput& input) {
  return sum_samples(map_samples(select_fetches(input), [](const Fetch& fetch) {
    return fetch.record->outcome == Outcome::kSuccess ? fetch.size_bytes : 0;
  }));
}

double sum_distinct_requested_bytes(const MetricInput& input) {
  std::set<size_t> object_indices;
  return sum_samples(map_samples(select_fetches(input), [&](const Fetch& fetch) {
    return object_indices.insert(fetch.plan->object_index).second ? fetch.size_bytes : 0;
  }));
}

double sum_origin_bytes(const MetricInput& input) {
  return sum_samples(map_samples(select_nodes(input, HostRole::kOrigin), &NodeRecord::bytes_sent));
}

Samples count_corrupt_outputs(const MetricInput& input) {
  return count_fetches(input, &ClientRecord::has_corrupt_output);
}
Samples count_partial_outputs(const MetricInput& input) {
  return count_fetches(input, &ClientRecord::has_partial_output);
}

Samples count_unexpected_results(const MetricInput& input) {
  return count_fetches(
      input, [&](const ClientRecord* client) { return !has_expected_outcome(*input.scenario, *client); });
}

Samples count_unexpected_publish_results(const MetricInput& input) {
  std::vector<Outcome> outcomes(input.scenario->objects.size(), Outcome::kUnfinished);
  for (const PublishRecord& publish : input.record->publishes)
    outcomes[publish.object_index] = publish.outcome;
  double count = 0;
  for (size_t index = 0; index < outcomes.size(); ++index) {
    const auto& publish =
        input.scenario->contents[input.scenario->objects[index].content_index].timed_publish;
    if (!publish) continue;
    const bool is_success = outcomes[index] == Outcome::kSuccess;
    if (outcomes[index] == Outcome::kUnfinished || is_success != publish->is_success_expected) ++count;
  }
  return {count};
}

Samples count_unscheduled_exits(const MetricInput& input) {
  return {static_cast<double>(input.record->unscheduled_exits.size())};
}

Samples collect_completion_times(const MetricInput& input) {
  return map_samples(select_timed_fetches(input), [&](const Fetch& fetch) {
    return get_completion_time_s(*input.scenario, *fetch.record);
  });
}

Samples collect_stretches(const MetricInput& input) {
  return map_samples(select_timed_fetches(input), [&](const Fetch& fetch) {
    return compute_stretch(*input.scenario, *fetch.record, *fetch.ideal);
  });
}

Samples collect_fair_stretches(const MetricInput& input) {
  return map_samples(select_timed_fetches(input), [&](const Fetch& fetch) {
    return compute_fair_stretch(*input.scenario, *fetch.record, fetch.fair_time_s);
  });
}

Samples collect_pooled_stretches(const MetricInput& input) {
  return map_samples(select_timed_fetches(input), [&](const Fetch& fetch) -> std::optional<double> {
    if (fetch.pooled_fair_time_s < kMinPooledFairTimeS) return std::nullopt;
    return compute_fair_stretch(*input.scenario, *fetch.record, fetch.pooled_fair_time_s);
  });
}

Samples divide_crowd_times(const MetricInput& input, double CrowdTimes::* measured,
                           double CrowdTimes::* limit) {
  const std::optional<CrowdTimes> times = compute_crowd_times(input);
  if (!times) return {};
  return std::isinf(*times.*measured) ? Samples{kInfinity}
                                      : divide_samples({*times.*measured}, *times.*limit);
}

Samples compute_ordered_mean_ratio(const MetricInput& input) {
  return divide_crowd_times(input, &CrowdTimes::mean_s, &CrowdTimes::ordered_mean_s);
}

Samples compute_last_finish_ratio(const MetricInput& input) {
  return divide_crowd_times(input, &CrowdTimes::duration_s, &CrowdTimes::pooled_fair_duration_s);
}

Samples compute_metered_byte_ratio(const MetricInput& input) {
  double metered_bytes = 0;
  double total_bytes = 0;
  for (const Fetch& fetch : select_fetches(input)) {
    const std::vector<size_t>& link_indices = input.scenario->hosts[fetch.record->client_index].link_indices;
    for (size_t index = 0; index < fetch.record->interfaces.size(); ++index) {
      const auto byte_count = static_cast<double>(fetch.record->interfaces[index].bytes_received);
      total_bytes += byte_count;
      if (input.scenario->links[link_indices[index]].parameters.is_metered) metered_bytes += byte_count;
    }
  }
  return divide_samples({metered_bytes}, total_bytes);
}

Samples collect_error_latencies(const MetricInput& input) {
  return map_samples(select_fetches(input), [](const Fetch& fetch) -> std::optional<double> {
    const Outcome outcome = fetch.record->outcome;
    if (outcome == Outcome::kUnavailable || outcome == Outcome::kError)
      return fetch.end_s - fetch.ideal->last_path_loss_s;
    if (outcome == Outcome::kUnfinished && fetch.plan->expected_result != ExpectedResult::kSuccess)
      return kInfinity;
    return std::nullopt;
  });
}

Samples collect_recovery_times(const MetricInput& input) {
  Samples samples;
  for (const Fetch& fetch : select_fetches(input)) {
    for (const InterfaceRecord& interface : fetch.record->interfaces) {
      for (const RecoveryRecord& recovery : interface.recoveries) {
        if (fetch.end_s < recovery.restore_s + kMinActiveAfterRestoreS) continue;
        samples.push_back(recovery.recovered_s.value_or(kInfinity) - recovery.restore_s);
      }
    }
  }
  return samples;
}

Samples collect_byte_ratios(const MetricInput& input, uint64_t InterfaceRecord::* byte_count) {
  return map_samples(select_fetches(input), [&](const Fetch& fetch) -> std::optional<double> {
    if (fetch.size_bytes <= 0) return std::nullopt;
    return sum_samples(map_samples(fetch.record->interfaces, byte_count)) / fetch.size_bytes;
  });
}

Samples collect_receive_amplifications(const MetricInput& input) {
  return collect_byte_ratios(input, &InterfaceRecord::bytes_received);
}
Samples collect_uplink_ratios(const MetricInput& input) {
  return collect_byte_ratios(input, &InterfaceRecord::bytes_sent);
}

Samples compute_uplink_burst_ratio(const MetricInput& input) {
  const std::vector<Fetch> fetches = select_fetches(input);
  if (fetches.empty()) return {};
  Samples end_times = map_samples(fetches, &Fetch::end_s);
  std::ranges::sort(end_times);
  const auto window_count = static_cast<size_t>(get_percentile(end_times, 900));
  Samples packet_counts(window_count);
  Samples active_times(window_count);
  for (const Fetch& fetch : fetches) {
    const double arrival_s = to_seconds(fetch.plan->arrival_time);
    for (auto window = static_cast<size_t>(arrival_s); window < window_count; ++window) {
      const auto start_s = static_cast<double>(window);
      if (start_s >= fetch.end_s) break;
      active_times[window] += std::min(fetch.end_s, start_s + 1) - std::max(arrival_s, start_s);
      const size_t index = window - fetch.record->first_packet_second;
      if (index < fetch.record->packets_per_second.size())
        packet_counts[window] += fetch.record->packets_per_second[index];
    }
  }
  Samples rates;
  for (size_t window = kFirstBurstWindowS; window < window_count; ++window) {
    if (active_times[window] > 0)
      rates.push_back(packet_counts[window] / std::max(active_times[window], 1.0));
  }
  if (rates.empty()) return {};
  std::ranges::sort(rates);
  return {rates.back() > 0 ? rates.back() / get_percentile(rates, 500) : 1};
}

Samples collect_non_innovative_ratios(const MetricInput& input) {
  return map_samples(select_fetches(input), [](const Fetch& fetch) -> std::optional<double> {
    if (fetch.record->slices_received == 0) return std::nullopt;
    return static_cast<double>(fetch.record->slices_non_innovative) /
           static_cast<double>(fetch.record->slices_received);
  });
}

Samples compute_origin_amplification(const MetricInput& input) {
  return divide_samples({sum_origin_bytes(input)}, sum_distinct_requested_bytes(input));
}

Samples compute_origin_offload_ratio(const MetricInput& input) {
  const double completed_bytes = sum_completed_bytes(input);
  return divide_samples({completed_bytes - sum_origin_bytes(input)}, completed_bytes);
}

Samples collect_router_ingress_amplifications(const MetricInput& input) {
  return divide_samples(
      map_samples(select_nodes(input, HostRole::kRouter), &NodeRecord::bytes_received_from_nodes),
      sum_distinct_requested_bytes(input));
}

Samples collect_group_ingress_amplifications(const MetricInput& input) {
  std::map<size_t, double> group_bytes;
  for (const NodeRecord* node : select_nodes(input, HostRole::kRouter)) {
    group_bytes[input.scenario->hosts[node->node_index].group_index] +=
        static_cast<double>(node->bytes_received_from_other_groups);
  }
  MetricInput whole_run = input;
  whole_run.group_indices = {};
  const auto byte_counts = std::views::values(group_bytes);
  return divide_samples({byte_counts.begin(), byte_counts.end()}, sum_distinct_requested_bytes(whole_run));
}

Samples compute_remote_byte_ratio(const MetricInput& input) {
  double remote_bytes = 0;
  double discovery_bytes = 0;
  for (const Fetch& fetch : select_fetches(input)) {
    remote_bytes += static_cast<double>(fetch.record->remote_bytes);
    discovery_bytes += static_cast<double>(fetch.record->discovery_bytes);
  }
  return divide_samples({remote_bytes}, discovery_bytes);
}

Samples compute_send_amplification(const MetricInput& input) {
  const Samples byte_counts = map_samples(select_fetches(input), [](const Fetch& fetch) {
    return static_cast<double>(fetch.record->bytes_offered);
  });
  if (byte_counts.empty()) return {};
  const double completed_bytes = sum_completed_bytes(input);
  return {completed_bytes > 0 ? sum_samples(byte_counts) / completed_bytes : kInfinity};
}

Samples collect_congestion_drop_ratios(const MetricInput& input) {
  return map_samples(select_shared_links(input), [](const SharedLinkRecord* link) -> std::optional<double> {
    if (link->packets_offered < kMinOfferedPacketCount) return std::nullopt;
    return static_cast<double>(link->packets_dropped) / static_cast<double>(link->packets_offered);
  });
}

Samples collect_link_utilizations(const MetricInput& input) {
  return map_samples(select_shared_links(input), [&](const SharedLinkRecord* link) {
    return compute_utilization(*link, input.fair_schedule->saturated_periods[link->link_index]);
  });
}

Samples collect_queue_delays(const MetricInput& input) {
  return map_samples(select_fetches(input),
                     [](const Fetch& fetch) { return fetch.record->queue_delay_p95_ms; });
}

Samples collect_client_rss(const MetricInput& input) {
  return map_samples(select_fetches(input), [](const Fetch& fetch) { return fetch.record->peak_rss_mib; });
}

Samples collect_router_rss(const MetricInput& input) {
  return map_samples(select_nodes(input, HostRole::kRouter), &NodeRecord::peak_rss_mib);
}

Samples count_residual_pending_entries(const MetricInput& input) {
  const Samples counts =
      map_samples(select_nodes(input, HostRole::kRouter), &NodeRecord::residual_pending_entries);
  return counts.empty() ? counts : Samples{sum_samples(counts)};
}

Samples compute_goodput_per_router_core(const MetricInput& input) {
  const double cpu_s = sum_samples(map_samples(select_nodes(input, HostRole::kRouter), &NodeRecord::cpu_s));
  return divide_samples({sum_completed_bytes(input) * 8e-9}, cpu_s);
}

using enum MetricKind;
constexpr auto kMetricDefinitions = std::to_array<MetricDefinition>({
    {"corrupt_output_count", kTotal, count_corrupt_outputs},
    {"partial_output_count", kTotal, count_partial_outputs},
    {"unexpected_result_count", kTotal, count_unexpected_results},
    {"unexpected_publish_result_count", kTotal, count_unexpected_publish_results},
    {"unscheduled_exit_count", kTotal, count_unscheduled_exits},
    {"completion_time_s", kPerHost, collect_completion_times},
    {"stretch", kPerHost, collect_stretches},
    {"fair_stretch", kPerHost, collect_fair_stretches},
    {"pooled_stretch", kPerHost, collect_pooled_stretches},
    {"ordered_mean_ratio", kTotal, compute_ordered_mean_ratio},
    {"last_finish_ratio", kTotal, compute_last_finish_ratio},
    {"error_latency_s", kPerEvent, collect_error_latencies},
    {"recovery_time_s", kPerEvent, collect_recovery_times},
    {"receive_amplification", kPerHost, collect_receive_amplifications},
    {"send_amplification", kTotal, compute_send_amplification},
    {"remote_byte_ratio", kTotal, compute_remote_byte_ratio},
    {"metered_byte_ratio", kTotal, compute_metered_byte_ratio},
    {"uplink_ratio", kPerHost, collect_uplink_ratios},
    {"uplink_burst_ratio", kPerEvent, compute_uplink_burst_ratio},
    {"non_innovative_ratio", kPerHost, collect_non_innovative_ratios},
    {"origin_amplification", kTotal, compute_origin_amplification},
    {"origin_offload_ratio", kTotal, compute_origin_offload_ratio},
    {"router_ingress_amplification", kPerHost, collect_router_ingress_amplifications},
    {"group_ingress_amplification", kPerHost, collect_group_ingress_amplifications},
    {"queue_delay_p95_ms", kPerHost, collect_queue_delays},
    {"congestion_drop_ratio", kPerHost, collect_congestion_drop_ratios},
    {"link_utilization", kPerHost, collect_link_utilizations},
    {"client_peak_rss_mib", kResource, collect_client_rss},
    {"router_peak_rss_mib", kResource, collect_router_rss},
    {"residual_pending_entry_count", kTotal, count_residual_pending_entries},
    {"goodput_gbps_per_router_core", kResource, compute_goodput_per_router_core},
});

}  // namespace

std::span<const MetricDefinition> get_metric_definitions() { return kMetricDefinitions; }

std::optional<CrowdTimes> compute_crowd_times(const MetricInput& input) {
  std::vector<Fetch> fetches = select_timed_fetches(input);
  // A partial cache can complete a fetch that the limits cannot. Its infinite limit would hide all others.
  std::erase_if(fetches, [](const Fetch& fetch) {
    return fetch.record->outcome == Outcome::kSuccess &&
           std::isinf(fetch.pooled_fair_time_s + fetch.ordered_time_s);
  });
  if (fetches.empty()) return std::nullopt;
  const auto get_arrival_s = [](const Fetch& fetch) { return to_seconds(fetch.plan->arrival_time); };
  const double first_arrival_s = std::ranges::min(map_samples(fetches, get_arrival_s));
  const auto count = static_cast<double>(fetches.size());
  CrowdTimes times;
  for (const Fetch& fetch : fetches) {
    const double time_s = get_completion_time_s(*input.scenario, *fetch.record);
    const double start_s = get_arrival_s(fetch) - first_arrival_s;
    times.mean_s += time_s / count;
    times.pooled_fair_mean_s += fetch.pooled_fair_time_s / count;
    times.ordered_mean_s += fetch.ordered_time_s / count;
    times.duration_s = std::max(times.duration_s, start_s + time_s);
    times.pooled_fair_duration_s = std::max(times.pooled_fair_duration_s, start_s + fetch.pooled_fair_time_s);
  }
  return times;
}

double get_percentile(std::span<const double> sorted_samples, size_t per_mille) {
  const size_t rank = ((sorted_samples.size() * per_mille) + 999) / 1000;
  return sorted_samples[std::max<size_t>(rank, 1) - 1];
}

double compute_statistic(std::span<const double> sorted_samples, Statistic statistic) {
  switch (statistic) {
    case Statistic::kMean:
      return sum_samples(sorted_samples) / static_cast<double>(sorted_samples.size());
    case Statistic::kP50:
      return get_percentile(sorted_samples, 500);
    case Statistic::kP95:
      return get_percentile(sorted_samples, 950);
    case Statistic::kP99:
      return get_percentile(sorted_samples, 990);
    case Statistic::kMax:
      break;
  }
  return sorted_samples.back();
}

double get_completion_time_s(const Scenario& scenario, const ClientRecord& client) {
  if (client.outcome != Outcome::kSuccess || client.has_corrupt_output || client.has_partial_output)
    return kInfinity;
  return client.end_s - to_seconds(scenario.hosts[client.client_index].fetch.arrival_time);
}

double compute_stretch(const Scenario& scenario, const ClientRecord& client, const IdealFetch& ideal) {
  const double completion_time_s = get_completion_time_s(scenario, client);
  return std::isinf(completion_time_s) ? kInfinity
                                       : completion_time_s / (ideal.ideal_time_s + kStretchAllowanceS);
}

std::optional<double> compute_fair_stretch(const Scenario& scenario, const ClientRecord& client,
                                           double fair_time_s) {
  const double completion_time_s = get_completion_time_s(scenario, client);
  if (std::isinf(completion_time_s)) return kInfinity;
  return fair_time_s > 0 ? std::optional(completion_time_s / fair_time_s) : std::nullopt;
}

bool has_expected_outcome(const Scenario& scenario, const ClientRecord& client) {
  using enum ExpectedResult;
  const ExpectedResult expected = scenario.hosts[client.client_index].fetch.expected_result;
  switch (client.outcome) {
    case Outcome::kSuccess:
      return expected == kSuccess || expected == kSuccessOrUnavailable;
    case Outcome::kUnavailable:
      return expected == kUnavailable || expected == kSuccessOrUnavailable || expected == kError;
    case Outcome::kError:
      return expected == kError;
    case Outcome::kCancelled:
      return expected == kCancelled;
    case Outcome::kUnfinished:
      break;
  }
  return false;
}

}  // namespace rankcast::testbed
