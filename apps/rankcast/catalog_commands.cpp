// rankcast list, rankcast info and rankcast verify
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "apps/rankcast/fetch_support.hpp"
#include "apps/rankcast/publisher_support.hpp"
#include "apps/rankcast/tree_verification.hpp"
#include "cli/output.hpp"
#include "cli/progress_bar.hpp"
#include "config/key_files.hpp"
#include "config/units.hpp"
#include "io/posix_file_system.hpp"
#include "io/system.hpp"
#include "library/router_cache.hpp"
#include "origin_client/listing_node.hpp"
#include "proxy/proxy_client.hpp"

namespace rankcast {
namespace {

struct CatalogArguments {
  std::string name;
  std::string file_path;
  std::vector<std::string> addresses;
  std::vector<std::string> trust_specifications;
  std::string proxy;
  TokenPaths token_paths;
  Duration timeout = 60s;
  bool prints_json = false;

  // All queries of a command share these, because each file can be a pipe.
  TrustStore trust_store;
  std::shared_ptr<Credentials> credentials;
};

/// Reads the files of `arguments`, and replaces each PATH of `fetch` with the addresses of its routers.
CatalogArguments load_query_arguments(CatalogArguments arguments) try {
  arguments.trust_store = get_or_throw(load_trust_store(arguments.trust_specifications));
  arguments.credentials = load_credentials(arguments.token_paths);
  for (const std::string& path : std::exchange(arguments.addresses, {})) {
    std::ranges::copy_if(client::parse_path(path).routers, std::back_inserter(arguments.addresses),
                         [](const std::string& address) { return address.find("://") == std::string::npos; });
  }
  if (arguments.addresses.empty())
    throw CommandError(
        {ErrorCode::kInvalidArgument, "--via must name a router or an origin; a mirror answers no query"});
  return arguments;
} catch (const client::Exception& error) {
  throw make_command_error(error.get_status(), error.what());
}

std::shared_ptr<ProxyClient> make_proxy_client(const CatalogArguments& arguments) {
  return std::make_shared<ProxyClient>(get_or_throw(load_proxy_settings(arguments.proxy)));
}

/// Adds the routers that fetches through the same addresses have remembered.
std::vector<OriginEndpoint> resolve_query_endpoints(const CatalogArguments& arguments,
                                                    const ProxySettings& proxy_settings) {
  std::vector<std::string> addresses = arguments.addresses;
  for (const std::string& address : arguments.addresses) {
    const client::Path path{.routers = {address}, .router_cache_path = get_default_router_cache_path()};
    for (const SocketAddress& router : client::load_remembered_routers(path)) {
      if (std::ranges::count(addresses, router.to_string()) == 0) addresses.push_back(router.to_string());
    }
  }
  std::vector<OriginEndpoint> endpoints;
  std::erase_if(addresses, [&](const std::string& address) {
    const HostAndPort router = get_or_throw(parse_host_and_port(address));
    if (!proxy_settings.is_used_for(router.host) || resolve_addresses(address)) return false;
    endpoints.push_back({make_placeholder_address(router), address});
    return true;
  });
  if (!addresses.empty())
    std::ranges::copy(resolve_endpoints(addresses, endpoints.empty() ? 1 : 0, arguments.timeout),
                      std::back_inserter(endpoints));
  return endpoints;
}

std::vector<PublicationInfo> run_query(const CatalogArguments& arguments, const ListingQuery& query) {
  ListingOptions options{
      .faces = make_face_options(Role::kClient), .query = query, .timeout = arguments.timeout};
  options.trust_store = arguments.trust_store;
  options.credentials = arguments.credentials;
  const auto proxy = make_proxy_client(arguments);
  options.endpoints = resolve_query_endpoints(arguments, proxy->get_settings());
  ListingNode node(options);
  run_node_with_progress(
      node, [&] { return node.get_result().has_value(); },
      [&] { return fmt::to_string(fmt::join(node.describe_paths(), "; ")); }, options.endpoints, proxy);
  if (!*node.get_result() && node.get_result()->error().code == ErrorCode::kUnavailable &&
      !proxy->describe_error(0).empty())
    spdlog::warn("{}", proxy->describe_error(0));
  if (*node.get_result() && !node.is_confirmed_by_origins())
    spdlog::warn("too few origins have confirmed the answer, so it may be outdated");
  return get_or_throw(*node.get_result());
}

nlohmann::json describe_publications(std::span<const PublicationInfo> publications) {
  nlohmann::json descriptions = nlohmann::json::array();
  for (const PublicationInfo& publication : publications) {
    nlohmann::json& description = descriptions.emplace_back(describe_manifest(publication.manifest));
    if (const std::optional<ChannelInfo>& channel = publication.channel)
      description.update({{"channel", channel->name},
                          {"channel_version", channel->version},
                          {"channel_publisher_key", format_hex(channel->publisher_key.bytes)}});
    nlohmann::json& holders = description["holders"] = nlohmann::json::array();
    for (const HolderInfo& holder : publication.holders) {
      holders.push_back({{"origin", holder.label},
                         {"store_id", to_string(holder.store_id)},
                         {"reachable", holder.is_reachable}});
    }
  }
  return descriptions;
}

std::string format_holder(const HolderInfo& holder) {
  return holder.label + (holder.is_reachable ? "" : " (unreachable)");
}

/// A server omits the restricted prefixes below `name_prefix`. Returns the parts of them that the token
/// covers, and warns of the others.
std::set<std::string> select_entitled_prefixes(const CatalogArguments& arguments,
                                               const std::string& name_prefix) {
  const TrustStore& trust_store = arguments.trust_store;
  const std::shared_ptr<const Token> token =
      arguments.credentials ? arguments.credentials->get_state().token : nullptr;
  std::set<std::string> prefixes;
  // Without --trust, only the token shows that a prefix may be restricted.
  if (token && trust_store.is_empty() && token->name_prefix != name_prefix &&
      has_name_prefix(token->name_prefix, name_prefix))
    prefixes.insert(token->name_prefix);
  for (const std::string& prefix : trust_store.list_restricted_prefixes(name_prefix)) {
    const bool is_covered = token && has_name_prefix(prefix, token->name_prefix) &&
                            trust_store.is_issuer_trusted(token->issuer_key, prefix);
    if (is_covered) {
      prefixes.insert(prefix);
      continue;
    }
    if (token && has_name_prefix(token->name_prefix, prefix) &&
        trust_store.is_issuer_trusted(token->issuer_key, token->name_prefix))
      prefixes.insert(token->name_prefix);
    spdlog::warn("{} is restricted, so the listing omits its names that --token does not cover", prefix);
  }
  return prefixes;
}

/// The result is sorted by name.
std::vector<PublicationInfo> list_entitled_publications(const CatalogArguments& arguments) {
  const std::string name_prefix = get_or_throw(parse_name_prefix(arguments.name));
  std::vector<PublicationInfo> publications = run_query(arguments, name_prefix);
  const auto get_name = [](const PublicationInfo& row) -> const std::string& {
    return row.record.get_name();
  };
  for (const std::string& prefix : select_entitled_prefixes(arguments, name_prefix)) {
    std::vector<PublicationInfo> merged;
    std::ranges::set_union(publications, run_query(arguments, prefix), std::back_inserter(merged), {},
                           get_name, get_name);
    publications = std::move(merged);
  }
  return publications;
}

void run_list(const CatalogArguments& arguments) {
  std::vector<PublicationInfo> publications = list_entitled_publications(arguments);
  const auto channels =
      std::ranges::stable_partition(publications, [](const PublicationInfo& row) { return !row.channel; });
  if (arguments.prints_json) {
    print_json({{"publications", describe_publications({publications.begin(), channels.begin()})},
                {"channels", describe_publications(channels)}});
    return;
  }
  constexpr size_t kShortHashBytes = 8;
  std::vector<std::vector<std::string>> rows = {{"NAME", "SIZE", "SHA-256", "PUBLISHED", "ORIGINS"}};
  for (const auto& [manifest, holders, channel, record] : publications) {
    std::vector<std::string> labels;
    std::ranges::transform(holders, std::back_inserter(labels), format_holder);
    rows.push_back({channel ? fmt::format("{} -> {}", channel->name, manifest.name) : manifest.name,
                    format_size(manifest.size_bytes),
                    format_hex(ByteSpan(manifest.content_hash).first(kShortHashBytes)),
                    format_timestamp(manifest.timestamp), fmt::to_string(fmt::join(labels, ", "))});
  }
  print_line(format_table(rows));
}

void run_info(const CatalogArguments& arguments) {
  const auto publications = run_query(arguments, get_or_throw(parse_content_reference(arguments.name)));
  if (arguments.prints_json) {
    nlohmann::json result = describe_publications(publications).at(0);
    result["conflicts"] = describe_publications(std::span(publications).subspan(1));
    print_json(result);
    return;
  }
  if (publications.size() > 1) {
    print_line(
        fmt::format("conflict: the name has {} contents, and resolves to the first", publications.size()));
  }
  for (const auto& [manifest, holders, channel, record] : publications) {
    if (channel)
      print_line(fmt::format("{} is a channel at version {} with the publisher key {}, and resolves to",
                             channel->name, channel->version, format_hex(channel->publisher_key.bytes)));
    std::vector<std::vector<std::string>> rows = {
        {"size", fmt::format("{} ({} bytes)", format_size(manifest.size_bytes), manifest.size_bytes)},
        {"SHA-256", format_hex(manifest.content_hash)},
        {"content ID", to_string(manifest.content_id)},
        {"publisher key", format_hex(manifest.publisher_key.bytes)},
        {"published", format_timestamp(manifest.timestamp)}};
    if (manifest.is_embargoed()) rows.push_back({"state", describe_embargo(*manifest.embargo)});
    for (const HolderInfo& holder : holders) {
      rows.push_back(
          {"origin", fmt::format("{}, store {}", format_holder(holder), to_string(holder.store_id))});
    }
    print_line(fmt::format("{}\n{}", manifest.name, format_table(rows, "  ")));
  }
}

Digest hash_file(File& file, uint64_t size_bytes) {
  ProgressBar progress_bar(detect_progress_style());
  Sha256 hash;
  Bytes buffer(kGenerationBytes);
  for (uint64_t offset = 0;;) {
    const size_t read_bytes = get_or_throw(file.read_at(offset, buffer));
    hash.add_bytes(ByteSpan(buffer).first(read_bytes));
    if (read_bytes < buffer.size()) return hash.finish_digest();
    offset += read_bytes;
    progress_bar.add_sample(get_current_time(),
                            {.label = "hashing", .completed_bytes = offset, .total_bytes = size_bytes});
  }
}

Verification verify_file(File& file, const Manifest& manifest) {
  const uint64_t file_size_bytes = get_or_throw(file.get_status()).size_bytes;
  const Digest file_hash = hash_file(file, file_size_bytes);
  const bool matches = file_hash == manifest.content_hash;
  Verification result{.report = describe_manifest(manifest)};
  result.report.update(
      {{"matches", matches}, {"file_sha256", format_hex(file_hash)}, {"file_size_bytes", file_size_bytes}});
  if (!matches) {
    result.differences =
        fmt::format("\n  file:      {} bytes, SHA-256 {}\n  published: {} bytes, SHA-256 {}", file_size_bytes,
                    format_hex(file_hash), manifest.size_bytes, format_hex(manifest.content_hash));
  }
  return result;
}

Verification verify_version(const CatalogArguments& arguments, File& file, const Manifest& manifest) {
  if (manifest.is_embargoed())
    throw CommandError(
        {ErrorCode::kUntrusted, fmt::format("{} is {}", manifest.name, describe_embargo(*manifest.embargo))});
  const auto make_fetcher = [&] {
    const auto proxy = make_proxy_client(arguments);
    return OutputFetcher{.endpoints = resolve_query_endpoints(arguments, proxy->get_settings()),
                         .trust_store = std::make_shared<TrustStore>(arguments.trust_store),
                         .timeout = arguments.timeout,
                         .credentials = arguments.credentials,
                         .proxy = proxy};
  };
  return manifest.format == ContentFormat::kTree
             ? verify_tree(make_fetcher(), manifest,
                           std::filesystem::weakly_canonical(std::filesystem::absolute(arguments.file_path)))
             : verify_file(file, manifest);
}

/// Returns the version that was compared. If that is withdrawn meanwhile, a channel can have a new target.
std::pair<Manifest, Verification> verify_current_version(const CatalogArguments& arguments) {
  const ContentReference reference = get_or_throw(parse_content_reference(arguments.name));
  const auto file = get_or_throw(PosixFileSystem().open_file(arguments.file_path, OpenMode::kRead));
  std::optional<ContentReference> withdrawn_version;
  while (true) {
    const Manifest manifest = run_query(arguments, reference).at(0).manifest;
    try {
      return {manifest, verify_version(arguments, *file, manifest)};
    } catch (const CommandError& error) {
      if (error.get_code() != ErrorCode::kNotFound || withdrawn_version == get_reference(manifest)) throw;
      withdrawn_version = get_reference(manifest);
    }
  }
}

void run_verify(const CatalogArguments& arguments) {
  const auto [manifest, verification] = verify_current_version(arguments);
  const auto& [report, differences] = verification;
  if (!differences.empty()) {
    throw CommandError({ErrorCode::kConflict,
                        fmt::format("{} differs from {}{}", arguments.file_path, manifest.name, differences)},
                       std::make_shared<nlohmann::json>(report));
  }
  print_line(arguments.prints_json ? format_json(report)
                                   : fmt::format("{} matches {}", arguments.file_path, manifest.name));
}

void add_query_options(CLI::App& command, CatalogArguments& arguments) {
  add_repeated_option(command, "--via,--origin", arguments.addresses, "ADDRESS",
                      "A router or an origin to ask, or a PATH of fetch")
      ->required();
  add_trust_option(command, arguments.trust_specifications);
  add_token_options(command, arguments.token_paths);
  add_proxy_option(command, arguments.proxy);
  add_seconds_option(command, "--timeout", arguments.timeout, "Longest time to wait for the answer");
  command.add_flag("--json", arguments.prints_json, "Print the result as one JSON object");
}

}  // namespace

void add_list_command(CLI::App& app) {
  const auto arguments = std::make_shared<CatalogArguments>(CatalogArguments{.name = "/"});
  CLI::App& command = *app.add_subcommand("list", "List the published names");
  command.add_option("PREFIX", arguments->name, "Only names under this prefix")->capture_default_str();
  add_query_options(command, *arguments);
  command.get_option("--trust")->required(false);
  command.callback([arguments] { run_list(load_query_arguments(*arguments)); });
}

void add_info_command(CLI::App& app) {
  const auto arguments = std::make_shared<CatalogArguments>();
  CLI::App& command = *app.add_subcommand("info", "Show the size, hash and origins of a name");
  command.add_option("NAME", arguments->name, "NAME or NAME@CONTENT_ID")->required();
  add_query_options(command, *arguments);
  command.get_option("--trust")->required(false);
  command.callback([arguments] { run_info(load_query_arguments(*arguments)); });
}

void add_verify_command(CLI::App& app) {
  const auto arguments = std::make_shared<CatalogArguments>();
  CLI::App& command =
      *app.add_subcommand("verify", "Check a local file or directory against a published name");
  command.add_option("PATH", arguments->file_path, "The file or directory to check")->required();
  command.add_option("NAME", arguments->name, "NAME or NAME@CONTENT_ID")->required();
  add_query_options(command, *arguments);
  command.callback([arguments] { run_verify(load_query_arguments(*arguments)); });
}

}  // namespace rankcast
