#include "testbed/harness/shard_files.hpp"

#include <set>
#include <sstream>

#include "cli/output.hpp"
#include "runtime/address_resolution.hpp"
#include "testbed/record/record_json.hpp"

namespace rankcast::testbed {
namespace {

constexpr int kShardReportVersion = 3;
constexpr double kResidualDelayS = 10;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidArgument;

Result<> check_shard_set(const std::vector<ShardReport>& sorted_reports, bool allows_missing_shards) {
  const ShardReport::RunIdentity& run = sorted_reports.front().run;
  size_t expected_index = 0;
  std::optional<size_t> previous_index;
  for (const ShardReport& report : sorted_reports) {
    if (report.run != run) {
      return make_error(
          kInvalid,
          "the reports of shards {} and {} differ in their scenario, seed, start time or host count",
          sorted_reports.front().shard_index, report.shard_index);
    }
    if (std::exchange(previous_index, report.shard_index) == report.shard_index)
      return make_error(kInvalid, "the report of shard {} is given twice", report.shard_index);
    if (report.shard_index == expected_index) ++expected_index;
  }
  if (expected_index < run.shard_count && !allows_missing_shards) {
    return make_error(kInvalid, "the report of shard {} of {} is missing; --allow-missing merges the others",
                      expected_index, run.shard_count);
  }
  return {};
}

/// Returns empty records of the hosts and shared links that `record` lacks. Their fetches are unfinished.
RunRecord make_missing_records(const RunRecord& record, const Scenario& scenario, size_t shard_index) {
  std::set<size_t> host_indices;
  for (const NodeRecord& node : record.nodes) host_indices.insert(node.node_index);
  for (const ClientRecord& client : record.clients) host_indices.insert(client.client_index);
  RunRecord missing;
  for (size_t index = 0; index < scenario.hosts.size(); ++index) {
    const ScenarioHost& host = scenario.hosts[index];
    if (host_indices.contains(index)) continue;
    if (host.role == HostRole::kClient) {
      missing.clients.push_back({.client_index = index,
                                 .error_message = "the report of its shard is missing",
                                 .interfaces = std::vector<InterfaceRecord>(host.link_indices.size()),
                                 .shard_index = shard_index});
    } else {
      missing.nodes.push_back({.node_index = index});
    }
  }
  for (size_t index = 0; index < scenario.shared_links.size(); ++index) {
    if (!std::ranges::binary_search(record.shared_links, index, {}, &SharedLinkRecord::link_index))
      missing.shared_links.emplace_back().link_index = index;
  }
  return missing;
}

bool has_valid_activity(const ClientRecord& client, const Scenario& scenario) {
  return client.activity.interval_s > 0 &&
         std::ranges::all_of(std::views::keys(client.link_bytes), [&](size_t index) {
           return index < scenario.count_links() &&
                  scenario.get_link_ends({index, Direction::kDownlink}).second == client.client_index;
         });
}

/// Returns whether the record has each host and shared link of the scenario once, in order.
bool matches_scenario(const RunRecord& record, const Scenario& scenario) {
  if (record.nodes.size() + record.clients.size() != scenario.hosts.size()) return false;
  if (!std::ranges::equal(record.shared_links, std::views::iota(size_t{0}, scenario.shared_links.size()), {},
                          &SharedLinkRecord::link_index)) {
    return false;
  }
  for (const PublishRecord& publish : record.publishes) {
    if (publish.object_index >= scenario.objects.size() || publish.end_s < 0 || publish.end_s > record.end_s)
      return false;
  }
  size_t index = 0;
  for (const NodeRecord& node : record.nodes) {
    if (node.node_index != index || scenario.hosts[index].role == HostRole::kClient) return false;
    ++index;
  }
  for (const ClientRecord& client : record.clients) {
    const ScenarioHost& host = scenario.hosts[index];
    if (client.client_index != index++ || host.role != HostRole::kClient ||
        client.interfaces.size() != host.link_indices.size())
      return false;
    if (client.end_s < 0 || client.end_s > record.end_s || !has_valid_activity(client, scenario))
      return false;
  }
  return record.end_s <= 2 * to_seconds(scenario.run.timeout) + kResidualDelayS;
}

/// A shard learns only later that the last fetch of the run has ended, so its last sample is too late. The
/// entries that the series shows at the right time are attributed to the first router.
void correct_residual_entries(MergedRun& run) {
  const std::vector<double>& entry_counts = run.record.series.get_values(Series::kPendingEntries);
  const auto index = static_cast<size_t>((run.record.end_s + kResidualDelayS) / kSeriesIntervalS);
  if (index >= entry_counts.size()) return;
  auto entry_count = static_cast<uint64_t>(std::clamp(entry_counts[index], 0.0, 1e15));
  for (NodeRecord& node : run.record.nodes) {
    if (run.scenario.hosts[node.node_index].role == HostRole::kRouter)
      node.residual_pending_entries = std::exchange(entry_count, 0);
  }
}

}  // namespace

Result<std::vector<std::string>> parse_host_list(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::istringstream lines{
      std::string(text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0))};
  std::vector<std::string> hosts;
  std::string line;
  for (size_t line_number = 1; std::getline(lines, line); ++line_number) {
    std::istringstream words(line.substr(0, line.find('#')));
    for (std::string word; words >> word; hosts.push_back(word)) {
      if (const auto address = parse_host_and_port(word); !address)
        return make_error(kInvalid, "line {}: {}", line_number, address.error().message);
    }
  }
  if (hosts.empty() || hosts.size() > UINT16_MAX)
    return make_error(kInvalid, "expected 1 to {} hosts, found {}", UINT16_MAX, hosts.size());
  return hosts;
}

