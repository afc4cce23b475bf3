#include "studio_operations/version_publish.hpp"

#include <future>

#include "base/timestamp.hpp"
#include "config/key_files.hpp"
#include "io/posix_file_system.hpp"
#include "io/system.hpp"
#include "io/temporary_directory.hpp"
#include "origin_client/origin_sessions.hpp"
#include "studio_operations/content_aliases.hpp"
#include "studio_operations/content_upload.hpp"
#include "studio_operations/shared_deltas.hpp"

namespace rankcast {
namespace {

TemporaryDirectory create_temporary_directory() try {
  return TemporaryDirectory();
} catch (const std::system_error& error) {
  throw CommandError({ErrorCode::kIo, error.what()});
}

void discard_aliases(const PublisherContext& context, const ContentReference& version) {
  try {
    remove_unused_aliases(context, list_aliases(context, version));
  } catch (const CommandError& error) {
    context.handle_warning(fmt::format("the aliases of {} remain until it or its base is unpublished: {}",
                                       version.name, error.what()));
  }
}

bool is_version_published(const PublisherContext& context, const ContentReference& version) {
  return std::ranges::count(list_manifests(context, version.name), version, get_reference) > 0;
}

void check_version_published(const PublisherContext& context, const ContentReference& version) {
  if (!is_version_published(context, version))
    throw CommandError(
        {ErrorCode::kUnavailable, fmt::format("{} has been unpublished during this publish", version.name)});
}

/// Follows a publish that has replaced the `previous` manifest of the same content with `version`. It moves
/// everything that belongs to the version to the new key.
void finish_repeated_publish(const PublisherContext& context, const Manifest& previous,
                             Manifest& version) try {
  version.embargo = previous.embargo;  // As in the vote. The version can be released already.
  const bool is_tree = previous.format == ContentFormat::kTree;
  const VersionGraph graph(is_tree ? list_manifests(context, "/")
                                   : list_aliases(context, get_reference(version)));
  const std::vector<Manifest> internal_names = graph.list_internal_names(previous);
  // A publish without --base does not look the name up first, but deltas can lead from or to the version.
  if (version.timestamp != previous.timestamp && !internal_names.empty()) {
    run_name_change(context, make_signing_request(version, previous.timestamp, context.private_key));
    version.timestamp = previous.timestamp;
  }
  sign_internal_names(context, internal_names);
} catch (const CommandError& error) {
  const std::string message = fmt::format(
      "{} is published, but its aliases and deltas can have another key until the same command runs again: "
      "{}",
      version.name, error.what());
  if (version.publisher_key != previous.publisher_key) throw CommandError({error.get_code(), message});
  context.handle_warning(message);
}

/// The aliases of `tree` are published between the upload and the vote. A failed upload thus leaves none,
/// and a published version always has them.
PublishOutcome upload_version(const PublisherContext& context, PublisherOptions options,
                              const PackedSource& tree = {}) {
  // It also refuses, before the upload, a name that is too long for its aliases.
  const bool has_aliases = !make_aliases({options.name, ContentId()}, tree.alias_contents).empty();
  options.defers_vote = has_aliases || !tree.required_bases.empty();
  std::optional<ContentReference> alias_owner;
  const auto prepare_vote = [&](const PublisherContext& copy, const ContentReference& version) {
    std::optional<AliasOutcome> aliases;
    if (has_aliases) {
      alias_owner = version;
      aliases = publish_aliases(copy, version, tree.alias_contents, options.repair_source);
    }
    for (const ContentReference& base : tree.required_bases) check_version_published(copy, base);
    return aliases;
  };
  UploadOutcome upload;
  try {
    upload = upload_content(context, options, prepare_vote);
  } catch (const CommandError& /*error*/) {
    if (alias_owner) discard_aliases(context.copy_for_cleanup(), *alias_owner);
    throw;
  }
  if (upload.replaced_manifest) finish_repeated_publish(context, *upload.replaced_manifest, upload.manifest);
  return {.manifest = upload.manifest, .origins = upload.origins};
}

/// Origins that reach each other only through the sessions of an upload confirm no listing after it.
/// read_name() needs no route between them.
bool is_owner_published(const PublisherContext& context, const ContentReference& owner) try {
  return is_version_published(context, owner);
} catch (const CommandError& error) {
  if (error.get_code() != ErrorCode::kUnavailable) throw;
  return read_name(context, owner.name).find_manifest(owner) != nullptr;
}

bool is_embargoed_file(const PublishOutcome& outcome) {
  return outcome.manifest.is_embargoed() && outcome.tree->summary.file_hash.has_value();
}

/// Publishes a rollback delta or a waypoint record. An earlier publish can have stored an equivalent one.
/// It has data of the version under which it is named, and must not outlive that version. An unpublish lists
/// such names after its vote, so either it finds this one, or the second check finds its tombstone.
void upload_internal_content(const PublisherContext& context, PublisherOptions options,
                             const std::string& name, const std::filesystem::path& path,
                             bool retains_replaced_delta) {
  context.check_cancellation();
  options.faces = make_face_options(Role::kPublisher, context.identity);
  options.name = get_or_throw(parse_name(name));
  options.source_path = path;
  options.defers_vote = true;
  const ContentReference owner = get_or_throw(parse_alias_owner(name));
  const auto check_owner = [&](const PublisherContext& copy, const ContentReference& /*content*/) {
    check_version_published(copy, owner);
    return std::nullopt;
  };
  bool is_uploaded = false;
  const auto withdraw_if_orphaned = [&](const PublisherContext& copy) {
    const bool is_orphaned =
        !(is_uploaded ? is_owner_published(copy, owner) : is_version_published(copy, owner));
    if (is_orphaned) withdraw_internal_name(copy, name);
    return is_orphaned;
  };
  try {
    const UploadOutcome upload = upload_content(context, options, check_owner);
    is_uploaded = true;
    if (!withdraw_if_orphaned(context) && retains_replaced_delta) retain_replaced_delta(context, upload);
  } catch (const CommandError& error) {
    if (!withdraw_if_orphaned(context.copy_for_cleanup()) && error.get_code() != ErrorCode::kConflict) throw;
  }
}

void upload_waypoint_records(const PublisherContext& context, const PublisherOptions& options,
                             const std::map<std::string, Bytes>& records,
                             const std::filesystem::path& temporary_directory,
                             bool retains_replaced_records) {
  PosixFileSystem file_system(SyncSupport::kOptional);
  std::vector<std::future<void>> uploads;
  for (const auto& [name, bytes] : records) {
    const std::filesystem::path path = temporary_directory / fmt::format("record-{}", uploads.size());
    get_or_throw(get_or_throw(file_system.open_file(path, OpenMode::kReadWriteOrCreate))->write_at(0, bytes));
    uploads.push_back(std::async(std::launch::async, upload_internal_content, context.copy_without_handlers(),
                                 options, name, path, retains_replaced_records));
  }
  for (std::future<void>& upload : uploads) context.wait_for_call(upload);
}

/// The version is already published, so a failure is only a warning. VersionGraph relies on the timestamps.
void upload_rollbacks(const PublisherContext& context, PublisherOptions options,
                      const PublishOutcome& outcome, const std::filesystem::path& temporary_directory,
                      std::string_view remedy) {
  const auto run_or_warn = [&](const std::string& subject, const std::function<void()>& upload) {
    try {
      upload();
    } catch (const CommandError& error) {
      context.handle_warning(
          error.get_code() == ErrorCode::kInvalidArgument
              ? fmt::format("{} has no delta, because the name of its target is too long", subject)
              : fmt::format("{} has no delta until {}: {}", subject, remedy, error.what()));
    }
  };
  for (const PackedRollback& rollback : outcome.tree->rollbacks) {
    options.timestamp = rollback.source_timestamp.value_or(outcome.manifest.timestamp);
    run_or_warn(
        fmt::format("{} to {}", rollback.source_timestamp ? "an update" : "a rollback", rollback.target_name),
        [&] {
          upload_internal_content(context, options, rollback.name, rollback.path,
                                  is_embargoed_file(outcome) && !rollback.source_timestamp);
        });
  }
  options.timestamp = outcome.manifest.timestamp;
  run_or_warn("an indirect rollback", [&] {
    upload_waypoint_records(context, options,
                            make_waypoint_records(context, outcome.manifest, outcome.tree->lineage),
                            temporary_directory, is_embargoed_file(outcome));
  });
}

/// An unpublish lists the deltas after its vote, so either it finds those of the embargoed `version`, or this
/// finds its tombstone.
void remove_deltas_if_cancelled(const PublisherContext& context, const Manifest& version) try {
  if (find_cancelled_timestamp(read_name(context, version.name)) == version.timestamp)
    remove_cancelled_deltas(context, VersionGraph(list_manifests(context, "/")), version);
} catch (const CommandError& error) {
  context.handle_warning(fmt::format("if {} has been unpublished during this publish, unpublish it again: {}",
                                     version.name, error.what()));
}

void warn_about_tree(const PublisherContext& context, const std::string& name, const PackedSource& tree) {
  if (tree.uninstallable_link_path) {
    context.handle_warning(
        fmt::format("Windows cannot install {}, because {} is a symbolic link; replace it with a copy", name,
                    *tree.uninstallable_link_path));
  }
  for (const std::string& pattern : tree.unmatched_patterns)
    context.handle_warning(fmt::format("--exclude \"{}\" matches no entry of {}", pattern, name));
  for (const Manifest& base : tree.unreadable_bases) {
    context.handle_warning(
        fmt::format("this --key cannot read {0} before its release, so {1} has deltas only from its public "
                    "bases; after that release, add those from {0} with the same command",
                    base.name, name));
  }
  for (const std::string& base_name : tree.unadopted_base_names) {
    context.handle_warning(fmt::format(
        "--base {0} has no statement, so a console that has fetched it by name keeps its files; if "
        "it is an earlier version of {1}, publish with --adopt {0}",
        base_name, tree.statement->get_name()));
  }
}

bool is_statement_missing(const TreeArguments& arguments, const std::filesystem::path& source_path) {
  std::error_code error;
  return !arguments.base_names.empty() && !arguments.component.is_stated() &&
         std::filesystem::is_directory(source_path, error);
}

/// The last step of a publish or of its preview. `tree` is null for a plain file. Its other files are in the
/// temporary directory.
using UploadStep = std::function<PublishOutcome(const PublisherOptions&, const PackedSource* tree,
                                                const std::filesystem::path& temporary_directory)>;

PublishOutcome upload_new_tree(PackPurpose purpose, const PublisherContext& context,
                               const TreeArguments& arguments, PublisherOptions options,
                               const UploadStep& upload) {
  const TemporaryDirectory directory = create_temporary_directory();
  const PackedSource tree = pack_source(purpose, arguments, directory.get_path(), context, options);
  warn_about_tree(context, options.name, tree);
  return upload(options, &tree, directory.get_path());
}

/// Returns no value unless `options.name` is published with the same files.
std::optional<PublishOutcome> upload_published_tree(PackPurpose purpose, const PublisherContext& context,
                                                    TreeArguments arguments, const PublisherOptions& options,
                                                    const UploadStep& upload) {
  const ComponentArguments& component = arguments.component;
  const TemporaryDirectory directory = create_temporary_directory();
  PublisherOptions tree_options = options;
  std::optional<PackedSource> tree;
  try {
    tree = reuse_published_tree(purpose, arguments, directory.get_path(), context, tree_options);
  } catch (const CommandError& error) {
    if (error.get_code() != ErrorCode::kUnavailable) throw;
    if (!component.adopted_names.empty())
      arguments.recorded_statement =
          fetch_recorded_statement(arguments, directory.get_path(), context, options);
    if (arguments.recorded_statement && component.agrees_with_statement(*arguments.recorded_statement))
      return upload_new_tree(purpose, context, arguments, options, upload);
    throw CommandError(
        {error.get_code(), fmt::format("{}\n  if the index of {} is damaged on all origins, its repair needs "
                                       "the --base and --adopt names of its first publish; without those, "
                                       "publish the files under a new name",
                                       error.what(), options.name)});
  }
  if (!tree) return std::nullopt;
  context.handle_warning(fmt::format("{} already has these files, so it keeps its content{}", options.name,
                                     tree_options.format == ContentFormat::kTree
                                         ? "; a public --base only adds deltas from and to it"
                                         : ""));
  if (component.is_stated() && (!tree->statement || !component.adopted_names.empty())) {
    context.handle_warning(
        fmt::format("--component and --adopt do not change {}; to apply them, publish it under a new name",
                    options.name));
  }
  return upload(tree_options, &*tree, directory.get_path());
}

PublishOutcome publish_source(PackPurpose purpose, const PublisherContext& context, TreeArguments arguments,
                              const PublisherOptions& options, const UploadStep& upload) {
  arguments.trust_store = get_or_throw(load_trust_store(arguments.trust_specifications));
  // A repeated publish needs no statement, because it keeps its content.
  const bool lacks_statement = is_statement_missing(arguments, options.source_path);
  try {
    if (lacks_statement) throw CommandError(make_missing_component_error(arguments.base_names.front()));
    if (!needs_packing(arguments, options.source_path)) return upload(options, nullptr, {});
    return upload_new_tree(purpose, context, arguments, options, upload);
  } catch (const CommandError& error) {
    // Without the original bases, the packer cannot reproduce a published content from the same files.
    const ErrorCode code = error.get_code();
    const bool may_lack_base =
        (!arguments.base_names.empty() || !arguments.component.adopted_names.empty()) &&
        (code == ErrorCode::kNotFound || code == ErrorCode::kUntrusted);
    if (!may_lack_base && !lacks_statement && code != ErrorCode::kConflict) throw;
    std::optional<PublishOutcome> outcome =
        upload_published_tree(purpose, context, arguments, options, upload);
    if (!outcome) throw;
    return std::move(*outcome);
  }
}

/// Fails as the vote would if the name is a channel, or has another content than `options.source_path`.
void check_name_available(const PublisherContext& context, const PublisherOptions& options) {
  const RecordSet records = read_name(context, options.name);
  if (records.find_channel_pointer() != nullptr)
    throw CommandError(
        {ErrorCode::kConflict, fmt::format("cannot publish {}: it is a channel", options.name)});
  const auto published = records.find_manifest({options.name});
  if (!published || options.is_alias) return;
  const auto file =
      get_or_throw(PosixFileSystem(SyncSupport::kOptional).open_file(options.source_path, OpenMode::kRead));
  Sha256 hash;
  Bytes buffer(kGenerationBytes);
  uint64_t offset = 0;
  while (const size_t read_bytes = get_or_throw(file->read_at(offset, buffer))) {
    hash.add_bytes(ByteSpan(buffer).first(read_bytes));
    offset += read_bytes;
    std::ignore = context.report_progress({"hashing", offset, published->size_bytes});
    context.check_cancellation();
  }
  if (hash.finish_digest() == published->content_hash) return;
  throw CommandError(
      {ErrorCode::kConflict,
       fmt::format("cannot publish {}: it is already published with different content", options.name)});
}

PackedSource preview_plain_file(const std::filesystem::path& path) {
  const uint64_t size_bytes = get_or_throw(PosixFileSystem(SyncSupport::kOptional)
                                               .open_file(path, OpenMode::kRead)
                                               .and_then([](const auto& file) { return file->get_status(); }))
                                  .size_bytes;
  return {.summary = {size_bytes, 1}, .preview = VersionPreview{size_bytes, size_bytes}};
}

PublisherOptions make_publisher_options(const PublisherContext& context, const std::string& name,
                                        const std::filesystem::path& source_path) {
  return {.faces = make_face_options(Role::kPublisher, context.identity),
          .origins = context.origins,
          .source_path = source_path,
          .name = name,
          .timestamp = get_unix_timestamp(),
          .private_key = context.private_key,
          .timeout = context.timeout};
}

PublisherOptions make_request_options(const PublisherContext& context, const PublishRequest& request) {
  // The file system reads an empty path as the working directory.
  if (request.source_path.empty())
    throw CommandError(
        {ErrorCode::kInvalidArgument, "the path of the file or directory to publish is empty"});
  std::error_code error;
  const bool is_file = std::filesystem::is_regular_file(request.source_path, error);
  get_or_throw(check_component_arguments(request.tree.component, !is_file));
  if (is_file && !request.tree.excluded_patterns.empty())
    throw CommandError({ErrorCode::kInvalidArgument, "--exclude applies only to a directory"});
  return make_publisher_options(context, get_or_throw(parse_publishable_name(request.name)),
                                request.source_path);
}

}  // namespace

PackedSource preview_version(const PublisherContext& context, const PublishRequest& request) {
  const auto check_upload = [&](const PublisherOptions& options, const PackedSource* tree,
                                const std::filesystem::path& /*temporary_directory*/) {
    PublishOutcome outcome{.tree = tree != nullptr ? *tree : preview_plain_file(options.source_path)};
    check_name_available(context, options);
    return outcome;
  };
  return publish_source(PackPurpose::kPreview, context, request.tree, make_request_options(context, request),
                        check_upload)
      .tree.value_or(PackedSource());
}

void connect_versions(const PublisherContext& context, const Manifest& base, const Manifest& version) {
  const TemporaryDirectory directory = create_temporary_directory();
  const PublisherOptions options = make_publisher_options(context, to_string(get_reference(version)), {});
  const PublishOutcome outcome{
      version, pack_missing_deltas(get_reference(base), directory.get_path(), context, options)};
  upload_rollbacks(context, options, outcome, directory.get_path(),
                   fmt::format("{} is published again with --base {}", version.name, base.name));
}

void record_bases(const PublisherContext& context, const Manifest& version, std::span<const Manifest> bases) {
  const TemporaryDirectory directory = create_temporary_directory();
  PublisherOptions options = make_publisher_options(context, version.name, {});
  options.timestamp = version.timestamp;
  const std::vector<Waypoint> waypoints =
      fetch_directory_waypoints(bases, directory.get_path(), context, options);
  if (waypoints.empty()) return;
  if (context.origins.size() < kRequiredStoreCount) {
    throw CommandError({ErrorCode::kInvalidArgument,
                        fmt::format("the record of its bases needs {} origins", kRequiredStoreCount)});
  }
  const RecordLocation location = locate_bases_record({std::make_shared<const Manifest>(version)});
  upload_waypoint_records(context, options, {{location.name, encode_waypoint_record(location, waypoints)}},
                          directory.get_path(), false);
}

PublishOutcome publish_version(const PublisherContext& context, const PublishRequest& request) {
  const PublisherOptions options = make_request_options(context, request);
  const auto upload = [&](const PublisherOptions& upload_options, const PackedSource* tree,
                          const std::filesystem::path& temporary_directory) {
    if (tree == nullptr) return upload_version(context, upload_options);
    PublishOutcome outcome = upload_version(context, upload_options, *tree);
    outcome.tree = *tree;
    upload_rollbacks(context, options, outcome, temporary_directory, "the same command runs again");
    if (outcome.manifest.is_embargoed() && !tree->rollbacks.empty())
      remove_deltas_if_cancelled(context.copy_for_cleanup(), outcome.manifest);
    return outcome;
  };
  PublishOutcome outcome = publish_source(PackPurpose::kPublish, context, request.tree, options, upload);
  if (!request.tree.base_names.empty())
    outcome.update_bytes = outcome.manifest.size_bytes - outcome.tree->update_offset;
  return outcome;
}

}  // namespace rankcast
