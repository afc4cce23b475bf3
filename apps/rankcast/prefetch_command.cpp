#include <nlohmann/json.hpp>

#include "admin/rollout_format.hpp"
#include "apps/rankcast/survey_support.hpp"
#include "cli/output.hpp"
#include "cli/progress_bar.hpp"
#include "config/address_probe.hpp"
#include "config/units.hpp"
#include "content/name.hpp"
#include "forwarder/prefetch_node.hpp"
#include "forwarder/rollout/network_prefetch.hpp"
#include "io/event_loop.hpp"
#include "io/system.hpp"

namespace rankcast {
namespace {

struct PrefetchArguments {
  std::string name;
  std::string router_address;
  CredentialPaths credentials;
  Duration timeout = 60s;
  std::string inventory_path;
  bool warms_all_routers = false;
  bool warms_only_update = false;
  bool prints_json = false;
  bool is_quiet = false;
};

/// Returns the size of the content.
uint64_t drive_prefetch(const PrefetchOptions& options, ProgressStyle progress_style) {
  PrefetchNode node(options);
  ProgressBar progress_bar(progress_style);
  EventLoop loop;
  loop.add_socket(get_or_throw(UdpSocket::open({})));
  loop.add_periodic_task(100ms, [&](TimePoint now) {
    const PrefetchProgress& progress = node.get_progress();
    progress_bar.add_sample(
        now, {.label = progress.state == PrefetchState::kResolving ? "resolving" : "prefetching",
              .completed_bytes = progress.cached_bytes,
              .total_bytes = progress.size_bytes});
  });
  loop.run_node(node, [&] { return node.get_result().has_value(); });
  get_or_throw(*node.get_result());
  return node.get_progress().size_bytes;
}

/// Returns the fields of the JSON result. Throws unless every router is complete.
nlohmann::json prefetch_into_all_routers(const PrefetchOptions& options, const std::string& inventory_path,
                                         ProgressStyle progress_style) {
  constexpr Duration kPrefetchSurveyInterval = 500ms;
  NetworkPrefetch prefetch(options.name, options.timeout);
  const NetworkPrefetch::Summary& summary = prefetch.get_summary();
  ProgressBar progress_bar(progress_style);
  const auto report = std::make_shared<nlohmann::json>();
  run_surveys(
      {options.faces, {options.router_address}, options.name, true, kPrefetchSurveyInterval, options.timeout},
      inventory_path, [&](TimePoint now, const SurveyResult& result) {
        const bool continues = prefetch.add_result(now, result);
        const size_t router_count = summary.complete_count + summary.pending_count;
        progress_bar.add_sample(now, {.label = fmt::format("prefetching into {} routers", router_count),
                                      .completed_bytes = summary.cached_bytes,
                                      .total_bytes = summary.size_bytes * router_count});
        (*report)["unanswered"] = describe_silent_nodes(result);
        return continues;
      });
  report->update({{"size_bytes", summary.size_bytes},
                  {"warm_router_count", summary.complete_count},
                  {"failures", nlohmann::json::array()}});
  if (summary.failures.empty() && summary.complete_count > 0) return *report;
  Error error{summary.failures.empty() ? ErrorCode::kUnavailable : summary.failures.front().error.code,
              fmt::format("{} is cached on {} of {} routers", options.name, summary.complete_count,
                          summary.complete_count + summary.failures.size())};
  for (const auto& [router, router_error] : summary.failures) {
    error.message += "\n  " + router_error.message;
    (*report)["failures"].push_back({{"router", router}, {"error", router_error.message}});
  }
  throw CommandError(error, report);
}

void run_prefetch(const PrefetchArguments& arguments) {
  const TimePoint start_time = get_current_time();
  const PrefetchTarget target{
      get_or_throw(parse_content_reference(arguments.name)),
      arguments.warms_only_update ? PrefetchScope::kUpdate : PrefetchScope::kInstallation};
  const PrefetchOptions options{
      .faces = load_publisher_face_options(arguments.credentials),
      .router_address = get_or_throw(resolve_daemon_address(arguments.router_address)),
      .name = format_prefetch_target(target),
      .timeout = arguments.timeout};
  const ProgressStyle progress_style = arguments.is_quiet ? ProgressStyle::kQuiet : detect_progress_style();
  nlohmann::json report;
  if (arguments.warms_all_routers) {
    report = prefetch_into_all_routers(options, arguments.inventory_path, progress_style);
  } else {
    report["size_bytes"] = drive_prefetch(options, progress_style);
  }
  const Duration elapsed_time = get_current_time() - start_time;
  const std::string router = options.router_address.to_string();
  if (arguments.prints_json) {
    report.update(
        {{"name", to_string(target.reference)}, {"router", router}, {"elapsed_s", to_seconds(elapsed_time)}});
    print_json(report);
  } else if (!arguments.is_quiet) {
    print_line(
        fmt::format("prefetched {}{} ({}) into {} in {}", arguments.warms_only_update ? "the update to " : "",
                    to_string(target.reference), format_size(report["size_bytes"]),
                    arguments.warms_all_routers ? report["warm_router_count"].dump() + " routers" : router,
                    format_duration(elapsed_time)));
  }
}

}  // namespace

void add_prefetch_command(CLI::App& app) {
  auto arguments = std::make_shared<PrefetchArguments>();
  CLI::App* command = app.add_subcommand("prefetch", "Load a content into the cache of one router or of all");
  command->add_option("NAME", arguments->name, "NAME or NAME@CONTENT_ID")->type_name("")->required();
  command
      ->add_option("--router,--via", arguments->router_address,
                   "The router's --listen address; with --all, that of any router or origin")
      ->type_name("ADDRESS")
      ->required();
  CLI::Option* all_flag =
      command->add_flag("--all", arguments->warms_all_routers, "Warm every router of the network");
  add_inventory_option(*command, arguments->inventory_path)->needs(all_flag);
  command->add_flag("--update", arguments->warms_only_update,
                    "Load only the deltas, which consoles with another version read");
  add_credential_options(*command, arguments->credentials);
  add_seconds_option(*command, "--timeout", arguments->timeout, "Longest time without progress");
  command->add_flag("--json", arguments->prints_json, "Print the result as one JSON object");
  command->add_flag("--quiet", arguments->is_quiet, "Print neither progress nor a summary");
  command->callback([arguments] { run_prefetch(*arguments); });
}

}  // namespace rankcast