std::string format_shard_report(const ShardReport& report) {
  return format_json({{"shard_report_version", kShardReportVersion},
                      {"scenario_text", report.run.scenario_text},
                      {"seed", report.run.seed},
                      {"start_time", report.run.start_time},
                      {"shard_count", report.run.shard_count},
                      {"shard_index", report.shard_index},
                      {"record", encode_record(report.record)}});
}

Result<ShardReport> parse_shard_report(std::string_view text) {
  try {
    const auto report = nlohmann::json::parse(text);
    if (report.value("shard_report_version", 0) != kShardReportVersion) {
      return make_error(kInvalid, "expected the report of one shard, with shard_report_version {}",
                        kShardReportVersion);
    }
    Result<RunRecord> record = decode_record(report.at("record"));
    RANKCAST_RETURN_IF_ERROR(record);
    return ShardReport{.run = {report.at("scenario_text"), report.at("seed"), report.at("start_time"),
                               report.at("shard_count")},
                       .shard_index = report.at("shard_index"),
                       .record = std::move(*record)};
  } catch (const nlohmann::json::exception& error) {
    return make_error(kInvalid, "invalid shard report: {}", error.what());
  }
}

Result<MergedRun> merge_shard_reports(std::vector<ShardReport> reports, bool allows_missing_shards) {
  std::ranges::sort(reports, {}, &ShardReport::shard_index);
  RANKCAST_RETURN_IF_ERROR(check_shard_set(reports, allows_missing_shards));
  Result<Scenario> scenario =
      parse_scenario(reports.front().run.scenario_text, "scenario_text", reports.front().run.seed);
  RANKCAST_RETURN_IF_ERROR(scenario);
  MergedRun run{.scenario = std::move(*scenario), .record = {.seed = reports.front().run.seed}};
  for (const ShardReport& report : reports) merge_record(run.record, report.record);
  if (const size_t shard_count = reports.front().run.shard_count; reports.size() < shard_count) {
    merge_record(run.record, make_missing_records(run.record, run.scenario, shard_count));
    run.record.notes.push_back(
        fmt::format("The reports of {} of {} shards are missing. Their fetches count as unfinished.",
                    shard_count - reports.size(), shard_count));
  }
  std::ranges::sort(run.record.clients, {}, &ClientRecord::client_index);
  if (!matches_scenario(run.record, run.scenario))
    return make_error(
        kInvalid,
        "the shard reports do not match their scenario; use one version of rankcast-testbed everywhere");
  correct_residual_entries(run);
  return run;
}

}  // namespace rankcast::testbed
