#include "apps/rankcast/publisher_support.hpp"
#include "cli/output.hpp"
#include "config/address_probe.hpp"
#include "discovery/router_drain_node.hpp"

namespace rankcast {
namespace {

struct DrainArguments {
  std::string router_address;
  CredentialPaths credentials;
  Duration timeout = 60s;
  bool is_cancellation = false;
  bool prints_json = false;
};

void run_drain(const DrainArguments& arguments) {
  const SocketAddress router = get_or_throw(resolve_daemon_address(arguments.router_address));
  RouterDrainNode node({load_publisher_face_options(arguments.credentials), router, arguments.is_cancellation,
                        arguments.timeout});
  run_node_with_progress(
      node, [&] { return node.get_result().has_value(); }, [&] { return node.describe_progress(); });
  get_or_throw(*node.get_result());
  if (arguments.prints_json) {
    print_json({{"router", router.to_string()}, {"is_draining", !arguments.is_cancellation}});
  } else {
    print_line(router.to_string() +
               (arguments.is_cancellation ? " serves clients again" : " has no clients, and can be stopped"));
  }
}

}  // namespace

void add_drain_command(CLI::App& app) {
  auto arguments = std::make_shared<DrainArguments>();
  CLI::App& command =
      *app.add_subcommand("drain", "Move a router's clients to other routers before an upgrade");
  command.add_option("--router", arguments->router_address, "The router's --listen address")
      ->type_name("ADDRESS")
      ->required();
  command.add_flag("--cancel", arguments->is_cancellation, "Let the router serve clients again");
  add_credential_options(command, arguments->credentials);
  add_seconds_option(command, "--timeout", arguments->timeout, "Longest time in which no client leaves");
  command.add_flag("--json", arguments->prints_json, "Print the result as one JSON object");
  command.callback([arguments] { run_drain(*arguments); });
}

}  // namespace rankcast
