#include "admin/rollout_format.hpp"

#include <nlohmann/json.hpp>

#include "cli/output.hpp"
#include "config/units.hpp"
#include "content/name.hpp"

namespace rankcast {
namespace {

bool is_backlog_stalled(const RouterStatus& status) {
  return status.backlog_bytes > 0 && status.backlog_seconds == 0;
}

using nlohmann::json;

constexpr size_t kSlowestRouterCount = 10;
constexpr size_t kMaxShownRouterCount = 30;

json describe_speeds(const SpeedHistogram& histogram) {
  json description{{"buckets", json::array()}};
  for (const auto& [key, fraction] : {std::pair("p10_bps", 0.1), {"p50_bps", 0.5}, {"p90_bps", 0.9}}) {
    const std::optional<double> rate_bps = histogram.find_quantile(fraction);
    description[key] = rate_bps ? json(*rate_bps) : json();
  }
  for (const auto& [max_bps, count] : histogram.list_buckets())
    description["buckets"].push_back({{"max_bps", max_bps}, {"count", count}});
  return description;
}

json describe_fetches(const FetchSpeeds& fetches) {
  return {{"active_fetches", fetches.active.get_sample_count()},
          {"completed_fetches", fetches.completed.get_sample_count()},
          {"active_speeds", describe_speeds(fetches.active)},
          {"completed_speeds", describe_speeds(fetches.completed)}};
}

json describe_usage(const FetchUsage& usage) {
  json failures = json::object();
  for (size_t index = 0; index < kFailureCauseNames.size(); ++index)
    failures[kFailureCauseNames[index]] = usage.failure_counts[index];
  return {{"router_bytes", usage.bytes.from_routers},
          {"mirror_bytes", usage.bytes.from_mirrors},
          {"failed_fetches", failures}};
}

double get_cached_share(const RouterStatus& status) {
  if (!status.content_id) return 0;
  return status.size_bytes == 0
             ? 1
             : static_cast<double>(status.cached_bytes) / static_cast<double>(status.size_bytes);
}

json describe_router(const RouterReport& router) {
  const RouterStatus& status = router.status;
  json description = describe_fetches(status.fetches);
  description.update(describe_usage(status.usage));
  description.update({{"router", router.node.get_label()},
                      {"address", router.node.address.to_string()},
                      {"content_id", status.content_id ? json(to_string(*status.content_id)) : json()},
                      {"size_bytes", status.size_bytes},
                      {"cached_bytes", status.cached_bytes},
                      {"cached_share", get_cached_share(status)},
                      {"limit", to_string(status.limit)},
                      {"client_faces", status.client_face_count},
                      {"egress_bps", status.egress_bps},
                      {"cpu_percent", status.cpu_percent},
                      {"starved_percent", status.starved_percent},
                      {"backlog_bytes", status.backlog_bytes},
                      {"backlog_s", is_backlog_stalled(status) ? json() : json(status.backlog_seconds)},
                      {"waiting_fetches", status.waiting_count},
                      {"is_draining", status.is_draining},
                      {"version", status.version.empty() ? json() : json(status.version)}});
  return description;
}

json describe_total(const std::vector<RouterReport>& routers) {
  FetchSpeeds fetches;
  FetchUsage usage;
  double share_sum = 0;
  size_t warm_count = 0;
  uint64_t backlog_bytes = 0;
  uint64_t max_backlog_seconds = 0;
  bool is_stalled = false;
  for (const RouterReport& router : routers) {
    fetches.add_speeds(router.status.primary_fetches);
    usage.add_usage(router.status.usage);
    share_sum += get_cached_share(router.status);
    warm_count += get_cached_share(router.status) >= 1 ? 1 : 0;
    backlog_bytes += router.status.backlog_bytes;
    is_stalled |= is_backlog_stalled(router.status);
    max_backlog_seconds = std::max(max_backlog_seconds, router.status.backlog_seconds);
  }
  json total = describe_fetches(fetches);
  total.update(describe_usage(usage));
  total.update({{"router_count", routers.size()},
                {"warm_router_count", warm_count},
                {"backlog_bytes", backlog_bytes},
                {"expected_end_s", is_stalled ? json() : json(max_backlog_seconds)},
                {"cached_share", share_sum / static_cast<double>(std::max<size_t>(routers.size(), 1))}});
  return total;
}

/// Routers with active fetches come first, by the median speed of those. The others follow, the coldest
/// first.
auto get_router_order(const RouterReport& router) {
  const std::optional<double> median_bps = router.status.fetches.active.find_quantile(0.5);
  return std::tuple(!median_bps, median_bps, get_cached_share(router.status));
}

std::string format_share(const json& share) {
  return fmt::format("{:.1f}%", std::floor(1000 * share.get<double>()) / 10);
}

std::string format_speed(const json& rate_bps) {
  return rate_bps.is_null() ? "-" : format_rate(rate_bps.get<double>());
}

std::string format_seconds(const json& seconds) {
  if (seconds.is_null()) return "an unknown time";
  return format_duration(from_seconds(std::min(seconds.get<double>(), to_seconds(999h))));
}

std::string format_backlog_time(const json& seconds) {
  if (seconds.is_null()) return "stalled";
  return seconds == 0 ? "-" : format_seconds(seconds);
}

std::string format_usage(const json& total) {
  std::vector<std::string> failures;
  for (const auto& [cause, count] : total["failed_fetches"].items()) {
    if (count > 0) failures.push_back(fmt::format("{} {}", count.dump(), cause));
  }
  return fmt::format("downloaded: {} from routers, {} from mirrors{}{}",
                     format_size(total["router_bytes"].get<uint64_t>()),
                     format_size(total["mirror_bytes"].get<uint64_t>()),
                     failures.empty() ? "" : "\nfailed fetches: ", fmt::join(failures, ", "));
}

std::string format_total(const json& total) {
  std::vector<std::vector<std::string>> rows{{"FETCHES", "COUNT", "SPEED P10", "P50", "P90"}};
  for (const std::string phase : {"active", "completed"}) {
    const json& speeds = total[phase + "_speeds"];
    rows.push_back({phase, total[phase + "_fetches"].dump(), format_speed(speeds["p10_bps"]),
                    format_speed(speeds["p50_bps"]), format_speed(speeds["p90_bps"])});
  }
  const std::string backlog = total["expected_end_s"] == 0
                                  ? ""
                                  : fmt::format("\nbacklog of all names: {}; expected end in {}",
                                                format_size(total["backlog_bytes"].get<uint64_t>()),
                                                format_seconds(total["expected_end_s"]));
  return fmt::format("{} cached; {} of {} routers are warm{}\n{}\n\n{}", format_share(total["cached_share"]),
                     total["warm_router_count"].dump(), total["router_count"].dump(), backlog,
                     format_usage(total), format_table(rows));
}

std::string format_routers(const json& routers) {
  std::vector<std::vector<std::string>> rows{{"ROUTER", "CACHED", "ACTIVE", "COMPLETED", "SPEED P10", "P50",
                                              "P90", "EGRESS", "BACKLOG", "CPU", "LIMIT", "VERSION"}};
  for (size_t index = 0; index < std::min(routers.size(), kMaxShownRouterCount); ++index) {
    const json& router = routers[index];
    const json& speeds = router[router["active_fetches"] > 0 ? "active_speeds" : "completed_speeds"];
    rows.push_back(
        {router["router"].get<std::string>() + (router["is_draining"] == true ? " (draining)" : ""),
         router["content_id"].is_null() ? "unknown name" : format_share(router["cached_share"]),
         router["active_fetches"].dump(), router["completed_fetches"].dump(), format_speed(speeds["p10_bps"]),
         format_speed(speeds["p50_bps"]), format_speed(speeds["p90_bps"]), format_speed(router["egress_bps"]),
         format_backlog_time(router["backlog_s"]), router["cpu_percent"].dump() + "%", router["limit"],
         router["version"].is_null() ? json("< 0.5.0") : router["version"]});
  }
  std::string text = format_table(rows);
  if (routers.size() > kMaxShownRouterCount)
    text += fmt::format("\nand {} more; --json shows all", routers.size() - kMaxShownRouterCount);
  return text;
}

}  // namespace

json describe_silent_nodes(const SurveyResult& result) {
  json nodes = json::array();
  for (const NodeDescription& node : result.silent_nodes) {
    nodes.push_back({{"node", node.get_label()},
                     {"role", node.name.empty() ? json() : json(to_string(node.role))},
                     {"address", node.address.port == 0 ? json() : json(node.address.to_string())}});
  }
  return nodes;
}

json describe_rollout(const std::string& name, const SurveyResult& result) {
  std::vector<RouterReport> routers = result.routers;
  std::ranges::stable_sort(routers, {}, get_router_order);
  json rows = json::array();
  json slowest_rows = json::array();
  for (const RouterReport& router : routers) {
    const json& row = rows.emplace_back(describe_router(router));
    if (row["active_fetches"] > 0 && slowest_rows.size() < kSlowestRouterCount)
      slowest_rows.push_back(
          {{"router", row["router"]}, {"p50_bps", row["active_speeds"]["p50_bps"]}, {"limit", row["limit"]}});
  }
  return {{"name", name},
          {"elapsed_s", to_seconds(result.elapsed_time)},
          {"total", describe_total(routers)},
          {"slowest_routers", slowest_rows},
          {"routers", rows},
          {"unanswered", describe_silent_nodes(result)}};
}

std::string format_rollout(const json& rollout) {
  std::string text = fmt::format("{}: {}\n\n{}", rollout["name"].get<std::string>(),
                                 format_total(rollout["total"]), format_routers(rollout["routers"]));
  std::vector<std::vector<std::string>> rows{{"NO ANSWER", "ROLE", "ADDRESS"}};
  for (const json& node : rollout["unanswered"]) {
    const auto get_text = [&](const char* key) {
      return node[key].is_null() ? "-" : node[key].get<std::string>();
    };
    rows.push_back({get_text("node"), get_text("role"), get_text("address")});
  }
  return rows.size() == 1 ? text : text + "\n\n" + format_table(rows);
}

}  // namespace rankcast
