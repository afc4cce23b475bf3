#include "testbed/report/tables.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "config/units.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kMaxListedRows = 10;

std::string describe_outcomes(const RunRecord& record) {
  std::map<Outcome, size_t> counts;
  for (const ClientRecord& client : record.clients) ++counts[client.outcome];
  std::string text;
  for (const auto& [outcome, count] : counts)
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", count, to_string(outcome));
  return text.empty() ? "none" : text;
}

std::string describe_goodput(const Scenario& scenario, const RunRecord& record) {
  uint64_t completed_bytes = 0;
  for (const ClientRecord& client : record.clients) {
    if (client.outcome != Outcome::kSuccess) continue;
    completed_bytes += scenario.objects[scenario.hosts[client.client_index].fetch.object_index].size_bytes;
  }
  const double rate_bps = record.end_s > 0 ? 8 * static_cast<double>(completed_bytes) / record.end_s : 0;
  return fmt::format("{} in {:.1f} s, {}", format_size(completed_bytes), record.end_s, format_rate(rate_bps));
}

std::string describe_emulators(const RunRecord& record) {
  const EmulatorRecord total = sum_emulators(record.emulators);
  return fmt::format("{} packets, {} dropped unintentionally, p99 lag {:.1f} ms, {:.1f} CPU s",
                     total.packet_count, total.unintended_drop_count, total.get_lag_p99_ms(), total.cpu_s);
}

std::string describe_shards(const RunRecord& record) {
  const auto slowest = std::ranges::max_element(record.emulators, {}, &EmulatorRecord::get_lag_p99_ms);
  const auto is_over_limit = [](const EmulatorRecord& emulator) {
    return !list_invalid_reasons(emulator).empty();
  };
  return fmt::format(
      "{}, of which {} exceed the drop or lag limit; shard {} has the largest p99 lag, {:.1f} ms; {} crossed "
      "between them",
      record.emulators.size(), std::ranges::count_if(record.emulators, is_over_limit), slowest->shard_index,
      slowest->get_lag_p99_ms(), format_size(sum_emulators(record.emulators).tunnel_bytes));
}

std::string describe_criterion(const Scenario& scenario, const Criterion& criterion) {
  std::string text = criterion.metric;
  if (criterion.statistic) text += fmt::format(" {}", to_string(*criterion.statistic));
  for (const size_t index : criterion.group_indices)
    text += fmt::format(" [{}]", scenario.groups[index].name);
  return text;
}

std::string describe_bounds(const Criterion& criterion) {
  if (criterion.min && criterion.max) return fmt::format("{} to {}", *criterion.min, *criterion.max);
  if (criterion.min) return fmt::format(">= {}", *criterion.min);
  return fmt::format("<= {}", criterion.max.value_or(kInfinity));
}

std::string describe_result(Outcome outcome, std::string error_message) {
  std::ranges::replace(error_message, '\n', ';');
  return fmt::format("{}{}{}", to_string(outcome), error_message.empty() ? "" : ": ", error_message);
}

std::string format_optional_number(std::optional<double> value) {
  return value ? format_number(*value) : "-";
}

}  // namespace

std::map<std::string, LinkClassTraffic> sum_link_class_traffic(const Scenario& scenario,
                                                               const RunRecord& record) {
  std::map<std::string, LinkClassTraffic> classes;
  for (const ClientRecord& client : record.clients) {
    for (size_t index = 0; index < client.interfaces.size(); ++index) {
      const ScenarioLink& link = scenario.links[scenario.hosts[client.client_index].link_indices[index]];
      LinkClassTraffic& traffic = classes[scenario.link_class_names[link.class_index]];
      traffic.is_metered = link.parameters.is_metered;
      traffic.bytes_received += client.interfaces[index].bytes_received;
      traffic.bytes_sent += client.interfaces[index].bytes_sent;
    }
  }
  return classes;
}

