#include "studio_operations/content_aliases.hpp"

#include <deque>
#include <future>

#include "base/timestamp.hpp"
#include "config/key_files.hpp"
#include "io/posix_file_system.hpp"
#include "io/system.hpp"
#include "origin_client/publisher_node.hpp"
#include "runtime/thread_pool_executor.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxConcurrentVotes = 32;
constexpr size_t kMaxTemporaryOwnerBytes = 428;

/// Returns the stores that have verified the generations of `alias`.
std::set<StoreId> publish_alias(const PublisherContext& context, const Manifest& alias,
                                const GenerationSource& repair_source) {
  context.check_cancellation();
  EventLoop loop;
  add_default_socket(loop);
  PosixFileSystem file_system;
  ThreadPoolExecutor executor(loop, 1);  // Only a repair reads the source.
  PublisherNode node({.faces = make_face_options(Role::kPublisher, context.identity),
                      .origins = context.origins,
                      .name = alias.name,
                      .timestamp = get_unix_timestamp(),
                      .private_key = context.private_key,
                      .timeout = context.timeout,
                      .format = alias.format,
                      .precomputed_manifest = alias,
                      .is_alias = true,
                      .repair_source = repair_source},
                     file_system, executor);
  loop.add_periodic_task(kProgressInterval, [&](TimePoint /*now*/) {
    if (*context.is_cancelled) node.cancel_publish();
  });
  loop.run_node(node, [&] { return node.get_result().has_value(); });
  context.check_cancellation();
  if (const Result<Manifest>& result = *node.get_result(); !result) {
    throw CommandError(
        {result.error().code,
         fmt::format("cannot keep the data of --base: {}\n  if no origin has an intact copy, publish the "
                     "base again from its own source, or this version without --base",
                     result.error().message)});
  }
  std::set<StoreId> store_ids;
  for (const OriginStatus& origin : node.get_progress().origins) {
    if (origin.is_confirmed) store_ids.insert(*origin.store_id);
  }
  return store_ids;
}

/// A scheduled switch occupies the name, and the fence would cancel it. Only then the result is empty.
RecordSet fence_name(const PublisherContext& context, const std::string& name) try {
  NameChangeRequest request = make_fence_request(name, context.private_key);
  request.proposer_options.check_channels = std::bind_front(check_no_switch, name);
  return run_name_change(context, request).records;
} catch (const CommandError& error) {
  if (error.get_code() != ErrorCode::kConflict) throw;
  return {};
}

/// All of `aliases` belong to versions of `name`.
void remove_unused_name_aliases(const PublisherContext& context, const std::string& name,
                                std::vector<Manifest> aliases) {
  RecordSet records = look_up_name(context, name);
  // An occupied name needs no fence: a publish of other content can only follow a new tombstone.
  if (!records.is_published() && records.find_channel_pointer() == nullptr)
    records = fence_name(context, name);
  std::erase_if(aliases, [&](const Manifest& alias) {
    return records.find_manifest(*parse_alias_owner(alias.name)) != nullptr;
  });
  // A publish that has started after the fence renews its aliases, so they no longer equal the listed ones.
  remove_internal_names(context, aliases);
}

void sign_internal_name(const PublisherContext& context, const Manifest& manifest, uint64_t timestamp) try {
  run_name_change(context.copy_without_handlers(),
                  make_signing_request(manifest, timestamp, context.private_key));
} catch (const CommandError& error) {
  // A key that is trusted for a version need not be trusted for its bases.
  if (error.get_code() != ErrorCode::kNotFound &&
      (error.get_code() != ErrorCode::kUntrusted || manifest.is_alias()))
    throw;
}

/// Returns `name`, or a prefix of it if it leaves no room for the digest of a temporary name.
std::string get_temporary_owner_name(std::string name) {
  name.resize(std::min(name.size(), kMaxTemporaryOwnerBytes));
  while (!name.empty() && !validate_name(name)) name.pop_back();
  return name;
}

}  // namespace

void run_concurrently(const PublisherContext& context, std::span<const Manifest> manifests,
                      const std::function<void(const Manifest&)>& function) {
  std::deque<std::future<void>> calls;
  for (const Manifest& manifest : manifests) {
    calls.push_back(std::async(std::launch::async, function, manifest));
    if (calls.size() < kMaxConcurrentVotes) continue;
    context.wait_for_call(calls.front());
    calls.pop_front();
  }
  for (std::future<void>& call : calls) context.wait_for_call(call);
}

std::vector<Manifest> make_aliases(const ContentReference& version, std::span<const Manifest> contents) {
  std::vector<Manifest> aliases;
  const auto add_alias = [&](Manifest content) {
    content.name = get_or_throw(parse_name(
        fmt::format("{}/{}", get_alias_prefix(version.name, *version.content_id), aliases.size())));
    content.alias_generations.emplace();
    aliases.push_back(std::move(content));
  };
  for (const Manifest& content : contents) {
    add_alias(content);
    for (const GenerationRange& range : content.alias_generations->get_ranges()) {
      if (encode_manifest(aliases.back()).size() + kMaxEncodedRangeBytes > kMaxManifestBytes)
        add_alias(content);
      aliases.back().alias_generations->add_range(range);
    }
  }
  return aliases;
}

