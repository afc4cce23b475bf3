#include "apps/rankcast/publisher_support.hpp"

#include <spdlog/spdlog.h>

#include "cli/output.hpp"
#include "cli/progress_bar.hpp"
#include "config/key_files.hpp"
#include "io/tcp_connections.hpp"
#include "studio_operations/endpoint_lookup.hpp"

namespace rankcast {
namespace {

void log_warning(const std::string& message) { spdlog::warn("{}", message); }

}  // namespace

PublisherContext load_publisher_context(const NameChangeArguments& arguments, size_t required_origin_count,
                                        size_t preferred_origin_count) {
  return make_publisher_context(arguments, get_or_throw(load_private_key(arguments.private_key_path)),
                                required_origin_count, preferred_origin_count);
}

PublisherContext make_publisher_context(const OriginCommandArguments& arguments,
                                        const PrivateKey& private_key, size_t required_origin_count,
                                        size_t preferred_origin_count) {
  return {
      .identity = load_publisher_face_options(arguments.credentials).identity,
      .private_key = private_key,
      .origins = resolve_endpoints(arguments.origin_addresses, {.required_count = required_origin_count,
                                                                .timeout = arguments.timeout,
                                                                .handle_warning = log_warning,
                                                                .preferred_count = preferred_origin_count}),
      .timeout = arguments.timeout,
      .handle_warning = log_warning,
      .handle_progress =
          [progress_bar =
               std::make_shared<ProgressBar>(detect_progress_style())](const ProgressSample& sample) {
            progress_bar->add_sample(get_current_time(), sample);
            return true;
          },
      .address_count = arguments.origin_addresses.size()};
}

void add_name_change_options(CLI::App& command, NameChangeArguments& arguments,
                             const std::string& name_description) {
  command.add_option("NAME", arguments.reference, name_description)->required();
  add_private_key_option(command, arguments.private_key_path);
  add_origin_command_options(command, arguments);
}

void add_origin_command_options(CLI::App& command, OriginCommandArguments& arguments) {
  add_credential_options(command, arguments.credentials);
  add_origin_options(command, arguments);
}

void add_origin_options(CLI::App& command, OriginCommandArguments& arguments) {
  add_repeated_option(command, "--origin", arguments.origin_addresses, "ADDRESS",
                      "An origin; repeat it for each one")
      ->required();
  add_seconds_option(command, "--timeout", arguments.timeout, "Longest time without progress");
  command.add_flag("--json", arguments.prints_json, "Print the result as one JSON object");
}

void add_private_key_option(CLI::App& command, std::string& path) {
  command.add_option("--key", path, "Private key of the publisher")->type_name("FILE")->required();
}

std::vector<OriginEndpoint> resolve_endpoints(const std::vector<std::string>& addresses,
                                              size_t required_count, Duration timeout) {
  return resolve_endpoints(addresses, {required_count, timeout, log_warning});
}

void run_node_with_progress(Node& node, const std::function<bool()>& is_finished,
                            const std::function<std::string()>& describe_wait,
                            std::span<const OriginEndpoint> tcp_endpoints,
                            std::shared_ptr<ConnectionProxy> proxy) {
  EventLoop loop;
  loop.set_proxy(std::move(proxy));
  add_default_socket(loop);
  for (const OriginEndpoint& endpoint : tcp_endpoints)
    loop.get_tcp_connections().set_server_name(endpoint.address, endpoint.label);
  ProgressBar progress_bar(detect_progress_style());
  loop.add_periodic_task(1s, [&](TimePoint now) {
    progress_bar.add_sample(now, {.label = "waiting", .note = describe_wait()});
  });
  loop.run_node(node, is_finished);
}

void run_store_request(StoreRequestNode& node) {
  run_node_with_progress(
      node, [&] { return node.get_result().has_value(); },
      [&] { return describe_stalled_origin(node.get_origins().get_statuses()); });
}

nlohmann::json describe_manifest(const Manifest& manifest) {
  const std::optional<uint64_t> release_time = manifest.get_scheduled_time();
  return {{"name", manifest.name},
          {"embargoed", manifest.is_embargoed()},
          {"release_at", release_time ? nlohmann::json(format_timestamp(*release_time)) : nlohmann::json()},
          {"content_id", to_string(manifest.content_id)},
          {"sha256", format_hex(manifest.content_hash)},
          {"size_bytes", manifest.size_bytes},
          {"published_at", format_timestamp(manifest.timestamp)},
          {"publisher_key", format_hex(manifest.publisher_key.bytes)}};
}

nlohmann::json describe_tree(const Manifest& manifest, const TreeSummary& summary) {
  nlohmann::json description = describe_manifest(manifest);
  description.update({{"sha256", format_hex(summary.file_hash.value_or(manifest.content_hash))},
                      {"size_bytes", summary.size_bytes},
                      {"stored_bytes", manifest.size_bytes},
                      {"entry_count", summary.entry_count}});
  return description;
}

nlohmann::json describe_origins(const std::vector<OriginStatus>& origins) {
  nlohmann::json descriptions = nlohmann::json::array();
  for (const OriginStatus& origin : origins) {
    descriptions.push_back(
        {{"origin", origin.label},
         {"store_id", origin.store_id ? nlohmann::json(to_string(*origin.store_id)) : nlohmann::json()},
         {"confirmed", origin.is_confirmed},
         {"status", origin.description},
         {"bytes_sent", origin.sent_bytes}});
  }
  return descriptions;
}

std::string format_origins(const std::vector<OriginStatus>& origins) {
  std::vector<std::vector<std::string>> rows;
  rows.reserve(origins.size());
  for (const OriginStatus& origin : origins) rows.push_back({"origin " + origin.label, origin.description});
  return format_table(rows, "  ");
}

}  // namespace rankcast
