#include "studio_operations/shared_deltas.hpp"

#include <mutex>

#include "studio_operations/content_aliases.hpp"
#include "studio_operations/output_fetcher.hpp"
#include "tree/rollback_delta.hpp"
#include "update/outputs/memory_output.hpp"

namespace rankcast {
namespace {

/// A record has at most kMaxBaseCount waypoints, each of less than 1 KiB.
constexpr uint64_t kMaxBasesRecordBytes = kGenerationBytes;

/// Fetches the content of a listed `manifest`. It returns false if the origins refuse its name.
bool fetch_listed_content(const PublisherContext& context, const Manifest& manifest,
                          const OutputFactory& make_output) {
  const auto trust_store = std::make_shared<TrustStore>();
  trust_store->add_key(manifest.publisher_key);
  trust_store->add_key(derive_public_key(context.private_key));
  const auto check_cancellation = [&](TimePoint /*now*/, FetchNode& node) {
    if (*context.is_cancelled) node.cancel_fetch();
  };
  const OutputFetcher fetcher{context.origins,        trust_store,
                              context.timeout,        check_cancellation,
                              EmbargoPolicy::kAccept, make_publisher_credentials(context.private_key)};
  const auto result = fetcher.fetch_content(to_string(get_reference(manifest)), make_output);
  if (!result && result.error().code != ErrorCode::kNotFound &&
      result.error().code != ErrorCode::kUntrusted && result.error().code != ErrorCode::kNotEntitled)
    throw CommandError(result.error());
  return result.has_value();
}

/// Returns no value if the key of `context` cannot read the index.
std::optional<TreeSummary> fetch_version_summary(const PublisherContext& context, const Manifest& version) {
  std::optional<TreeSummary> summary;
  const auto make_output = [&](Executor& executor) {
    return make_summary_output(executor, summary, find_release_key(version, context.private_key));
  };
  return fetch_listed_content(context, version, make_output) ? summary : std::nullopt;
}

/// Returns the public bases that the first publish of `version` has recorded.
std::vector<Waypoint> fetch_recorded_bases(const PublisherContext& context, const VersionGraph& graph,
                                           const Manifest& version) {
  const Manifest* record = graph.find_bases_record(version);
  Bytes frame;
  const auto make_output = [&](Executor& executor) {
    return make_memory_output(executor, frame, kMaxBasesRecordBytes);
  };
  if (record == nullptr || !fetch_listed_content(context, *record, make_output)) return {};
  return decode_frame(std::move(frame), std::nullopt)
      .and_then(parse_waypoints)
      .value_or(std::vector<Waypoint>());
}

bool is_derived_from_file(const Manifest& content, const Digest& file_hash) {
  const ContentReference target = *parse_alias_owner(content.name);
  const VersionIdentity identity = identify_file_version(file_hash);
  return content.name == get_rollback_name(target, identity) ||
         content.name == get_rollback_name(target, identity, kRouteComponentPrefix);
}

/// Returns whether `target` is a base of `version`, to which no delta with its timestamp leads.
bool lacks_delta(const VersionGraph& graph, const Manifest& version, std::span<const Waypoint> recorded_bases,
                 const ContentReference& target) {
  const auto is_target = [&](const Waypoint& base) { return get_reference(*base.pack.content) == target; };
  return !graph.list_bases(version).contains(target) &&
         (std::ranges::any_of(recorded_bases, is_target) || graph.has_dependency(version, target));
}

/// Returns those of `contents` that the published `version` needs. If its index is unreadable, that includes
/// each delta to a base to which it has none.
std::vector<Manifest> list_needed_contents(const PublisherContext& context, const VersionGraph& graph,
                                           const Manifest& version, std::vector<Manifest> contents) {
  const std::vector<Waypoint> bases = fetch_recorded_bases(context, graph, version);
  std::erase_if(contents, [&](const Manifest& content) {
    return is_data_name(content.name) &&
           !lacks_delta(graph, version, bases, *parse_alias_owner(content.name));
  });
  if (std::ranges::none_of(contents, is_data_name, &Manifest::name)) return {};
  if (const std::optional<TreeSummary> summary = fetch_version_summary(context, version)) {
    std::erase_if(contents, [&](const Manifest& content) {
      return !summary->file_hash || !is_derived_from_file(content, *summary->file_hash);
    });
  }
  return contents;
}

/// Returns false if `contents` has no delta, or leads to a directory. The index of a directory under embargo
/// is salted, so no other version has its deltas.
bool may_be_shared(const PublisherContext& context, const VersionGraph& graph,
                   std::span<const Manifest> contents) {
  const auto delta = std::ranges::find_if(contents, is_data_name, &Manifest::name);
  if (delta == contents.end()) return false;
  const Manifest* target = graph.find_version(*parse_alias_owner(delta->name));
  if (target == nullptr) return true;
  auto call = std::async(std::launch::async, fetch_version_summary, context.copy_without_handlers(), *target);
  const std::optional<TreeSummary> summary = context.wait_for_call(call);
  return !summary || summary->file_hash;
}

/// Returns, by the names of `contents`, a published version that needs each. It prefers a public one.
std::map<std::string, Manifest> find_content_users(const PublisherContext& context, const VersionGraph& graph,
                                                   const std::vector<Manifest>& contents) {
  std::map<std::string, Manifest> users;
  if (!may_be_shared(context, graph, contents)) return users;
  std::mutex mutex;
  run_concurrently(context, graph.get_versions(), [&](const Manifest& version) {
    for (const Manifest& content : list_needed_contents(context, graph, version, contents)) {
      const std::scoped_lock lock(mutex);
      if (!users.contains(content.name) || !version.is_embargoed()) users[content.name] = version;
    }
  });
  return users;
}

}  // namespace

void retain_replaced_delta(const PublisherContext& context, const UploadOutcome& upload) {
  if (!upload.replaced_manifest || upload.replaced_manifest->timestamp == upload.manifest.timestamp) return;
  const uint64_t timestamp = upload.replaced_manifest->timestamp;
  const VersionGraph graph(list_manifests(context, "/"));
  const Manifest* source = graph.find_source(*upload.replaced_manifest);
  if (source != nullptr && !source->is_embargoed()) {
    set_internal_timestamps(context, {upload.manifest}, timestamp);
  } else if (source == nullptr || timestamp == get_retained_timestamp(source->timestamp)) {
    set_internal_timestamps(context, {upload.manifest}, get_retained_timestamp(upload.manifest.timestamp));
  } else if (source->timestamp != upload.manifest.timestamp ||
             timestamp == get_shared_timestamp(source->timestamp)) {
    set_internal_timestamps(context, {upload.manifest}, get_shared_timestamp(upload.manifest.timestamp));
  }
}

void retain_released_deltas(const PublisherContext& context, const VersionGraph& graph,
                            const Manifest& version) {
  if (const Manifest* other = graph.find_version_with_shared_deltas(version))
    set_internal_timestamps(context, graph.list_outgoing_contents(version),
                            get_retained_timestamp(other->timestamp));
  // A publish under embargo takes no delta from a public name.
  if (!version.embargo) return;
  std::optional<std::vector<Waypoint>> bases;
  for (const Manifest& other : graph.get_versions()) {
    if (!other.is_embargoed()) continue;
    std::vector<Manifest> contents = graph.list_outgoing_contents(other);
    std::erase_if(contents, [&](const Manifest& content) {
      return content.timestamp != get_shared_timestamp(other.timestamp);
    });
    if (contents.empty()) continue;
    if (!bases) bases = fetch_recorded_bases(context, graph, version);
    std::erase_if(contents, [&](const Manifest& content) {
      return !lacks_delta(graph, version, *bases, *parse_alias_owner(content.name));
    });
    set_internal_timestamps(context, contents, get_retained_timestamp(other.timestamp));
  }
}

// Of two records with one sequence number, the later timestamp wins, and that must be the tombstone's.
Tombstone make_cancellation_tombstone(const ContentReference& reference, const Manifest& version,
                                      const PrivateKey& private_key) {
  return make_tombstone(reference, version.timestamp + 1, private_key);
}

std::optional<uint64_t> find_cancelled_timestamp(const RecordSet& records) {
  const RecordPointer record = records.find_current_record();
  const auto* tombstone = record ? std::get_if<Tombstone>(&record->change) : nullptr;
  if (tombstone == nullptr || tombstone->timestamp == 0) return std::nullopt;
  return tombstone->timestamp - 1;
}

void remove_cancelled_deltas(const PublisherContext& context, const VersionGraph& graph,
                             const Manifest& version) {
  const std::vector<Manifest> contents = graph.list_outgoing_contents(version);
  const std::map<std::string, Manifest> users = find_content_users(context, graph, contents);
  std::vector<Manifest> unused_contents;
  for (const Manifest& content : contents) {
    const bool is_retained = content.timestamp == get_retained_timestamp(version.timestamp);
    if (const auto user = users.find(content.name); user != users.end()) {
      const bool has_offset = is_retained || content.timestamp == get_shared_timestamp(version.timestamp);
      set_internal_timestamps(
          context, {content},
          user->second.timestamp + (has_offset ? content.timestamp - version.timestamp : 0));
    } else if (!is_retained) {
      unused_contents.push_back(content);
    }
  }
  remove_internal_names(context, unused_contents);
}

}  // namespace rankcast
