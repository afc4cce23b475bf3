#include "studio_operations/version_publish.hpp"

#include <future>

#include "base/timestamp.hpp"
#include "config/key_files.hpp"
#include "io/posix_file_system.hpp"
#include "io/system.hpp"
#include "io/temporary_directory.hpp"
#include "origin_client/origin_sessions.hpp"
#include "runtime/thread_pool_executor.hpp"
#include "studio_operations/content_aliases.hpp"

namespace rankcast {
namespace {

/// The removal of a failed publish's aliases must not delay its error.
constexpr Duration kAliasRemovalTimeout = 5s;

/// The sample follows the second most advanced origin, because that one decides when the name is published.
ProgressSample make_progress_sample(const PublishProgress& progress) {
  if (progress.phase == PublishPhase::kHashing) {
    return {.label = "hashing", .completed_bytes = progress.hashed_bytes, .total_bytes = progress.size_bytes};
  }
  ProgressSample sample{.label = "uploading", .total_bytes = progress.size_bytes};
  uint64_t highest_bytes = 0;
  for (const OriginStatus& origin : progress.origins) {
    sample.paths.push_back({origin.label, origin.sent_bytes});
    sample.completed_bytes = std::max(sample.completed_bytes, std::min(highest_bytes, origin.stored_bytes));
    highest_bytes = std::max(highest_bytes, origin.stored_bytes);
  }
  const auto stalled_count =
      static_cast<size_t>(std::ranges::count(progress.origins, true, &OriginStatus::is_stalled));
  if (progress.origins.size() - stalled_count < kRequiredStoreCount && stalled_count > 0) {
    sample.note = describe_stalled_origin(progress.origins);
  } else if (progress.phase == PublishPhase::kVoting) {
    sample.label = "waiting for a majority of the origins";
  } else if (progress.phase == PublishPhase::kCommitted) {
    sample.label = "committed; finishing the remaining origins";
  }
  return sample;
}

void discard_aliases(PublisherContext context, const ContentReference& version) {
  context.timeout = std::min(context.timeout, kAliasRemovalTimeout);
  try {
    remove_unused_aliases(context, list_aliases(context, version));
  } catch (const CommandError& error) {
    context.handle_warning(fmt::format("the aliases of {} remain until it or its base is unpublished: {}",
                                       version.name, error.what()));
  }
}

/// The aliases are published between the upload and the vote. A failed upload thus leaves none, and a
/// published version always has them.
class VersionUpload {
 public:
  VersionUpload(const PublisherContext& context, const PublisherOptions& options,
                std::vector<Manifest> referenced_contents)
      : context_(&context),
        referenced_contents_(std::move(referenced_contents)),
        repair_source_(options.repair_source),
        node_(options, file_system_, executor_) {
    add_default_socket(loop_);
    loop_.add_periodic_task(kProgressInterval, [this](TimePoint /*now*/) {
      if (!context_->handle_progress(make_progress_sample(node_.get_progress()))) node_.cancel_publish();
    });
  }
  VersionUpload(const VersionUpload&) = delete;
  VersionUpload& operator=(const VersionUpload&) = delete;
  ~VersionUpload() { executor_.stop_threads(); }

  PublishOutcome run_upload() {
    loop_.run_node(node_, [this] {
      if (node_.is_vote_deferred() && !alias_call_.valid())
        alias_call_ = std::async(std::launch::async, &VersionUpload::prepare_vote, this,
                                 get_reference(*node_.get_manifest()));
      return node_.get_result().has_value();
    });
    if (alias_call_.valid() && !*node_.get_result()) {
      alias_call_.wait();
      discard_aliases(*context_, get_reference(*node_.get_manifest()));
      alias_call_.get();
    }
    return {.manifest = get_or_throw(*node_.get_result()), .origins = node_.get_progress().origins};
  }

 private:
  /// Runs on its own thread, while the loop keeps the sessions of the upload open.
  void prepare_vote(const ContentReference& version) {
    try {
      const AliasOutcome aliases =
          publish_aliases(context_->copy_without_handlers(), version, referenced_contents_, repair_source_);
      loop_.post_task([this, aliases](TimePoint now) { node_.allow_vote(now, aliases); });
    } catch (const std::exception&) {
      loop_.post_task([this](TimePoint /*now*/) { node_.cancel_publish(); });
      throw;
    }
  }

