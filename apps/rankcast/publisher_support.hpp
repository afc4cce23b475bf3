// What the commands that change or query the catalog share.
#pragma once

#include <nlohmann/json.hpp>

#include "apps/rankcast/command.hpp"
#include "base/timestamp.hpp"
#include "io/event_loop.hpp"
#include "io/system.hpp"
#include "publisher/name_changes.hpp"
#include "publisher/origin_endpoint.hpp"
#include "publisher/store_request_node.hpp"
#include "tree/tree_index.hpp"

namespace rankcast {

/// The arguments of a command that changes the stores of origins.
struct OriginCommandArguments {
  std::vector<std::string> origin_addresses;
  CredentialPaths credentials;
  Duration timeout = 60s;
  bool prints_json = false;
};

struct NameChangeArguments : OriginCommandArguments {
  std::string reference;
  std::string private_key_path;
};

struct NameChangeOutcome {
  RecordSet records;
  std::vector<OriginStatus> origins;
};

/// Throws CommandError.
NameChangeOutcome run_name_change(const OriginCommandArguments& arguments, const NameChangeRequest& request);

/// Adds the positional argument NAME, --key, and the options of add_origin_command_options().
void add_name_change_options(CLI::App& command, NameChangeArguments& arguments,
                             const std::string& name_description);
void add_origin_command_options(CLI::App& command, OriginCommandArguments& arguments);

/// Adds --origin, --timeout and --json.
void add_origin_options(CLI::App& command, OriginCommandArguments& arguments);
void add_private_key_option(CLI::App& command, std::string& path);

/// A name that DNS cannot resolve is skipped with a warning, as long as `required_count` addresses remain.
std::vector<OriginEndpoint> resolve_endpoints(const std::vector<std::string>& addresses,
                                              size_t required_count);

/// Adds socket 0, on an ephemeral port.
void add_default_socket(EventLoop& loop);

/// Drives `node` until `is_finished` returns true. Meanwhile, the progress shows the text of `describe_wait`.
void run_node_with_progress(Node& node, const std::function<bool()>& is_finished,
                            const std::function<std::string()>& describe_wait,
                            std::span<const OriginEndpoint> tcp_endpoints = {});

/// Drives `node` until it has a result.
void run_store_request(StoreRequestNode& node);

nlohmann::json describe_manifest(const Manifest& manifest);
nlohmann::json describe_tree(const Manifest& manifest, const TreeSummary& summary);
nlohmann::json describe_origins(const std::vector<OriginStatus>& origins);

/// Returns why the first stalled origin makes no progress, or an empty string.
std::string describe_stalled_origin(const std::vector<OriginStatus>& origins);

/// Returns one indented line per origin.
std::string format_origins(const std::vector<OriginStatus>& origins);

}  // namespace rankcast
