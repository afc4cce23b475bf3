// The rankcast program for Windows, which has the commands of a player's machine.
#include "apps/rankcast/command.hpp"
#include "cli/program.hpp"
#include "windows/win32.hpp"

namespace rankcast {
namespace {

void add_commands(CLI::App& app) {
  add_fetch_command(app);
  add_commit_command(app);
  add_discard_command(app);
  add_recover_command(app);
  add_installed_command(app);
  add_uninstall_command(app);
}

}  // namespace
}  // namespace rankcast

int wmain(int argc, wchar_t** argv) {
  std::vector<std::string> texts(argc);
  std::vector<char*> arguments(argc);
  for (int index = 0; index < argc; ++index) {
    texts[index] = rankcast::convert_to_utf8(argv[index]);
    arguments[index] = texts[index].data();
  }
  return rankcast::run_program({.name = "rankcast",
                                .description = "Fetches content by name over several lossy paths at once.",
                                .add_commands = rankcast::add_commands},
                               arguments);
}
