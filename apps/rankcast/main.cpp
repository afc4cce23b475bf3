// The rankcast program.
#include "apps/rankcast/command.hpp"
#include "cli/program.hpp"

namespace rankcast {
namespace {

void add_commands(CLI::App& app) {
  // The order is that of the help text.
  add_fetch_command(app);
  add_commit_command(app);
  add_discard_command(app);
  add_recover_command(app);
  add_installed_command(app);
  add_uninstall_command(app);
  add_publish_command(app);
  add_release_command(app);
  add_embargoes_command(app);
  add_channel_command(app);
  add_unpublish_command(app);
  add_purge_command(app);
  add_mirror_command(app);
  add_list_command(app);
  add_info_command(app);
  add_verify_command(app);
  add_keygen_command(app);
  add_export_key_command(app);
  add_token_command(app);
  add_enroll_command(app);
  add_revoke_command(app);
  add_recover_history_command(app);
  add_origin_command(app);
  add_router_command(app);
  add_prefetch_command(app);
  add_rollout_command(app);
  add_drain_command(app);
  add_status_command(app);
  add_cluster_command(app);
}

}  // namespace
}  // namespace rankcast

int main(int argc, char** argv) {
  return rankcast::run_program(
      {.name = "rankcast",
       .description = "Publishes content and fetches it by name over several lossy paths at once.",
       .add_commands = rankcast::add_commands},
      {argv, argv + argc});
}
