#include "apps/rankcast/command.hpp"
#include "daemon/command_line.hpp"
#include "daemon/router_daemon.hpp"

namespace rankcast {

void add_router_command(CLI::App& app) {
  auto arguments = std::make_shared<DaemonArguments>();
  CLI::App* command = app.add_subcommand("router", "Run a router, which merges requests, caches and recodes");
  add_daemon_options(*command, Role::kRouter, *arguments);
  command->callback([arguments] { get_or_throw(run_router_daemon(*arguments)); });
}

}  // namespace rankcast
