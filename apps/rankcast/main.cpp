// The rankcast program: registers the subcommands and maps errors to exit codes.
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "apps/rankcast/command.hpp"

namespace rankcast {
namespace {

void add_commands(CLI::App& app) {
  // The order is that of the help text.
  add_fetch_command(app);
  add_publish_command(app);
  add_unpublish_command(app);
  add_purge_command(app);
  add_list_command(app);
  add_info_command(app);
  add_verify_command(app);
  add_keygen_command(app);
  add_origin_command(app);
  add_router_command(app);
  add_prefetch_command(app);
  add_status_command(app);
  add_cluster_command(app);
}

void configure_logging() {
  spdlog::set_default_logger(spdlog::stderr_color_mt("rankcast"));
  spdlog::set_pattern("%^%l%$: %v");
  spdlog::set_level(spdlog::level::warn);
  spdlog::cfg::load_env_levels();
}

int report_error(ErrorCode code, const char* message) {
  std::cerr << "error: " << message << '\n';
  return static_cast<int>(code);
}

int run_command(int argument_count, char** arguments) {
  configure_logging();
  CLI::App app("Publishes content and fetches it by name over several lossy paths at once.", "rankcast");
  app.set_version_flag("--version", "rankcast " RANKCAST_VERSION);
  app.require_subcommand(0, 1);
  app.failure_message([](const CLI::App* /*app*/, const CLI::Error& error) {
    return fmt::format("error: {}\n  run with --help for usage\n", error.what());
  });
  add_commands(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : static_cast<int>(ErrorCode::kInvalidArgument);
  }
  if (!app.get_subcommands().empty()) return 0;
  std::cerr << app.help();
  return static_cast<int>(ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace rankcast

int main(int argc, char** argv) {
  try {
    return rankcast::run_command(argc, argv);
  } catch (const rankcast::CommandError& error) {
    return rankcast::report_error(error.get_code(), error.what());
  } catch (const std::exception& error) {
    return rankcast::report_error(rankcast::ErrorCode::kOther, error.what());
  }
}
