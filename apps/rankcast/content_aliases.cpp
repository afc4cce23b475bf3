#include "apps/rankcast/content_aliases.hpp"

#include <future>

#include "config/key_files.hpp"
#include "io/posix_file_system.hpp"
#include "io/thread_pool_executor.hpp"
#include "publisher/listing_node.hpp"

namespace rankcast {
namespace {

/// Each call takes several round trips and disk writes.
void run_concurrently(const std::vector<Manifest>& manifests,
                      const std::function<void(const Manifest&)>& function) {
  std::vector<std::future<void>> calls;
  calls.reserve(manifests.size());
  for (const Manifest& manifest : manifests)
    calls.push_back(std::async(std::launch::async, function, manifest));
  for (std::future<void>& call : calls) call.get();
}

std::vector<Manifest> list_aliases(const OriginCommandArguments& arguments, const std::string& name) {
  std::vector<Manifest> aliases;
  if (!validate_name(get_alias_prefix(name))) return aliases;
  ListingNode node({.faces = make_face_options(Role::kClient),
                    .endpoints = resolve_endpoints(arguments.origin_addresses, 1),
                    .query = get_alias_prefix(name),
                    .timeout = arguments.timeout});
  run_node_with_progress(
      node, [&] { return node.get_result().has_value(); },
      [] { return "listing the earlier contents that it keeps"; });
  std::ranges::transform(get_or_throw(*node.get_result()), std::back_inserter(aliases),
                         &PublicationInfo::manifest);
  return aliases;
}

}  // namespace

void publish_aliases(const OriginCommandArguments& arguments, const PublisherOptions& options,
                     const std::vector<Manifest>& contents) {
  run_concurrently(contents, [&](const Manifest& content) {
    EventLoop loop;
    add_default_socket(loop);
    PosixFileSystem file_system;
    ThreadPoolExecutor executor(loop, 1);  // An alias has no source to read.
    PublisherNode node({.faces = load_publisher_face_options(arguments.credentials),
                        .origins = options.origins,
                        .name = get_or_throw(
                            parse_name(get_alias_prefix(options.name) + "/" + to_string(content.content_id))),
                        .timestamp = get_unix_timestamp(),
                        .private_key = options.private_key,
                        .timeout = options.timeout,
                        .precomputed_manifest = content,
                        .is_alias = true},
                       file_system, executor);
    loop.run_node(node, [&] { return node.get_result().has_value(); });
    get_or_throw(*node.get_result());
  });
}

void unpublish_aliases(const OriginCommandArguments& arguments, const std::string& name,
                       const PrivateKey& private_key) {
  const std::vector<Manifest> aliases = list_aliases(arguments, name);
  // A publish that commits after this lookup renews its aliases, so they no longer equal the listed ones.
  if (aliases.empty() ||
      run_name_change(arguments, make_lookup_request(name, private_key)).records.find_manifest({name}))
    return;
  run_concurrently(aliases, [&](const Manifest& alias) {
    run_name_change(arguments, make_alias_removal_request(alias, get_unix_timestamp(), private_key));
  });
}

}  // namespace rankcast
