// The JSON report. docs/testbed-reports.md describes its fields.
#include <cmath>

#include "cli/output.hpp"
#include "testbed/record/record_json.hpp"
#include "testbed/report/report.hpp"
#include "testbed/report/tables.hpp"

namespace rankcast::testbed {
namespace {

using nlohmann::json;

constexpr int kReportVersion = 1;

/// JSON has no infinity.
json encode_number(double value) { return std::isinf(value) ? json("inf") : json(value); }
json encode_number(std::optional<double> value) { return value ? encode_number(*value) : json(); }

json encode_criterion(const Scenario& scenario, const CriterionResult& result) {
  const Criterion& criterion = result.criterion;
  json object{{"metric", criterion.metric},
              {"value", nullptr},
              {"passed", nullptr},
              {"sample_count", result.sample_count}};
  if (result.value) object["value"] = encode_number(*result.value);
  if (result.status != CriterionStatus::kSkipped)
    object["passed"] = result.status == CriterionStatus::kPassed;
  if (!result.note.empty()) object["note"] = result.note;
  if (criterion.statistic) object["statistic"] = to_string(*criterion.statistic);
  if (criterion.min) object["min"] = *criterion.min;
  if (criterion.max) object["max"] = *criterion.max;
  for (const size_t index : criterion.group_indices) object["groups"].push_back(scenario.groups[index].name);
  return object;
}

json encode_metric(const std::vector<double>& sorted_samples) {
  json object{{"sample_count", sorted_samples.size()}};
  if (sorted_samples.empty()) return object;
  object["min"] = encode_number(sorted_samples.front());
  for (const Statistic statistic : kReportedStatistics) {
    object[std::string(to_string(statistic))] = encode_number(compute_statistic(sorted_samples, statistic));
  }
  return object;
}

/// Returns the random loss from the router to the client, over the egress, shared and access link.
double compute_path_loss_rate(const Scenario& scenario, const ScenarioLink& link) {
  double delivery_rate = 1 - link.parameters.downlink.loss_rate;
  for (const size_t index : link.list_shared_links())
    delivery_rate *= 1 - scenario.shared_links[index].parameters.downlink.loss_rate;
  return 1 - delivery_rate;
}

void annotate_client(json& object, const Scenario& scenario, const ClientRecord& client,
                     const IdealFetch& ideal, double fair_time_s) {
  const ScenarioHost& host = scenario.hosts[client.client_index];
  object["name"] = scenario.get_host_name(client.client_index);
  object["object"] = scenario.objects[host.fetch.object_index].name;
  object["size_bytes"] = scenario.objects[host.fetch.object_index].size_bytes;
  object["arrival_s"] = to_seconds(host.fetch.arrival_time);
  object["completion_time_s"] = encode_number(get_completion_time_s(scenario, client));
  object["ideal_time_s"] = encode_number(ideal.ideal_time_s);
  object["stretch"] = encode_number(compute_stretch(scenario, client, ideal));
  object["fair_time_s"] = encode_number(fair_time_s);
  object["fair_stretch"] = encode_number(compute_fair_stretch(scenario, client, fair_time_s));
  for (size_t index = 0; index < client.interfaces.size(); ++index) {
    const ScenarioLink& link = scenario.links[host.link_indices[index]];
    object["interfaces"][index]["link_class"] = scenario.link_class_names[link.class_index];
    object["interfaces"][index]["capacity_mbps"] = link.parameters.downlink.get_capacity_bps(0s, 1) / 1e6;
    if (link.shared_link_index) object["interfaces"][index]["shared_link_index"] = *link.shared_link_index;
    object["interfaces"][index]["loss_rate"] = compute_path_loss_rate(scenario, link);
    object["interfaces"][index]["router"] = scenario.get_host_name(link.upstream_host_index);
  }
}

void annotate_shared_link(json& object, const Scenario& scenario, const SharedLinkRecord& record,
                          const FairSchedule& schedule) {
  const SharedLink& link = scenario.shared_links[record.link_index];
  object["kind"] = link.is_egress ? "egress" : "shared";
  object["router"] = scenario.get_host_name(link.router_index);
  object["link_class"] = scenario.link_class_names[link.class_index];
  object["downlink_mbps"] = link.parameters.downlink.rate_bps / 1e6;
  object["utilization"] =
      encode_number(compute_utilization(record, schedule.saturated_periods[record.link_index]));
}

json encode_fault_events(const Scenario& scenario, const RunRecord& record) {
  json events = json::array();
  for (const FaultEvent& event : list_fault_events(scenario, record)) {
    const Fault& fault = scenario.faults[event.fault_index];
    json object{{"time_s", to_seconds(event.time)},
                {"action", to_string(fault.action)},
                {"is_revert", event.is_revert}};
    for (const size_t index : fault.host_indices) object["targets"].push_back(scenario.get_host_name(index));
    events.push_back(std::move(object));
  }
  return events;
}

}  // namespace

std::string format_json_report(const Scenario& scenario, const RunRecord& record,
                               const Evaluation& evaluation) {
  json report = encode_record(record);
  report["report_version"] = kReportVersion;
  report["scenario"] = scenario.name;
  report["description"] = scenario.description;
  report["result"] = to_string(evaluation.verdict);
  report["passed"] = evaluation.verdict == Verdict::kPassed;
  report["invalid_reasons"] = evaluation.invalid_reasons;
  report["fault_events"] = encode_fault_events(scenario, record);
  if (const std::optional<CrowdTimes>& times = evaluation.crowd_times) {
    report["limits"] = {{"ordered_mean_s", encode_number(times->ordered_mean_s)},
                        {"pooled_fair_mean_s", encode_number(times->pooled_fair_mean_s)},
                        {"pooled_fair_duration_s", encode_number(times->pooled_fair_duration_s)}};
  }
  report["criteria"] = json::array();
  for (const CriterionResult& result : evaluation.criteria)
    report["criteria"].push_back(encode_criterion(scenario, result));
  for (const auto& [name, samples] : evaluation.metrics)
    report["metrics"][std::string(name)] = encode_metric(samples);
  for (const auto& [name, traffic] : sum_link_class_traffic(scenario, record)) {
    report["client_link_classes"][name] = {{"metered", traffic.is_metered},
                                           {"bytes_received", traffic.bytes_received},
                                           {"bytes_sent", traffic.bytes_sent}};
  }
  for (size_t index = 0; index < record.clients.size(); ++index) {
    annotate_client(report["clients"][index], scenario, record.clients[index],
                    evaluation.ideal_fetches[index], evaluation.fair_schedule.fair_times_s[index]);
    report["clients"][index]["pooled_fair_time_s"] =
        encode_number(evaluation.limits.pooled_fair_times_s[index]);
    report["clients"][index]["ordered_time_s"] = encode_number(evaluation.limits.ordered_times_s[index]);
  }
  for (size_t index = 0; index < record.nodes.size(); ++index) {
    report["nodes"][index]["name"] = scenario.get_host_name(record.nodes[index].node_index);
  }
  for (size_t index = 0; index < record.shared_links.size(); ++index) {
    annotate_shared_link(report["shared_links"][index], scenario, record.shared_links[index],
                         evaluation.fair_schedule);
  }
  return format_json(report) + "\n";
}

}  // namespace rankcast::testbed
