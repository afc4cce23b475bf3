#include <nlohmann/json.hpp>

#include "admin/rollout_format.hpp"
#include "apps/rankcast/publisher_support.hpp"
#include "apps/rankcast/survey_support.hpp"
#include "cli/output.hpp"
#include "content/name.hpp"

namespace rankcast {
namespace {

/// Each survey costs every router a search of its cache.
constexpr Duration kMinWatchInterval = 500ms;

struct RolloutArguments {
  std::string name;
  std::vector<std::string> addresses;
  CredentialPaths credentials;
  std::string inventory_path;
  Duration watch_interval{};
  Duration timeout = 10s;
  bool prints_json = false;
};

void run_rollout(const RolloutArguments& arguments) {
  SurveyOptions options{.faces = load_publisher_face_options(arguments.credentials),
                        .name = to_string(get_or_throw(parse_content_reference(arguments.name))),
                        .interval = std::max(arguments.watch_interval, kMinWatchInterval),
                        .timeout = arguments.timeout};
  for (const OriginEndpoint& endpoint : resolve_endpoints(arguments.addresses, 1, arguments.timeout))
    options.addresses.push_back(endpoint.address);
  const bool is_watching = arguments.watch_interval > 0s;
  run_surveys(options, arguments.inventory_path, [&](TimePoint /*now*/, const SurveyResult& result) {
    const auto rollout = std::make_shared<nlohmann::json>(describe_rollout(options.name, result));
    if (!arguments.prints_json) print_line(format_rollout(*rollout) + (is_watching ? "\n" : ""));
    const auto knows_name = [](const RouterReport& router) { return router.status.content_id.has_value(); };
    if (!is_watching && std::ranges::none_of(result.routers, knows_name)) {
      throw CommandError(result.routers.empty()
                             ? Error{ErrorCode::kUnavailable, "no router has answered"}
                             : Error{ErrorCode::kNotFound,
                                     fmt::format("no router has a trusted manifest of {}", options.name)},
                         rollout);
    }
    if (arguments.prints_json) print_json(*rollout);
    return is_watching;
  });
}

}  // namespace

void add_rollout_command(CLI::App& app) {
  auto arguments = std::make_shared<RolloutArguments>();
  CLI::App& command =
      *app.add_subcommand("rollout", "Show the caches, fetches and limits of all routers for a name");
  command.add_option("NAME", arguments->name, "NAME or NAME@CONTENT_ID")->type_name("")->required();
  add_repeated_option(command, "--via,--router,--origin", arguments->addresses, "ADDRESS",
                      "The --listen address of any router or origin")
      ->required();
  add_credential_options(command, arguments->credentials);
  add_inventory_option(command, arguments->inventory_path);
  add_seconds_option(command, "--watch", arguments->watch_interval,
                     "Repeat at this interval until interrupted");
  add_seconds_option(command, "--timeout", arguments->timeout, "Longest time to wait for a session");
  command.add_flag("--json", arguments->prints_json, "Print each result as one JSON object");
  command.callback([arguments] { run_rollout(*arguments); });
}

}  // namespace rankcast
