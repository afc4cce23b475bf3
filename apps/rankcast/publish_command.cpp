// rankcast publish
#include <spdlog/spdlog.h>

#include "apps/rankcast/content_aliases.hpp"
#include "apps/rankcast/publisher_support.hpp"
#include "apps/rankcast/tree_packing.hpp"
#include "cli/output.hpp"
#include "cli/progress_bar.hpp"
#include "config/key_files.hpp"
#include "config/units.hpp"
#include "io/posix_file_system.hpp"
#include "io/signal_receiver.hpp"
#include "io/system.hpp"
#include "io/temporary_directory.hpp"
#include "io/thread_pool_executor.hpp"
#include "publisher/origin_sessions.hpp"
#include "publisher/publisher_node.hpp"

namespace rankcast {
namespace {

struct PublishArguments : OriginCommandArguments {
  std::string source_path;
  std::string name;
  std::string private_key_path;
  TreeArguments tree;
  bool is_quiet = false;
};

struct PublishOutcome {
  Manifest manifest;
  std::optional<PackedSource> tree;
  std::vector<OriginStatus> origins;
};

/// The bar follows the second most advanced origin, because that one decides when the name is published.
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

void print_result(const PublishArguments& arguments, const PublishOutcome& outcome, Duration elapsed_time) {
  const auto& [manifest, tree, origins] = outcome;
  nlohmann::json result = tree ? describe_tree(manifest, tree->summary) : describe_manifest(manifest);
  std::string sizes = format_size(result["size_bytes"]);
  if (tree) sizes += fmt::format(", {} stored", format_size(manifest.size_bytes));
  if (!arguments.tree.base_names.empty()) {
    result["update_bytes"] = manifest.size_bytes - tree->footer.update_offset;
    sizes += fmt::format(", {} to update", format_size(result["update_bytes"]));
  }
  if (arguments.prints_json) {
    result["elapsed_s"] = to_seconds(elapsed_time);
    result["origins"] = describe_origins(origins);
    print_json(result);
    return;
  }
  print_line(fmt::format("published {} ({}) in {}\n  content ID {}\n  SHA-256    {}\n{}", manifest.name,
                         sizes, format_duration(elapsed_time), to_string(manifest.content_id),
                         result["sha256"].get<std::string>(), format_origins(origins)));
}

PublishOutcome publish_version(const PublishArguments& arguments, const PublisherOptions& options,
                               const std::optional<PackedSource>& tree, const SignalReceiver& signals,
                               ProgressBar& progress_bar) {
  EventLoop loop;
  add_default_socket(loop);
  PosixFileSystem file_system;
  ThreadPoolExecutor executor(loop, kPublisherQueueCount);
  PublisherNode publisher(options, file_system, executor);
  loop.watch_descriptor(signals.get_descriptor(), [&](TimePoint /*now*/) {
    std::ignore = signals.wait_for_signal();
    publisher.cancel_publish();
  });
  loop.add_periodic_task(100ms, [&](TimePoint now) {
    progress_bar.add_sample(now, make_progress_sample(publisher.get_progress()));
  });
  const auto contents = tree ? tree->footer.referenced_contents : std::vector<Manifest>();
  std::optional<AliasRollback> rollback;
  if (!contents.empty()) rollback.emplace(arguments, options);
  try {
    publish_aliases(arguments, options, contents, options.timestamp);
    loop.run_node(publisher, [&] { return publisher.get_result().has_value(); });
    executor.stop_threads();
    progress_bar.clear_line();
    get_or_throw(*publisher.get_result());
  } catch (const CommandError& error) {
    executor.stop_threads();
    const bool is_conflict = error.get_code() == ErrorCode::kConflict;
    if (rollback && (is_conflict || publisher.get_progress().phase < PublishPhase::kVoting))
      rollback->remove_unused_aliases(is_conflict);
    throw;
  }
  publish_aliases(arguments, options, contents, get_unix_timestamp());
  return {**publisher.get_result(), tree, publisher.get_progress().origins};
}

PublishOutcome publish_tree(const PublishArguments& arguments, PublisherOptions options,
                            const SignalReceiver& signals, ProgressBar& progress_bar) {
  try {
    const TemporaryDirectory temporary_directory;
    PublisherOptions packed_options = options;
    const PackedSource tree =
        pack_source(arguments.tree, temporary_directory.get_path(), signals, progress_bar, packed_options);
    return publish_version(arguments, packed_options, tree, signals, progress_bar);
  } catch (const CommandError& error) {
    // Without the original bases, the packer cannot reproduce a published content from the same files.
    if (error.get_code() != ErrorCode::kNotFound && error.get_code() != ErrorCode::kConflict) throw;
    const auto tree = reuse_published_tree(arguments.tree, signals, progress_bar, options);
    if (!tree) throw;
    spdlog::warn(
        "{} already has these files, so it keeps its content; --base and --compression-level have no effect",
        options.name);
    return publish_version(arguments, options, tree, signals, progress_bar);
  }
}

void run_publish(const PublishArguments& arguments) {
  const TimePoint start_time = get_current_time();
  PublisherOptions options;
  options.source_path = arguments.source_path;
  options.timestamp = get_unix_timestamp();
  options.timeout = arguments.timeout;
  options.name = get_or_throw(parse_name(arguments.name));
  options.private_key = get_or_throw(load_private_key(arguments.private_key_path));
  options.faces = load_publisher_face_options(arguments.credentials);
  options.origins = resolve_endpoints(arguments.origin_addresses, kRequiredStoreCount);

  const SignalReceiver signals{SIGINT, SIGTERM};
  ProgressBar progress_bar(arguments.is_quiet ? ProgressStyle::kQuiet : detect_progress_style());
  const PublishOutcome outcome =
      needs_packing(arguments.tree, options.source_path)
          ? publish_tree(arguments, options, signals, progress_bar)
          : publish_version(arguments, options, std::nullopt, signals, progress_bar);
  print_result(arguments, outcome, get_current_time() - start_time);
}

}  // namespace

void add_publish_command(CLI::App& app) {
  const auto arguments = std::make_shared<PublishArguments>();
  CLI::App& command =
      *app.add_subcommand("publish", "Store a file or directory durably on at least 2 origins, under a name");
  command.add_option("PATH", arguments->source_path, "The file or directory to publish")->required();
  command.add_option("NAME", arguments->name, "Such as /cilverne/starfall/patch-1.2")->required();
  add_tree_options(command, arguments->tree);
  add_private_key_option(command, arguments->private_key_path);
  add_origin_command_options(command, *arguments);
  command.add_flag("--quiet", arguments->is_quiet, "Show no progress");
  command.callback([arguments] { run_publish(*arguments); });
}

}  // namespace rankcast
