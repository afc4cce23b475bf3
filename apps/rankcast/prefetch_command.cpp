#include <nlohmann/json.hpp>

#include "apps/rankcast/command.hpp"
#include "cli/output.hpp"
#include "cli/progress_bar.hpp"
#include "config/address_probe.hpp"
#include "config/units.hpp"
#include "content/name.hpp"
#include "forwarder/prefetch_node.hpp"
#include "io/event_loop.hpp"
#include "io/system.hpp"

namespace rankcast {
namespace {

struct PrefetchArguments {
  std::string name;
  std::string router_address;
  CredentialPaths credentials;
  Duration timeout = 60s;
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

void run_prefetch(const PrefetchArguments& arguments) {
  const TimePoint start_time = get_current_time();
  const PrefetchOptions options{
      .faces = load_publisher_face_options(arguments.credentials),
      .router_address = get_or_throw(resolve_daemon_address(arguments.router_address)),
      .name = to_string(get_or_throw(parse_content_reference(arguments.name))),
      .timeout = arguments.timeout};
  const uint64_t size_bytes =
      drive_prefetch(options, arguments.is_quiet ? ProgressStyle::kQuiet : detect_progress_style());
  const Duration elapsed_time = get_current_time() - start_time;
  if (arguments.prints_json) {
    print_json({{"name", options.name},
                {"router", options.router_address.to_string()},
                {"size_bytes", size_bytes},
                {"elapsed_s", to_seconds(elapsed_time)}});
  } else if (!arguments.is_quiet) {
    print_line(fmt::format("prefetched {} ({}) into {} in {}", options.name, format_size(size_bytes),
                           options.router_address.to_string(), format_duration(elapsed_time)));
  }
}

}  // namespace

void add_prefetch_command(CLI::App& app) {
  auto arguments = std::make_shared<PrefetchArguments>();
  CLI::App* command = app.add_subcommand("prefetch", "Load a content into a router's cache before a release");
  command->add_option("NAME", arguments->name, "NAME or NAME@CONTENT_ID")->type_name("")->required();
  command->add_option("--router", arguments->router_address, "The router's --listen address")
      ->type_name("ADDRESS")
      ->required();
  add_credential_options(*command, arguments->credentials);
  add_seconds_option(*command, "--timeout", arguments->timeout, "Longest time without progress");
  command->add_flag("--json", arguments->prints_json, "Print the result as one JSON object");
  command->add_flag("--quiet", arguments->is_quiet, "Print neither progress nor a summary");
  command->callback([arguments] { run_prefetch(*arguments); });
}

}  // namespace rankcast