AliasOutcome publish_aliases(const PublisherContext& context, const ContentReference& version,
                             std::span<const Manifest> contents, const GenerationSource& repair_source) {
  // No fence stops a publish that has started beside a scheduled switch; see fence_name().
  NameChangeRequest lookup = make_lookup_request(version.name, context.private_key);
  lookup.description = "publish " + version.name;
  lookup.proposer_options.check_channels = std::bind_front(check_no_switch, version.name);
  const uint64_t sequence_number = run_name_change(context, lookup).records.get_sequence_number();
  std::mutex mutex;
  std::optional<std::set<StoreId>> common_store_ids;
  run_concurrently(context, make_aliases(version, contents), [&](const Manifest& alias) {
    const std::set<StoreId> store_ids = publish_alias(context, alias, repair_source);
    const std::scoped_lock lock(mutex);
    if (!common_store_ids) common_store_ids = store_ids;
    std::erase_if(*common_store_ids, [&](const StoreId& store_id) { return !store_ids.contains(store_id); });
  });
  return {sequence_number, common_store_ids.value()};
}

void run_with_temporary_name(const PublisherContext& context, const Manifest& version,
                             const std::function<void(const std::string& name)>& function) {
  constexpr size_t kComponentBytes = 16;
  const std::string prefix = get_alias_prefix(get_temporary_owner_name(version.name), version.content_id);
  // A repeated command uses the same name, and so removes one that an interruption has left.
  const Digest digest =
      compute_hmac(context.private_key.bytes, as_byte_span("rankcast temporary name " + prefix));
  Manifest copy = version;
  copy.name =
      get_or_throw(parse_name(append_name_digest(prefix + '/', ByteSpan(digest).first(kComponentBytes))));
  copy.embargo.reset();
  try {
    publish_alias(context, copy, {});
    function(copy.name);
  } catch (const CommandError& /*error*/) {
    withdraw_internal_name(context.copy_for_cleanup(), copy.name);
    throw;
  }
  withdraw_internal_name(context, copy.name);
}

void withdraw_internal_name(const PublisherContext& context, const std::string& name) try {
  run_name_change(context, make_unpublish_request({name}, get_unix_timestamp(), context.private_key));
} catch (const CommandError& error) {
  if (error.get_code() != ErrorCode::kNotFound) throw;
}

void remove_internal_names(const PublisherContext& context, std::span<const Manifest> manifests) {
  run_concurrently(context, manifests, [&](const Manifest& manifest) {
    run_name_change(context.copy_without_handlers(),
                    make_alias_removal_request(manifest, get_unix_timestamp(), context.private_key));
  });
}

void sign_internal_names(const PublisherContext& context, std::vector<Manifest> manifests) {
  std::erase_if(manifests, [public_key = derive_public_key(context.private_key)](const Manifest& manifest) {
    return manifest.publisher_key == public_key;
  });
  run_concurrently(context, manifests, [&](const Manifest& manifest) {
    sign_internal_name(context, manifest, manifest.timestamp);
  });
}

void set_internal_timestamps(const PublisherContext& context, std::vector<Manifest> manifests,
                             uint64_t timestamp) {
  std::erase_if(manifests, [public_key = derive_public_key(context.private_key)](const Manifest& manifest) {
    return manifest.publisher_key != public_key;
  });
  run_concurrently(context, manifests,
                   [&](const Manifest& manifest) { sign_internal_name(context, manifest, timestamp); });
}

void remove_unused_aliases(const PublisherContext& context, std::span<const Manifest> aliases) {
  std::map<std::string, std::vector<Manifest>> aliases_by_name;
  for (const Manifest& alias : aliases) {
    if (const auto version = parse_alias_owner(alias.name)) aliases_by_name[version->name].push_back(alias);
  }
  for (auto& [name, name_aliases] : aliases_by_name) {
    try {
      remove_unused_name_aliases(context, name, std::move(name_aliases));
    } catch (const CommandError& error) {
      if (error.get_code() != ErrorCode::kUntrusted) throw;
      context.handle_warning(
          fmt::format("an interrupted command keeps withdrawn data for {}; unpublish that name with a key "
                      "that is trusted for it",
                      name));
    }
  }
}

std::vector<Manifest> list_aliases(const PublisherContext& context, const ContentReference& version) {
  const std::string prefix = get_alias_prefix(version.name, *version.content_id);
  return validate_name(prefix) ? list_manifests(context, prefix) : std::vector<Manifest>();
}

}  // namespace rankcast
