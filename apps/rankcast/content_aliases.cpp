#include "apps/rankcast/content_aliases.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <future>

#include "apps/rankcast/output_fetcher.hpp"
#include "config/key_files.hpp"
#include "io/posix_file_system.hpp"
#include "io/thread_pool_executor.hpp"
#include "publisher/listing_node.hpp"

namespace rankcast {
namespace {

/// For the steps that do not affect the exit code of a command.
constexpr Duration kOptionalStepTimeout = 5s;

OriginCommandArguments limit_timeout(OriginCommandArguments arguments) {
  arguments.timeout = std::min(arguments.timeout, kOptionalStepTimeout);
  return arguments;
}

std::string get_alias_name(const std::string& name, const ContentId& content_id) {
  return get_alias_prefix(name) + "/" + to_string(content_id);
}

/// Each call takes several round trips and disk writes.
void run_concurrently(const std::vector<Manifest>& manifests,
                      const std::function<void(const Manifest&)>& function) {
  std::vector<std::future<void>> calls;
  calls.reserve(manifests.size());
  for (const Manifest& manifest : manifests)
    calls.push_back(std::async(std::launch::async, function, manifest));
  for (std::future<void>& call : calls) call.get();
}

/// Lists as a publisher, so the result includes aliases and names under embargo.
Result<std::vector<Manifest>> list_origin_manifests(const ListingOptions& options, Freshness freshness,
                                                    const std::atomic<bool>& is_cancelled) {
  EventLoop loop;
  add_default_socket(loop);
  loop.add_periodic_task(20ms, [](TimePoint /*now*/) {});  // Wakes the loop to check `is_cancelled`.
  ListingNode node(options);
  loop.run_node(node, [&] { return node.get_result() || is_cancelled; });
  if (!node.get_result()) return make_error(ErrorCode::kOther, "cancelled");
  RANKCAST_RETURN_IF_ERROR(*node.get_result());
  if (freshness == Freshness::kConfirmed && !node.is_confirmed_by_origins())
    return make_error(ErrorCode::kUnavailable,
                      "no read quorum of the origins has confirmed the list of names");
  std::vector<Manifest> manifests;
  for (const PublicationInfo& publication : **node.get_result()) {
    if (!publication.channel) manifests.push_back(publication.manifest);
  }
  return manifests;
}

/// Asks each origin separately, so that an isolated one cannot supply a page of a confirmed listing.
std::vector<Manifest> list_manifests(const OriginCommandArguments& arguments, const std::string& name_prefix,
                                     Freshness freshness) {
  std::atomic<bool> has_listing = false;
  std::vector<std::future<Result<std::vector<Manifest>>>> calls;
  for (const OriginEndpoint& endpoint : resolve_endpoints(arguments.origin_addresses, 1)) {
    const ListingOptions options{.faces = load_publisher_face_options(arguments.credentials),
                                 .endpoints = {endpoint},
                                 .query = name_prefix,
                                 .timeout = arguments.timeout};
    calls.push_back(std::async(std::launch::async, [&, options] {
      auto listing = list_origin_manifests(options, freshness, has_listing);
      if (listing) has_listing = true;
      return listing;
    }));
  }
  Error error;
  for (auto& call : calls) {
    auto listing = call.get();
    if (listing) return std::move(*listing);
    error = listing.error();
  }
  throw CommandError(error);
}

std::vector<Manifest> list_aliases(const OriginCommandArguments& arguments, const std::string& name,
                                   Freshness freshness = Freshness::kLastKnown) {
  if (!validate_name(get_alias_prefix(name))) return {};
  return list_manifests(arguments, get_alias_prefix(name), freshness);
}

bool has_content_id(const std::vector<Manifest>& manifests, const ContentId& content_id) {
  return std::ranges::find(manifests, content_id, &Manifest::content_id) != manifests.end();
}

void remove_aliases(const OriginCommandArguments& arguments, const std::vector<Manifest>& aliases,
                    const PrivateKey& private_key) {
  run_concurrently(aliases, [&](const Manifest& alias) {
    run_name_change(arguments, make_alias_removal_request(alias, get_unix_timestamp(), private_key));
  });
}

/// Returns an empty list if `options.name` is not published.
std::vector<Manifest> fetch_referenced_contents(const OriginCommandArguments& arguments,
                                                const PublisherOptions& options) {
  const auto manifest = run_name_change(arguments, make_lookup_request(options.name, options.private_key))
                            .records.find_manifest({options.name});
  if (!manifest) return {};
  const auto trust_store = std::make_shared<TrustStore>();
  trust_store->add_key(manifest->publisher_key);
  const OutputFetcher fetcher{options.origins, trust_store, arguments.timeout,
                              [](TimePoint /*now*/, FetchNode& /*node*/) {}};
  return get_or_throw(fetcher.fetch_footer(*manifest)).referenced_contents;
}

}  // namespace

void publish_aliases(const OriginCommandArguments& arguments, const PublisherOptions& options,
                     const std::vector<Manifest>& contents, uint64_t timestamp) {
  run_concurrently(contents, [&](const Manifest& content) {
    EventLoop loop;
    add_default_socket(loop);
    PosixFileSystem file_system;
    ThreadPoolExecutor executor(loop, 1);  // An alias has no source to read.
    PublisherNode node({.faces = load_publisher_face_options(arguments.credentials),
                        .origins = options.origins,
                        .name = get_or_throw(parse_name(get_alias_name(options.name, content.content_id))),
                        .timestamp = timestamp,
                        .private_key = options.private_key,
                        .timeout = options.timeout,
                        .precomputed_manifest = content,
                        .is_alias = true},
                       file_system, executor);
    loop.run_node(node, [&] { return node.get_result().has_value(); });
    get_or_throw(*node.get_result());
  });
}

AliasRollback::AliasRollback(const OriginCommandArguments& arguments, const PublisherOptions& options)
    : arguments_(limit_timeout(arguments)), options_(&options) {
  try {
    previous_aliases_ = list_aliases(arguments_, options.name);
  } catch (const CommandError& error) {
    spdlog::debug("cannot list the aliases of {}: {}", options.name, error.what());
  }
}

void AliasRollback::remove_unused_aliases(bool is_conflict) const {
  try {
    std::vector<Manifest> aliases = list_aliases(arguments_, options_->name);
    std::erase_if(aliases, [&](const Manifest& alias) {
      const bool is_new = previous_aliases_ && !has_content_id(*previous_aliases_, alias.content_id);
      return alias.timestamp != options_->timestamp || (!is_conflict && !is_new);
    });
    if (aliases.empty()) return;
    const std::vector<Manifest> contents = fetch_referenced_contents(arguments_, *options_);
    std::erase_if(aliases, [&](const Manifest& alias) { return has_content_id(contents, alias.content_id); });
    remove_aliases(arguments_, aliases, options_->private_key);
  } catch (const CommandError& error) {
    spdlog::warn("the data of --base may stay fetchable under {} until `rankcast unpublish {}`: {}",
                 get_alias_prefix(options_->name), options_->name, error.what());
  }
}

void unpublish_aliases(const OriginCommandArguments& arguments, const std::string& name,
                       const PrivateKey& private_key) {
  const std::vector<Manifest> aliases = list_aliases(arguments, name);
  // A publish that commits after this lookup renews its aliases, so they no longer equal the listed ones.
  if (aliases.empty() ||
      run_name_change(arguments, make_lookup_request(name, private_key)).records.find_manifest({name}))
    return;
  remove_aliases(arguments, aliases, private_key);
}

std::vector<std::string> list_embargoed_bases(const OriginCommandArguments& arguments,
                                              const std::string& name) {
  const std::vector<Manifest> aliases = list_aliases(arguments, name, Freshness::kConfirmed);
  if (aliases.empty()) return {};
  std::vector<std::string> base_names;
  for (const Manifest& manifest : list_manifests(arguments, "/", Freshness::kConfirmed)) {
    if (manifest.is_embargoed() && has_content_id(aliases, manifest.content_id) && manifest.name != name)
      base_names.push_back(manifest.name);
  }
  return base_names;
}

void warn_about_dependent_versions(const OriginCommandArguments& arguments, const Manifest& content) {
  const std::string suffix = get_alias_name("", content.content_id);
  std::vector<std::string> names;
  try {
    for (const Manifest& manifest : list_manifests(limit_timeout(arguments), "/", Freshness::kLastKnown)) {
      if (manifest.name.ends_with(suffix))
        names.push_back(manifest.name.substr(0, manifest.name.size() - suffix.size()));
    }
  } catch (const CommandError& error) {
    spdlog::warn("cannot check whether other versions keep the data of {} fetchable: {}", content.name,
                 error.what());
  }
  if (names.empty()) return;
  spdlog::warn("all stored data of {} stays fetchable until these versions are unpublished: {}", content.name,
               fmt::join(names, ", "));
}

}  // namespace rankcast