  const PublisherContext* context_;
  std::vector<Manifest> referenced_contents_;
  GenerationSource repair_source_;
  EventLoop loop_;
  PosixFileSystem file_system_;
  ThreadPoolExecutor executor_{loop_, kPublisherQueueCount};
  PublisherNode node_;
  std::future<void> alias_call_;
};

PublishOutcome upload_tree(const PublisherContext& context, PublisherOptions options,
                           const PackedSource& tree) {
  const std::vector<Manifest>& contents = tree.alias_contents;
  // It also refuses, before the upload, a name that is too long for its aliases.
  options.defers_vote = !make_aliases({options.name, ContentId()}, contents).empty();
  PublishOutcome outcome = VersionUpload(context, options, contents).run_upload();
  outcome.tree = tree;
  return outcome;
}

/// Publishes a rollback delta or a waypoint record. An earlier publish can have stored an equivalent one.
void upload_internal_content(const PublisherContext& context, PublisherOptions options,
                             const std::string& name, const std::filesystem::path& path) try {
  options.faces = make_face_options(Role::kPublisher, context.identity);
  options.name = get_or_throw(parse_name(name));
  options.source_path = path;
  VersionUpload(context, options, {}).run_upload();
} catch (const CommandError& error) {
  if (error.get_code() != ErrorCode::kConflict) throw;
}

void upload_waypoint_records(const PublisherContext& context, const PublisherOptions& options,
                             const PublishOutcome& outcome,
                             const std::filesystem::path& temporary_directory) {
  PosixFileSystem file_system(SyncSupport::kOptional);
  std::vector<std::future<void>> uploads;
  for (const auto& [name, bytes] : make_waypoint_records(context, outcome.manifest, outcome.tree->lineage)) {
    const std::filesystem::path path = temporary_directory / fmt::format("record-{}", uploads.size());
    get_or_throw(get_or_throw(file_system.open_file(path, OpenMode::kReadWriteOrCreate))->write_at(0, bytes));
    uploads.push_back(std::async(std::launch::async, upload_internal_content, context.copy_without_handlers(),
                                 options, name, path));
  }
  for (std::future<void>& upload : uploads) upload.get();
}

/// The version is already published, so a failure is only a warning. VersionGraph relies on the timestamps.
void upload_rollbacks(const PublisherContext& context, PublisherOptions options,
                      const PublishOutcome& outcome, const std::filesystem::path& temporary_directory,
                      std::string_view remedy) {
  const auto run_or_warn = [&](const std::string& subject, const std::function<void()>& upload) {
    try {
      upload();
    } catch (const CommandError& error) {
      context.handle_warning(fmt::format("{} has no delta until {}: {}", subject, remedy, error.what()));
    }
  };
  for (const PackedRollback& rollback : outcome.tree->rollbacks) {
    options.timestamp = rollback.source_timestamp.value_or(outcome.manifest.timestamp);
    run_or_warn(
        fmt::format("{} to {}", rollback.source_timestamp ? "an update" : "a rollback", rollback.target_name),
        [&] { upload_internal_content(context, options, rollback.name, rollback.path); });
  }
  options.timestamp = outcome.manifest.timestamp;
  run_or_warn("an indirect rollback",
              [&] { upload_waypoint_records(context, options, outcome, temporary_directory); });
}

PublishOutcome publish_tree(const PublisherContext& context, const TreeArguments& arguments,
                            const PublisherOptions& options) {
  const auto upload_version = [&](const PublisherOptions& tree_options, const PackedSource& tree,
                                  const TemporaryDirectory& directory) {
    PublishOutcome outcome = upload_tree(context, tree_options, tree);
    upload_rollbacks(context, options, outcome, directory.get_path(), "the same command runs again");
    return outcome;
  };
  try {
    const TemporaryDirectory directory;
    PublisherOptions tree_options = options;
    const PackedSource tree = pack_source(arguments, directory.get_path(), context, tree_options);
    if (tree.uninstallable_link_path) {
      context.handle_warning(
          fmt::format("Windows cannot install {}, because {} is a symbolic link; replace it with a copy",
                      options.name, *tree.uninstallable_link_path));
    }
    return upload_version(tree_options, tree, directory);
  } catch (const CommandError& error) {
    // Without the original bases, the packer cannot reproduce a published content from the same files.
    if (error.get_code() != ErrorCode::kNotFound && error.get_code() != ErrorCode::kConflict) throw;
    const TemporaryDirectory directory;
    PublisherOptions tree_options = options;
    const auto tree = reuse_published_tree(arguments, directory.get_path(), context, tree_options);
    if (!tree) throw;
    context.handle_warning(
        fmt::format("{} already has these files, so it keeps its content; a public --base only adds deltas "
                    "from and to it",
                    options.name));
    return upload_version(tree_options, *tree, directory);
  }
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

}  // namespace

void connect_versions(const PublisherContext& context, const Manifest& base, const Manifest& version) {
  const TemporaryDirectory directory;
  const PublisherOptions options = make_publisher_options(context, to_string(get_reference(version)), {});
  const PublishOutcome outcome{
      version, pack_missing_deltas(get_reference(base), directory.get_path(), context, options)};
  upload_rollbacks(context, options, outcome, directory.get_path(),
                   fmt::format("{} is published again with --base {}", version.name, base.name));
}

PublishOutcome publish_version(const PublisherContext& context, const PublishRequest& request) {
  // The file system reads an empty path as the working directory.
  if (request.source_path.empty())
    throw CommandError(
        {ErrorCode::kInvalidArgument, "the path of the file or directory to publish is empty"});
  const PublisherOptions options = make_publisher_options(
      context, get_or_throw(parse_publishable_name(request.name)), request.source_path);
  if (!needs_packing(request.tree, options.source_path))
    return VersionUpload(context, options, {}).run_upload();
  PublishOutcome outcome = publish_tree(context, request.tree, options);
  if (!request.tree.base_names.empty())
    outcome.update_bytes = outcome.manifest.size_bytes - outcome.tree->update_offset;
  return outcome;
}

}  // namespace rankcast
