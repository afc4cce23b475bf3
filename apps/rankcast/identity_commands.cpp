// rankcast export-key, rankcast enroll and rankcast revoke
#include "apps/rankcast/publisher_support.hpp"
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

struct RevokeArguments : OriginCommandArguments {
  std::string node_name;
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

void run_revoke(const RevokeArguments& arguments) {
  const std::string name = get_or_throw(parse_node_name(arguments.node_name));
  const NetworkKey network_key = get_or_throw(load_network_key(arguments.credentials.network_key_path));
  StoreRequestOptions options{.request = make_node_revocation(network_key, name),
                              .timeout = arguments.timeout};
  options.faces = make_face_options(Role::kPublisher, enroll_self(network_key, Role::kPublisher));
  options.origins = resolve_endpoints(arguments.origin_addresses, 1, arguments.timeout);
  StoreRequestNode node(std::move(options));
  run_store_request(node);
  const std::vector<OriginStatus> origins = node.get_origins().get_statuses();
  const auto report = std::make_shared<nlohmann::json>(
      nlohmann::json{{"node_name", name}, {"origins", describe_origins(origins)}});
  if (const Result<>& result = *node.get_result(); !result) throw CommandError(result.error(), report);
  if (origins.size() < arguments.origin_addresses.size()) {
    throw CommandError(
        {ErrorCode::kUnavailable,
         fmt::format("the revocation is in effect, but only {} of {} origins have stored it, because the "
                     "names of the others do not resolve\n{}",
                     origins.size(), arguments.origin_addresses.size(), format_origins(origins))},
        report);
  }
  arguments.prints_json ? print_json(*report)
                        : print_line(fmt::format("revoked {}\n{}", name, format_origins(origins)));
}

}  // namespace

void add_export_key_command(CLI::App& app) {
  const auto network_key_path = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand(
      "export-key", "Print the network's public key, with which clients verify \"not found\"");
  add_network_key_option(command, *network_key_path)->required();
  command.callback([network_key_path] {
    const PrivateKey root_key = derive_root_key(get_or_throw(load_network_key(*network_key_path)));
    print_line(trim_text(format_root_key_pem(derive_public_key(root_key))));
  });
}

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

void add_revoke_command(CLI::App& app) {
  const auto arguments = std::make_shared<RevokeArguments>();
  CLI::App& command = *app.add_subcommand("revoke", "Exclude an enrolled node from the network permanently");
  command.add_option("NODE_NAME", arguments->node_name, "The name that `rankcast enroll` was given")
      ->type_name("")
      ->required();
  add_network_key_option(command, arguments->credentials.network_key_path)->required();
  add_origin_options(command, *arguments);
  command.callback([arguments] { run_revoke(*arguments); });
}

}  // namespace rankcast
