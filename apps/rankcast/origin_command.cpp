#include "apps/rankcast/command.hpp"
#include "daemon/command_line.hpp"
#include "daemon/origin_daemon.hpp"

namespace rankcast {

void add_origin_command(CLI::App& app) {
  auto arguments = std::make_shared<DaemonArguments>();
  CLI::App* command = app.add_subcommand("origin", "Run an origin, which stores published content durably");
  add_daemon_options(*command, Role::kOrigin, *arguments);
  command->callback([arguments] { get_or_throw(run_origin_daemon(*arguments)); });
}

}  // namespace rankcast