Table make_overview_table(const Scenario& scenario, const RunRecord& record) {
  const auto count_hosts = [&](HostRole role) {
    return std::ranges::count(scenario.hosts, role, &ScenarioHost::role);
  };
  Table table{
      {"scenario", scenario.name},
      {"back end", fmt::format("{}, seed {}, {:.1f} s of wall time",
                               record.back_end == BackEnd::kRun ? "real processes" : "simulated", record.seed,
                               record.wall_time_s)},
      {"hosts", fmt::format("origins {}, routers {}, clients {}", count_hosts(HostRole::kOrigin),
                            count_hosts(HostRole::kRouter), count_hosts(HostRole::kClient))},
      {"fetches", describe_outcomes(record)},
      {"completed", describe_goodput(scenario, record)},
  };
  for (const auto& [name, traffic] : sum_link_class_traffic(scenario, record)) {
    table.push_back({traffic.is_metered ? "metered links" : "links",
                     fmt::format("{}: {} received, {} sent", name, format_size(traffic.bytes_received),
                                 format_size(traffic.bytes_sent))});
  }
  if (!record.emulators.empty()) table.push_back({"emulator", describe_emulators(record)});
  if (record.emulators.size() > 1) table.push_back({"shards", describe_shards(record)});
  for (const std::string& note : record.notes) table.push_back({"note", note});
  return table;
}

Table make_metric_table(const Evaluation& evaluation) {
  Table table{{"metric", "value or mean", "p50", "p95", "p99", "max"}};
  for (const auto& [name, samples] : evaluation.metrics) {
    if (samples.empty()) continue;
    std::vector<std::string>& row = table.emplace_back(1, std::string(name));
    for (const Statistic statistic :
         std::span(kReportedStatistics).first(samples.size() == 1 ? 1 : kReportedStatistics.size())) {
      row.push_back(format_number(compute_statistic(samples, statistic)));
    }
  }
  return table;
}

Table make_node_table(const Scenario& scenario, const RunRecord& record) {
  std::map<size_t, NodeRecord> groups;
  for (const NodeRecord& node : record.nodes) {
    NodeRecord& total = groups[scenario.hosts[node.node_index].group_index];
    total.bytes_sent += node.bytes_sent;
    total.bytes_received_from_nodes += node.bytes_received_from_nodes;
    total.peak_pending_entries = std::max(total.peak_pending_entries, node.peak_pending_entries);
    total.peak_rss_mib = std::max(total.peak_rss_mib, node.peak_rss_mib);
    if (node.cpu_s) total.cpu_s = total.cpu_s.value_or(0) + *node.cpu_s;
  }
  Table table{
      {"node group", "count", "sent", "received from nodes", "largest PIT", "largest RSS MiB", "CPU s"}};
  for (const auto& [index, total] : groups) {
    table.push_back({scenario.groups[index].name, std::to_string(scenario.groups[index].count),
                     format_size(total.bytes_sent), format_size(total.bytes_received_from_nodes),
                     std::to_string(total.peak_pending_entries), format_optional_number(total.peak_rss_mib),
                     format_optional_number(total.cpu_s)});
  }
  return table;
}

Table make_criteria_table(const Scenario& scenario, const Evaluation& evaluation) {
  constexpr std::array kStatusLabels{"PASS", "FAIL", "SKIP"};
  Table table{{"result", "criterion", "value", "limit"}};
  for (const CriterionResult& result : evaluation.criteria) {
    table.push_back(
        {kStatusLabels.at(static_cast<size_t>(result.status)), describe_criterion(scenario, result.criterion),
         result.value ? format_number(*result.value) : result.note, describe_bounds(result.criterion)});
  }
  return table;
}

