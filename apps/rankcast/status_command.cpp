#include <nlohmann/json.hpp>

#include "admin/admin_client.hpp"
#include "admin/status_format.hpp"
#include "apps/rankcast/command.hpp"
#include "cli/output.hpp"
#include "runtime/address_resolution.hpp"

namespace rankcast {
namespace {

struct StatusArguments {
  std::string admin_address;
  Duration timeout = 10s;
  bool prints_json = false;
};

/// Tries the addresses in order. Each has an equal share of `timeout`.
Result<nlohmann::json> request_first_status(const std::vector<SocketAddress>& addresses, Duration timeout) {
  Result<nlohmann::json> status;
  for (const SocketAddress& address : addresses) {
    Result<nlohmann::json> result = request_status(address, timeout / std::ssize(addresses));
    if (result) return result;
    if (status) status = std::move(result);
  }
  return status;
}

void run_status(const StatusArguments& arguments) {
  const std::vector<SocketAddress> addresses = get_or_throw(resolve_addresses(arguments.admin_address));
  const nlohmann::json status = get_or_throw(request_first_status(addresses, arguments.timeout));
  print_line(arguments.prints_json ? format_json(status) : format_status(status));
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto arguments = std::make_shared<StatusArguments>();
  CLI::App* command = app.add_subcommand("status", "Show the faces, routes, PIT and cache of a daemon");
  command->add_option("ADMIN_ADDRESS", arguments->admin_address, "The daemon's --admin address")
      ->type_name("")
      ->required();
  add_seconds_option(*command, "--timeout", arguments->timeout, "Longest time to wait for the response");
  command->add_flag("--json", arguments->prints_json, "Print one JSON object");
  command->callback([arguments] { run_status(*arguments); });
}

}  // namespace rankcast
