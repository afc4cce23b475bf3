// What the commands that use the public client library share. The functions throw CommandError.
#pragma once

#include "apps/rankcast/command.hpp"
#include "rankcast/fetch.hpp"

namespace rankcast {

struct ClientArguments {
  std::string name;
  std::vector<std::string> paths;
  std::vector<std::string> trusted_key_files;
  Duration timeout = 60s;
  Duration deadline{};
  std::string state_directory;
  std::string proxy;
  TokenPaths token_paths;
  bool is_json = false;
  bool is_quiet = false;
};

void add_proxy_option(CLI::App& command, std::string& proxy);

/// Adds every option but the name.
void add_client_options(CLI::App& command, ClientArguments& arguments);
client::Options make_client_options(const ClientArguments& arguments);

/// The result is empty without a home directory.
std::filesystem::path get_default_router_cache_path();

CommandError make_command_error(client::Status status, const std::string& message);
void warn_about_displaced_paths(std::span<const std::string> paths);

struct FetchResult : client::Progress {
  std::vector<std::string> displaced_paths;
  std::string later_version_name;
};

/// Shows the progress from this thread, so that a blocked terminal does not stop the transfer.
/// It subtracts what it has used from the deadline and the budgets in `options`, also after a failure.
FetchResult fetch_with_progress(const ClientArguments& arguments, client::Options& options);

}  // namespace rankcast
