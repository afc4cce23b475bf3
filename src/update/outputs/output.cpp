#include "update/outputs/output.hpp"

#include "client/channel_state.hpp"
#include "update/commit/staged_commit.hpp"
#include "update/outputs/format_dispatcher.hpp"
#include "update/outputs/tree_update.hpp"
#include "update/preload/preload_reader.hpp"
#include "update/reader/earlier_record_search.hpp"
#include "update/reader/later_version_search.hpp"
#include "update/reader/tree_output.hpp"

namespace rankcast {
namespace {

/// Holds the reason if the output path cannot be a regular file.
using FileStaging = Result<std::shared_ptr<StagingArea>>;

/// The state directory holds the preloads, and the staged files of an output that does not exist yet.
bool is_first_installation(FileSystem& file_system, const std::filesystem::path& output_path,
                           const FileStaging& staging) {
  const auto is_missing = [&](const std::filesystem::path& path) {
    return !file_system.get_status(path).value_or(FileStatus{});
  };
  return is_missing(output_path) && is_missing(StateDirectory::find_path(file_system, output_path)) &&
         (!staging || (*staging)->get_initial_size() == 0);
}

SourceRecorder make_source_recorder(FileSystem& file_system, StagedSource source, const Manifest& version,
                                    const OutputOptions& options) {
  source.version = get_reference(version);
  return [&file_system, source,
          get_record = options.get_confirmed_record](const std::filesystem::path& directory) mutable {
    if (get_record) std::tie(source.version.name, source.sequence_number) = get_record();
    return record_staged_source(file_system, directory, source);
  };
}

class TreeInstaller final : public TreeOutput {
 public:
  TreeInstaller(FileSystem& file_system, Executor& executor, const std::filesystem::path& output_path,
                const FileStaging& staging, const OutputOptions& options, StagedSource source)
      : TreeOutput(executor),
        file_system_(&file_system),
        output_path_(output_path),
        options_(options),
        source_(std::move(source)),
        is_first_installation_(is_first_installation(file_system, output_path, staging)),
        file_(staging.map(
            [&](const auto& area) { return make_file_installation(file_system, area, output_path); })),
        directory_(make_directory_installation(file_system, output_path, options.defers_commit)) {}

  [[nodiscard]] std::optional<FetchProgress> get_progress() const override {
    if (has_index() && kept_progress_) return kept_progress_;
    if (!has_index() || !update_) return FetchProgress();
    FetchProgress progress = update_->get_progress();
    progress.content_hash = content_hash_;
    return progress;
  }

  /// See FormatOutputs::find_later_version.
  void check_plain_file(TimePoint now, std::shared_ptr<const Manifest> manifest,
                        FetchOutputListener& listener, const DiskTasks::Completion& handle_acceptance) {
    handle_plain_acceptance_ = handle_acceptance;
    begin_plain_file(now, std::move(manifest), listener);
  }

  void remove_unused_staging(bool is_discarded) {
    const auto remove =
        is_discarded ? &Installation::remove_staged_data : &Installation::remove_empty_staging;
    if (file_) std::invoke(remove, *file_);
    std::invoke(remove, directory_);
  }

 private:
  Bytes read_installed_index(const IndexRating& rate_index) override {
    return read_cached_index(*file_system_, output_path_, rate_index);
  }

  [[nodiscard]] bool needs_whole_tree() const override { return is_first_installation_; }

  void read_tree(RemoteTree& tree, DiskTasks& tasks, DiskTasks::Completion completion) override {
    content_hash_ = tree.get_version_hash();
    update_.reset();
    kept_progress_.reset();
    // A plain file has an index only for its rollback, which follows the search.
    if (options_.later_version_name == nullptr || (tree.is_plain_file() && tree.get_index().file_hash)) {
      begin_update(tree, tasks, std::move(completion));
      return;
    }
    const auto handle_result = [=, this, &tree, &tasks](TimePoint now,
                                                        const std::string& later_version_name) {
      *options_.later_version_name = later_version_name;
      if (later_version_name.empty()) {
        tree.is_plain_file() ? handle_plain_acceptance_(now) : begin_update(tree, tasks, completion);
        return;
      }
      kept_progress_ = {.size_bytes = tree.is_plain_file() ? tree.get_pack().content->size_bytes
                                                           : tree.get_index().files.get_stream_size(),
                        .content_hash = content_hash_};
      completion(now);
    };
    const LaterVersionQuery query{output_path_, options_.requested_name, options_.channel_directories,
                                  options_.defers_commit ? TargetUse::kStage : TargetUse::kInstall};
    later_search_.emplace(*file_system_, tasks, tree, query, handle_result).find_version();
  }

