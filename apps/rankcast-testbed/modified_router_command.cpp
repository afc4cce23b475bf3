// rankcast-testbed modified-router: the router daemon, with the faults and baselines that `rankcast router`
// cannot enable. Only `run` starts it, so the help text omits it.
#include "apps/rankcast-testbed/commands.hpp"
#include "daemon/command_line.hpp"
#include "daemon/router_daemon.hpp"
#include "testbed/baselines/full_rank_only.hpp"
#include "testbed/harness/shared_file.hpp"
#include "testbed/workload/corrupting_source.hpp"

namespace rankcast::testbed {
namespace {

struct ModifiedRouterArguments {
  DaemonArguments daemon;
  std::string corruption_path;
  bool is_full_rank_only = false;
};

void modify_router_options(const ModifiedRouterArguments& arguments, RouterOptions& options) {
  if (arguments.is_full_rank_only) options.faces.hooks.edit_interest = require_full_rank;
  if (arguments.corruption_path.empty()) return;
  options.faces.hooks.wrap_source = [control = map_shared_file<CorruptionControl>(arguments.corruption_path)](
                                        std::shared_ptr<const SliceSource> source) {
    return make_corrupting_source(std::move(source), *control);
  };
}

Result<int> run_modified_router(const ModifiedRouterArguments& arguments) {
  RANKCAST_RETURN_IF_ERROR(
      run_router_daemon(arguments.daemon, std::bind_front(modify_router_options, arguments)));
  return 0;
}

}  // namespace

void add_modified_router_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<ModifiedRouterArguments>();
  CLI::App& command = *app.add_subcommand("modified-router")->group("");
  add_daemon_options(command, Role::kRouter, arguments->daemon);
  command.add_option("--corruption-file", arguments->corruption_path);
  command.add_flag("--full-rank-only", arguments->is_full_rank_only);
  command.callback(
      [arguments, &exit_code] { exit_code = convert_to_exit_code(run_modified_router(*arguments)); });
}

}  // namespace rankcast::testbed