Table make_slowest_client_table(const Scenario& scenario, const RunRecord& record,
                                const Evaluation& evaluation) {
  const auto get_stretch = [&](size_t index) {
    return compute_stretch(scenario, record.clients[index], evaluation.ideal_fetches[index]);
  };
  std::vector<size_t> indices(record.clients.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::erase_if(indices, [&](size_t index) { return record.clients[index].outcome != Outcome::kSuccess; });
  std::ranges::stable_sort(indices, std::greater{}, get_stretch);
  indices.resize(std::min(indices.size(), kMaxListedRows));

  Table table{{"client", "stretch", "arrival s", "completion time s", "ideal time s", "received"}};
  for (const size_t index : indices) {
    const ClientRecord& client = record.clients[index];
    const ScenarioHost& host = scenario.hosts[client.client_index];
    std::vector<std::string> sources(client.interfaces.size());
    std::ranges::transform(client.interfaces, host.link_indices, sources.begin(),
                           [&](const InterfaceRecord& interface, size_t link_index) {
                             return fmt::format(
                                 "{} from {}", format_size(interface.bytes_received),
                                 scenario.get_host_name(scenario.links[link_index].upstream_host_index));
                           });
    table.push_back({scenario.get_host_name(client.client_index), format_number(get_stretch(index)),
                     format_number(to_seconds(host.fetch.arrival_time)),
                     format_number(get_completion_time_s(scenario, client)),
                     format_number(evaluation.ideal_fetches[index].ideal_time_s),
                     fmt::format("{}", fmt::join(sources, ", "))});
  }
  return table;
}

Table make_problem_table(const Scenario& scenario, const RunRecord& record, const Evaluation& evaluation) {
  std::map<std::string, std::vector<std::string>> problems{{"invalid run", evaluation.invalid_reasons},
                                                           {"unscheduled exit", record.unscheduled_exits}};
  for (const ClientRecord& client : record.clients) {
    const std::string name = scenario.get_host_name(client.client_index);
    if (client.has_corrupt_output) problems["corrupt output"].push_back(name);
    if (client.has_partial_output) problems["partial output"].push_back(name);
    if (!has_expected_outcome(scenario, client))
      problems["unexpected result"].push_back(name + ": " +
                                              describe_result(client.outcome, client.error_message));
  }
  for (const PublishRecord& publish : record.publishes) {
    if (publish.outcome == Outcome::kSuccess) continue;
    problems["failed publish"].push_back(scenario.objects[publish.object_index].name + ": " +
                                         describe_result(publish.outcome, publish.error_message));
  }
  Table table{{"problem", "details"}};
  for (const auto& [kind, details] : problems) {
    const size_t listed_count = std::min(details.size(), kMaxListedRows);
    for (const std::string& detail : std::span(details).first(listed_count)) table.push_back({kind, detail});
    if (details.size() > listed_count)
      table.push_back({kind, fmt::format("and {} more", details.size() - listed_count)});
  }
  return table;
}

std::string format_number(double value) {
  return std::abs(value) >= 1000 ? fmt::format("{:.0f}", value) : fmt::format("{:.4g}", value);
}

std::string describe_verdict(const Evaluation& evaluation) {
  const auto count_criteria = [&](CriterionStatus status) {
    return std::ranges::count(evaluation.criteria, status, &CriterionResult::status);
  };
  std::string text = fmt::format("{}: {} of {} criteria hold", to_string(evaluation.verdict),
                                 count_criteria(CriterionStatus::kPassed), evaluation.criteria.size());
  if (const auto count = count_criteria(CriterionStatus::kSkipped); count > 0)
    text += fmt::format(", {} skipped", count);
  if (evaluation.verdict == Verdict::kInvalidRun)
    text += ", but the emulator was the bottleneck; use more idle cores or lower rates";
  return text;
}

std::string describe_fault(const Scenario& scenario, const Fault& fault) {
  std::string text(to_string(fault.action));
  if (!fault.host_indices.empty())
    text += fmt::format(" {}", scenario.get_host_name(fault.host_indices.front()));
  if (fault.host_indices.size() > 1) text += fmt::format(" and {} more", fault.host_indices.size() - 1);
  return text;
}

std::string_view to_string(Verdict verdict) {
  if (verdict == Verdict::kInvalidRun) return "invalid";
  return verdict == Verdict::kPassed ? "passed" : "failed";
}

}  // namespace rankcast::testbed
