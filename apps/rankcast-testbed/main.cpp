// The rankcast-testbed program.
#include "apps/rankcast-testbed/commands.hpp"
#include "cli/program.hpp"

int main(int argc, char** argv) {
  int exit_code = 0;
  const auto add_commands = [&exit_code](CLI::App& app) {
    rankcast::testbed::add_run_command(app, exit_code);
    rankcast::testbed::add_simulate_command(app, exit_code);
    rankcast::testbed::add_limits_command(app, exit_code);
    rankcast::testbed::add_check_command(app, exit_code);
    rankcast::testbed::add_merge_command(app, exit_code);
    rankcast::testbed::add_link_command(app, exit_code);
    rankcast::testbed::add_modified_router_command(app, exit_code);
  };
  const int failure_code = rankcast::run_program(
      {.name = "rankcast-testbed",
       .description = "Rehearses a release on real processes or in a deterministic simulator.",
       .add_commands = add_commands},
      {argv, argv + argc});
  return failure_code != 0 ? failure_code : exit_code;
}
