// The rankcast-testbed program.
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "apps/rankcast-testbed/commands.hpp"

int main(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("rankcast-testbed"));
  spdlog::set_pattern("%^%l%$: %v");
  spdlog::set_level(spdlog::level::warn);
  spdlog::cfg::load_env_levels();

  CLI::App app("Rehearses a release on real processes or in a deterministic simulator.", "rankcast-testbed");
  app.set_version_flag("--version", "rankcast-testbed " RANKCAST_VERSION);
  app.require_subcommand(1);
  int exit_code = 0;
  rankcast::testbed::add_run_command(app, exit_code);
  rankcast::testbed::add_simulate_command(app, exit_code);
  rankcast::testbed::add_check_command(app, exit_code);
  rankcast::testbed::add_merge_command(app, exit_code);
  rankcast::testbed::add_link_command(app, exit_code);
  rankcast::testbed::add_modified_router_command(app, exit_code);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : static_cast<int>(rankcast::ErrorCode::kInvalidArgument);
  } catch (const std::exception& error) {
    return rankcast::testbed::convert_to_exit_code(
        rankcast::make_error(rankcast::ErrorCode::kOther, "{}", error.what()));
  }
  return exit_code;
}