  void begin_update(RemoteTree& tree, DiskTasks& tasks, DiskTasks::Completion completion) {
    const std::optional<Digest>& file_hash = tree.get_index().file_hash;
    record_source_ = make_source_recorder(*file_system_, source_, *tree.get_pack().content, options_);
    if (file_hash && !file_) {
      tasks.run_task(DiskQueue::kScanAndCommit, [this] { return tl::unexpected(file_.error()); }, {});
    } else if (file_hash) {
      update_.emplace(*file_system_, tasks, tree, **file_, StampUse::kNone, std::move(completion));
    } else {
      const auto start_update = [this, &tasks, &tree, completion = std::move(completion)](
                                    const Provenance& provenance,
                                    const std::vector<Provenance>& identified_versions) {
        directory_->set_provenance(provenance, identified_versions);
        update_.emplace(*file_system_, tasks, tree, *directory_,
                        options_.trusts_unchanged_files ? StampUse::kTrust : StampUse::kDefer, completion);
      };
      record_search_.emplace(tasks, tree, start_update)
          .identify_records(*file_system_, output_path_, options_.requested_name,
                            options_.channel_directories);
    }
  }

  void handle_finished_task(TimePoint now) override {
    if (update_) update_->advance_flush(now);
  }

  Result<> commit_tree() override {
    if (!update_) return {};
    if (options_.defers_commit) return update_->defer_update(record_source_);
    return update_->commit_update().map([this] {
      if (options_.displaced_paths != nullptr)
        std::ranges::copy(directory_->get_displaced_paths(), std::back_inserter(*options_.displaced_paths));
    });
  }

  FileSystem* file_system_;
  std::filesystem::path output_path_;
  OutputOptions options_;
  StagedSource source_;
  bool is_first_installation_;
  Result<std::unique_ptr<Installation>> file_;
  std::unique_ptr<Installation> directory_;
  std::optional<LaterVersionSearch> later_search_;
  DiskTasks::Completion handle_plain_acceptance_;
  std::optional<EarlierRecordSearch> record_search_;
  std::optional<TreeUpdate> update_;
  std::optional<FetchProgress> kept_progress_;  ///< Set in place of `update_` if a later version stays.
  SourceRecorder record_source_;
  Digest content_hash_{};
};

}  // namespace

Result<std::unique_ptr<FileOutput>> open_output(FileSystem& file_system, Executor& executor,
                                                const std::filesystem::path& output_path,
                                                const OutputOptions& options) {
  const std::filesystem::path path = remove_trailing_separator(output_path);
  // The installation reports a failure, once the fetch knows that the content is a directory.
  if (auto report = recover_output(file_system, path); report && options.displaced_paths != nullptr)
    *options.displaced_paths = std::move(report->displaced_paths);
  RANKCAST_RETURN_IF_ERROR(check_output_link(file_system, path));
  const FileStaging staging =
      StagingArea::open(file_system, output_path, options.fetch_id).map([](StagingArea area) {
        return std::make_shared<StagingArea>(std::move(area));
      });
  const auto status = file_system.get_status(output_path).value_or(std::nullopt);
  if (status ? !status->is_directory : output_path.has_filename()) RANKCAST_RETURN_IF_ERROR(staging);
  StagedSource source;
  source.requested_name = options.requested_name;
  source.channel_directories = options.channel_directories;
  source.initial_records =
      load_all_channel_records(file_system, options.channel_directories, options.requested_name)
          .value_or(std::vector<NameRecord>());
  const auto installer =
      std::make_shared<TreeInstaller>(file_system, executor, path, staging, options, source);
  const std::shared_ptr<PlainFileOutput> plain_output =
      staging ? make_file_output(*staging, executor) : nullptr;
  // A conversion of the Result would allocate in a noexcept function.
  const auto get_plain_output = [&](const auto& /*area*/) -> std::shared_ptr<FetchOutput> {
    return plain_output;
  };
  FormatOutputs outputs{staging.map(get_plain_output), nullptr,
                        std::bind_front(&TreeInstaller::remove_unused_staging, installer)};
  outputs.comparing_plain = plain_output;
  outputs.set_updating_tree(installer, file_system, path);
  if (options.later_version_name != nullptr)
    outputs.find_later_version = std::bind_front(&TreeInstaller::check_plain_file, installer);
  // A plain file reads no deltas, and can need their space.
  outputs.prepare_plain = [&file_system, path] {
    remove_spool_file(file_system, StateDirectory::find_path(file_system, path) / kSpoolFileName);
  };
  if (options.defers_commit) {
    outputs.defer_plain_commit = [&file_system, path, staging, source, options](const Manifest& manifest) {
      return record_staged_file(file_system, path, **staging, manifest.size_bytes, manifest.content_hash,
                                make_source_recorder(file_system, source, manifest, options));
    };
  }
  auto output = make_format_dispatcher(executor, std::move(outputs));
  const auto preloads = std::make_shared<PreloadSet>(file_system, path);

  return add_preload_reader(std::move(output), preloads, PreloadRole::kInstall, executor, file_system, path);
}

}  // namespace rankcast
