// What the commands that change or query the catalog share.
#pragma once

#include <nlohmann/json.hpp>

#include "apps/rankcast/command.hpp"
#include "base/timestamp.hpp"
#include "io/system.hpp"
#include "origin_client/store_request_node.hpp"
#include "runtime/connection_proxy.hpp"
#include "studio_operations/publisher_context.hpp"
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

/// The context shows a progress bar until it is destroyed.
PublisherContext load_publisher_context(const NameChangeArguments& arguments,
                                        size_t required_origin_count = 1, size_t preferred_origin_count = 1);

/// The same with a given key. A command that signs no name passes any.
PublisherContext make_publisher_context(const OriginCommandArguments& arguments,
                                        const PrivateKey& private_key, size_t required_origin_count = 1,
                                        size_t preferred_origin_count = 1);

/// Adds the positional argument NAME, --key, and the options of add_origin_command_options().
void add_name_change_options(CLI::App& command, NameChangeArguments& arguments,
                             const std::string& name_description);
void add_origin_command_options(CLI::App& command, OriginCommandArguments& arguments);

/// Adds --origin, --timeout and --json.
void add_origin_options(CLI::App& command, OriginCommandArguments& arguments);
void add_private_key_option(CLI::App& command, std::string& path);

/// Logs its warnings.
std::vector<OriginEndpoint> resolve_endpoints(const std::vector<std::string>& addresses,
                                              size_t required_count, Duration timeout);

/// Drives `node` until `is_finished` returns true. Meanwhile, the progress shows the text of `describe_wait`.
void run_node_with_progress(Node& node, const std::function<bool()>& is_finished,
                            const std::function<std::string()>& describe_wait,
                            std::span<const OriginEndpoint> tcp_endpoints = {},
                            std::shared_ptr<ConnectionProxy> proxy = nullptr);

/// Drives `node` until it has a result.
void run_store_request(StoreRequestNode& node);

nlohmann::json describe_manifest(const Manifest& manifest);
nlohmann::json describe_tree(const Manifest& manifest, const TreeSummary& summary);
nlohmann::json describe_origins(const std::vector<OriginStatus>& origins);

/// Returns one indented line per origin.
std::string format_origins(const std::vector<OriginStatus>& origins);

}  // namespace rankcast
