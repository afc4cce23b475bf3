#include "apps/rankcast/command.hpp"
#include "cli/output.hpp"
#include "config/key_files.hpp"
#include "io/posix_file_system.hpp"
#include "io/system.hpp"

namespace rankcast {
namespace {

struct EnrollArguments {
  std::string node_name;
  std::string role;
  std::string network_key_path;
  std::string output_path;
};

void run_enroll(const EnrollArguments& arguments) {
  using std::filesystem::perms;
  if (arguments.output_path.empty()) throw CLI::ValidationError("--output", "the path is empty");
  const std::string name = get_or_throw(parse_node_name(arguments.node_name));
  const Role role = get_or_throw(parse_node_role(arguments.role));
  const NetworkKey network_key = get_or_throw(load_network_key(arguments.network_key_path));
  get_or_throw(create_text_file(arguments.output_path,
                                enroll_node(network_key, name, role, {generate_random_seed()}),
                                perms::owner_read | perms::owner_write));
  print_line(fmt::format("enrolled the {} {}; copy {} to that node only, for --identity", to_string(role),
                         name, arguments.output_path));
}

}  // namespace

void add_enroll_command(CLI::App& app) {
  const auto arguments = std::make_shared<EnrollArguments>();
  CLI::App& command =
      *app.add_subcommand("enroll", "Create the identity of a router, an origin or a publisher");
  command.add_option("NODE_NAME", arguments->node_name, "The name by which the node can be revoked")
      ->type_name("")
      ->required();
  command.add_option("--role", arguments->role, "router, origin or publisher")->type_name("ROLE")->required();
  add_network_key_option(command, arguments->network_key_path)->required();
  command.add_option("--output", arguments->output_path, "The identity file; it is never overwritten")
      ->type_name("FILE")
      ->required();
  command.callback([arguments] { run_enroll(*arguments); });
}

}  // namespace rankcast
