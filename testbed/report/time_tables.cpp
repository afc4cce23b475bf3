#include "testbed/report/time_tables.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

#include "testbed/report/wait_causes.hpp"

namespace rankcast::testbed {
namespace {

using Clients = std::vector<const ClientRecord*>;

double get_arrival_s(const Scenario& scenario, const ClientRecord& client) {
  return to_seconds(scenario.hosts[client.client_index].fetch.arrival_time);
}

std::string format_percentage(double part, double total) {
  return total > 0 ? fmt::format("{:.1f}%", 100 * part / total) : "-";
}

Table make_limit_table(const CrowdTimes& times) {
  const auto make_row = [](const char* name, double measured_s, double limit_s, const char* method) {
    return std::vector<std::string>{
        name, format_number(measured_s), format_number(limit_s),
        limit_s > 0 && limit_s < kInfinity ? format_number(measured_s / limit_s) : "-", method};
  };
  return {{"time", "measured s", "limit s", "ratio", "limit"},
          make_row("first arrival to last fetch", times.duration_s, times.pooled_fair_duration_s,
                   "pooled fair schedule"),
          make_row("mean fetch", times.mean_s, times.ordered_mean_s, "ordered schedule"),
          make_row("mean fetch", times.mean_s, times.pooled_fair_mean_s, "pooled fair schedule")};
}

void add_phase_row(Table& table, const char* name, std::vector<double> times_s,
                   std::vector<double> durations_s = {}) {
  if (times_s.empty()) return;
  std::ranges::sort(times_s);
  std::ranges::sort(durations_s);
  std::vector<std::string>& row = table.emplace_back(1, name);
  for (const size_t per_mille : {500, 900, 1000})
    row.push_back(format_number(get_percentile(times_s, per_mille)));
  if (durations_s.empty()) return;
  for (const size_t per_mille : {500, 990})
    row.push_back(format_number(get_percentile(durations_s, per_mille)));
}

void add_origin_row(Table& table, const std::vector<double>& interval_bytes) {
  std::vector<double> total_bytes(interval_bytes.size());
  std::partial_sum(interval_bytes.begin(), interval_bytes.end(), total_bytes.begin());
  if (total_bytes.empty() || total_bytes.back() <= 0) return;
  // Keepalives never end, so the last column has 99%.
  std::vector<std::string>& row = table.emplace_back(1, "origins' bytes sent (last: 99%)");
  for (const double share : {0.5, 0.9, 0.99}) {
    const auto count =
        std::ranges::find_if(total_bytes, [&](double bytes) { return bytes >= share * total_bytes.back(); }) -
        total_bytes.begin() + 1;
    row.push_back(format_number(static_cast<double>(count) * kSeriesIntervalS));
  }
}

std::optional<double> find_installation_s(const ClientRecord& client) {
  return client.outcome == Outcome::kSuccess ? std::optional(client.end_s) : std::nullopt;
}

Table make_phase_table(const Scenario& scenario, const RunRecord& record, const Clients& clients) {
  Table table{{"phase", "50% at s", "90% at s", "last at s", "one fetch: p50 s", "p99 s"}};
  std::vector<double> times_s;
  for (const ClientRecord* client : clients) times_s.push_back(get_arrival_s(scenario, *client));
  add_phase_row(table, "arrived", std::exchange(times_s, {}));

  const auto add_client_phase = [&](const char* name, const auto& find_time_s) {
    std::vector<double> durations_s;
    for (const ClientRecord* client : clients) {
      // A successful fetch can lack a phase: an empty object has no bytes, and a process reports no
      // resolution.
      const std::optional<double> time_s = std::invoke(find_time_s, *client);
      if (!time_s && client->outcome == Outcome::kSuccess) continue;
      times_s.push_back(time_s.value_or(kInfinity));
      durations_s.push_back(times_s.back() - get_arrival_s(scenario, *client));
    }
    add_phase_row(table, name, std::exchange(times_s, {}), std::move(durations_s));
  };
  add_client_phase("name resolved", &ClientRecord::resolved_s);
  add_client_phase("first byte", &ClientRecord::first_byte_s);
  add_client_phase("half", &ClientRecord::half_s);
  add_client_phase("last byte", [](const ClientRecord& client) {
    return client.outcome == Outcome::kSuccess ? client.last_byte_s : std::nullopt;
  });
  add_client_phase("installed", find_installation_s);

  add_origin_row(table, record.series.get_values(Series::kOriginBytesSent));
  for (const NodeRecord& node : record.nodes) {
    if (node.cache_filled_s && scenario.hosts[node.node_index].role == HostRole::kRouter)
      times_s.push_back(*node.cache_filled_s);
  }
  add_phase_row(table, "routers' caches filled", std::exchange(times_s, {}));
  std::map<size_t, double> shard_ends_s;
  for (const ClientRecord* client : clients) {
    double& end_s = shard_ends_s[client->shard_index];
    end_s = std::max(end_s, find_installation_s(*client).value_or(kInfinity));
  }
  std::ranges::copy(std::views::values(shard_ends_s), std::back_inserter(times_s));
  if (times_s.size() > 1) add_phase_row(table, "machines' fetches installed", times_s);
  return table;
}

/// The means over some clients.
struct MeanTimes {
  double arrival_s = 0;
  TimeUses uses{};
};

MeanTimes compute_mean_times(const Scenario& scenario, const WaitCauses& causes,
                             std::span<const ClientRecord* const> clients, double max_time_s = kInfinity) {
  MeanTimes means;
  const auto count = static_cast<double>(clients.size());
  for (const ClientRecord* client : clients) {
    means.arrival_s += get_arrival_s(scenario, *client) / count;
    const TimeUses uses = causes.divide_time(*client, max_time_s);
    for (size_t index = 0; index < kTimeUseCount; ++index) means.uses[index] += uses[index] / count;
  }
  return means;
}

Table make_time_use_table(const MeanTimes& early, const MeanTimes& all, const MeanTimes& last) {
  Table table{{"a fetch's time", "until 90% had ended", "mean s", "last 1%: mean s"},
              {"before its arrival", "", format_number(all.arrival_s), format_number(last.arrival_s)}};
  const double total_s = std::accumulate(early.uses.begin(), early.uses.end(), 0.0);
  for (size_t index = 0; index < kTimeUseCount; ++index) {
    table.push_back({std::string(describe_time_use(static_cast<TimeUse>(index))),
                     format_percentage(early.uses[index], total_s), fmt::format("{:.3f}", all.uses[index]),
                     fmt::format("{:.3f}", last.uses[index])});
  }
  return table;
}

/// Names the two largest increases of the last clients' times over the means.
std::string describe_lateness(const MeanTimes& all, const MeanTimes& last) {
  std::vector<std::pair<double, std::string_view>> increases{
      {last.arrival_s - all.arrival_s, "before their arrival"}};
  for (size_t index = 0; index < kTimeUseCount; ++index)
    increases.emplace_back(last.uses[index] - all.uses[index],
                           describe_time_use(static_cast<TimeUse>(index)));
  std::ranges::sort(increases, std::greater{});
  return fmt::format("{:+.1f} s {}; {:+.1f} s {}", increases[0].first, increases[0].second,
                     increases[1].first, increases[1].second);
}

std::string describe_last_clients(const Scenario& scenario, const RunRecord& record,
                                  std::span<const ClientRecord* const> clients) {
  std::map<size_t, double> shard_lags_ms;
  for (const EmulatorRecord& emulator : record.emulators)
    shard_lags_ms[emulator.shard_index] = emulator.get_lag_p99_ms();
  std::map<size_t, size_t> group_counts;
  double lag_sum_ms = 0;
  for (const ClientRecord* client : clients) {
    ++group_counts[scenario.hosts[client->client_index].group_index];
    lag_sum_ms += shard_lags_ms[client->shard_index];
  }
  const auto [group_index, count] =
      *std::ranges::max_element(group_counts, {}, [](const auto& entry) { return entry.second; });
  std::string text =
      fmt::format("{} of {} are in group {}", count, clients.size(), scenario.groups[group_index].name);
  if (record.emulators.size() > 1) {
    text += fmt::format("; their machines' p99 lag is {:.1f} ms on average, and {:.1f} ms overall",
                        lag_sum_ms / static_cast<double>(clients.size()),
                        sum_emulators(record.emulators).get_lag_p99_ms());
  }
  return text;
}

void add_machine_rows(Table& table, const RunRecord& record, double end_s) {
  if (record.emulators.empty()) return;
  CpuTimes total{};
  for (const EmulatorRecord& emulator : record.emulators) {
    const auto count = static_cast<size_t>(
        std::min(end_s / kCpuSampleIntervalS + 1, static_cast<double>(emulator.cpu_times.size())));
    for (const CpuTimes& times : std::span(emulator.cpu_times).first(count))
      std::ranges::transform(times, total, total.begin(), std::plus{});
  }
  const double total_s = std::accumulate(total.begin(), total.end(), 0.0);
  std::vector<std::string> parts;
  parts.reserve(total.size());
  for (size_t index = 0; index < total.size(); ++index)
    parts.push_back(fmt::format("{} {}", kCpuStateNames.at(index), format_percentage(total[index], total_s)));
  table.push_back({"cores until 90% had ended", fmt::format("{}", fmt::join(parts, ", "))});

  double node_cpu_s = 0;
  for (const NodeRecord& node : record.nodes) node_cpu_s += node.cpu_s.value_or(0);
  const double emulator_cpu_s = sum_emulators(record.emulators).cpu_s;
  table.push_back(
      {"CPU time", fmt::format("routers and origins {:.1f} s, emulator and hash_sink clients {:.1f} s",
                               node_cpu_s, emulator_cpu_s)});
}

}  // namespace

TimeTables make_time_tables(const Scenario& scenario, const RunRecord& record, const Evaluation& evaluation) {
  Clients clients;
  for (const ClientRecord& client : record.clients) {
    if (client.outcome == Outcome::kSuccess || !has_expected_outcome(scenario, client))
      clients.push_back(&client);
  }
  if (clients.empty()) return {};
  const auto get_end_s = [&](const ClientRecord* client) {
    return client->outcome == Outcome::kUnfinished ? record.end_s : client->end_s;
  };
  std::ranges::stable_sort(clients, {}, get_end_s);
  const double early_end_s = get_end_s(clients[(((9 * clients.size()) + 9) / 10) - 1]);
  const auto last_clients = std::span(clients).last((clients.size() + 99) / 100);

  const WaitCauses causes(scenario, record);
  const MeanTimes all = compute_mean_times(scenario, causes, clients);
  const MeanTimes last = compute_mean_times(scenario, causes, last_clients);
  TimeTables tables{
      .limits = evaluation.crowd_times ? make_limit_table(*evaluation.crowd_times) : Table{},
      .phases = make_phase_table(scenario, record, clients),
      .time_uses = make_time_use_table(compute_mean_times(scenario, causes, clients, early_end_s), all, last),
      .summary = {{"subject", "finding"},
                  {"the last 1%", describe_last_clients(scenario, record, last_clients)},
                  {"beyond the mean, they spent", describe_lateness(all, last)}}};
  if (const std::optional<double> share = causes.compute_full_port_share(early_end_s))
    tables.summary.push_back(
        {"ports until 90% had ended", format_percentage(*share, 1) + " of the time full"});
  add_machine_rows(tables.summary, record, early_end_s);
  return tables;
}

}  // namespace rankcast::testbed
