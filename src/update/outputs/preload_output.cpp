#include "update/outputs/preload_output.hpp"

#include "client/staging_area.hpp"
#include "content/name_record.hpp"
#include "update/download/download_planner.hpp"
#include "update/preload/preload_reader.hpp"
#include "update/reader/later_version_search.hpp"
#include "update/state/staged_source.hpp"

namespace rankcast {
namespace {

bool is_required(const FrameRequest& request) { return !request.pack->is_optional; }

/// It saves every generation that it receives, which includes the tables that the planner reads.
class PreloadOutput final : public FileOutput {
 public:
  PreloadOutput(FileSystem& file_system, Executor& executor, std::filesystem::path output_path,
                const OutputOptions& options, std::shared_ptr<PreloadSet> preloads)
      : file_system_(&file_system),
        output_path_(std::move(output_path)),
        requested_name_(options.requested_name),
        channel_directories_(options.channel_directories),
        later_version_name_(options.later_version_name),
        preloads_(std::move(preloads)),
        tasks_(executor, std::bind_front(&PreloadOutput::handle_task_result, this)) {}

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override {
    listener_ = &listener;
    is_reading_ = has_store_ = false;
    progress_ = {.content_hash = manifest->content_hash};
    next_sync_time_ = now + kStagingSyncInterval;
    tasks_.cancel_tasks(now, [this, manifest = std::move(manifest),
                              sequence_number = listener.get_sequence_number()](TimePoint /*now*/) {
      is_reading_ = true;
      queued_write_count_ = 0;
      sequence_number_ = sequence_number;
      overrides_stored_record_ = listener_->overrides_stored_record();
      fetcher_.emplace(tasks_, *listener_);
      downloaded_table_keys_.clear();
      downloaded_bytes_ = listener_->get_downloaded_bytes();
      pack_ = {manifest, manifest->get_release_key()};
      tasks_.run_task(
          DiskQueue::kScanAndCommit, [this] { return open_stores(); },
          [this](TimePoint /*now*/) { find_later_version(); });
    });
  }

  void handle_generation(TimePoint now, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override {
    if (!is_reading_) return;
    const uint64_t previous_bytes = std::exchange(downloaded_bytes_, listener_->get_downloaded_bytes());
    if (downloaded_bytes_ > previous_bytes && !progress_.size_bytes) downloaded_table_keys_.insert(key);
    const auto deliver = [=, this](TimePoint /*now*/) { fetcher_->handle_generation(key, generation); };
    if (generation && !has_store_) unsaved_generations_.emplace_back(key, generation);
    if (!generation || !has_store_) {
      deliver(now);
      return;
    }
    ++queued_write_count_;
    tasks_.run_task(
        static_cast<DiskQueue>(key.index % kWorkerQueueCount),
        [=, this] { return store_->save_generation(key, generation->get_bytes()); },
        [this, deliver](TimePoint time) {
          --queued_write_count_;
          deliver(time);
        });
    if (now >= next_sync_time_) start_sync();
  }

  void commit_content(TimePoint /*now*/) override {
    tasks_.run_task(
        DiskQueue::kScanAndCommit,
        [this] { return (has_store_ ? store_->sync_files() : Result<>()).map([this] { release_files(); }); },
        [this](TimePoint now) { listener_->handle_output_result(now, {}); });
  }

  void discard_content(TimePoint now) override {
    is_reading_ = false;
    tasks_.cancel_tasks(now);
  }

  [[nodiscard]] bool is_backlogged() const override {
    return is_reading_ && queued_write_count_ >= listener_->get_window_size();
  }
  [[nodiscard]] bool has_pending_work() const override { return tasks_.has_tasks(); }

  [[nodiscard]] std::optional<FetchProgress> get_progress() const override {
    FetchProgress progress = progress_;
    if (progress.size_bytes) {
      progress.resumed_bytes = found_bytes_;
      progress.verified_bytes = progress.resumed_bytes + written_bytes_;
    }
    return progress;
  }

  void remove_unused_staging() override {
    if (previous_preload_ && previous_preload_->version != store_->get_version())
      std::ignore = store_->restore_version(*previous_preload_);
    release_files();
    if (lock_) std::exchange(lock_, nullptr)->remove_files();
  }

 private:
  void handle_task_result(TimePoint now, const Result<>& result) {
    is_reading_ = result.has_value();
    result ? listener_->handle_output_progress(now, 0) : listener_->handle_output_result(now, result);
  }

  /// During the wait for the release, an installation can need their space.
  void release_files() {
    preloads_->close_files();
    if (files_lock_) std::exchange(files_lock_, nullptr)->remove_files();
  }

  void start_sync() {
    next_sync_time_ = kNoDeadline;
    const auto sync_files = [this] {
      Result<> result = store_->sync_files();
      return !result && result.error().file_cause == FileErrorCause::kTransient ? Result<>() : result;
    };
    tasks_.run_task(DiskQueue::kScanAndCommit, sync_files,
                    [this](TimePoint now) { next_sync_time_ = now + kStagingSyncInterval; });
  }

  /// Also selects the store, unless that depends on the component.
  Result<> open_stores() {
    if (!lock_) {
      RANKCAST_RETURN_IF_ERROR(check_output_link(*file_system_, output_path_));
      auto lock = StateDirectory::lock_preload(*file_system_, output_path_);
      RANKCAST_RETURN_IF_ERROR(lock);
      lock_ = std::move(*lock);
    }
    if (!files_lock_) {
      auto lock =
          file_system_->create_directories(StateDirectory::get_preload_directory(*file_system_, output_path_))
              .and_then([this] { return StateDirectory::lock_preload_files(*file_system_, output_path_); });
      RANKCAST_RETURN_IF_ERROR(lock);
      files_lock_ = std::move(*lock);
    }
    if (store_ && previous_preload_) RANKCAST_RETURN_IF_ERROR(store_->restore_version(*previous_preload_));
    previous_preload_.reset();
    preloads_->open_existing_stores();
    for (const auto& store : preloads_->get_stores()) {
      const PreloadSource source = store->get_source();
      if (!overrides_stored_record_) {
        RANKCAST_RETURN_IF_ERROR(check_record_order(get_reference(*pack_.content), sequence_number_,
                                                    source.version, source.sequence_number));
      }
    }
    // An earlier release has stored no channel, or no name either.
    store_ = find_store([this](const PreloadSource& source) {
      return source.version.content_id == pack_.content->content_id ||
             source.version.name == pack_.content->name || source.requested_name == requested_name_ ||
             source.version.name.empty() || source.requested_name.empty();
    });
    if (!store_ && !find_store([](const PreloadSource& /*source*/) { return true; }))
      store_ = preloads_->get_unused_store();
    return {};
  }

  /// Considers only the stores that have a version.
  [[nodiscard]] std::shared_ptr<PreloadStore> find_store(
      const std::function<bool(const PreloadSource&)>& is_match) const {
    for (const auto& store : preloads_->get_stores()) {
      if (const PreloadSource source = store->get_source(); source.version.content_id && is_match(source))
        return store;
    }
    return nullptr;
  }

  [[nodiscard]] std::string get_component_name() const {
    return tree_ && tree_->get_footer().statement ? tree_->get_footer().statement->get_name() : "";
  }

  /// No public version descends from one under embargo.
  void find_later_version() {
    unsaved_generations_.clear();
    planner_.reset();
    tree_.reset();
    has_unused_index_ = false;
    if (later_version_name_ != nullptr) later_version_name_->clear();
    if (later_version_name_ == nullptr || pack_.content->is_embargoed()) {
      identify_component();
      return;
    }
    const auto handle_result = [this](TimePoint now, const std::string& later_version_name) {
      *later_version_name_ = later_version_name;
      later_version_name.empty() ? identify_component() : listener_->handle_output_verified(now);
    };
    const auto start_search = [=, this](TimePoint /*now*/) {
      const LaterVersionQuery query{output_path_, requested_name_, channel_directories_, TargetUse::kPreload};
      later_search_.emplace(*file_system_, tasks_, *tree_, query, handle_result).find_version();
    };
    has_unused_index_ = !tree_.emplace(pack_, *fetcher_).is_plain_file();
    has_unused_index_ ? fetch_index(start_search) : start_search({});
  }

  void fetch_index(const DiskTasks::Completion& completion) {
    tree_->fetch_index(std::bind_front(read_cached_index, std::ref(*file_system_), output_path_), completion);
  }

  void identify_component() {
    const auto begin_version = [this](TimePoint /*now*/) {
      tasks_.run_task(
          DiskQueue::kScanAndCommit, [this] { return begin_stored_version(); },
          [this](TimePoint /*now*/) {
            has_store_ = true;
            plan_download();
          });
    };
    if (store_ || has_unused_index_ || pack_.content->format != ContentFormat::kTree) {
      begin_version({});
    } else {
      tree_.emplace(pack_, *fetcher_).fetch_footer(begin_version);
    }
  }

  /// Without statements, only a directory can have several components.
  Result<> begin_stored_version() {
    const std::string component_name = get_component_name();
    if (!store_ &&
        (!component_name.empty() ||
         !file_system_->get_status(output_path_).value_or(std::nullopt).value_or(FileStatus()).is_directory))
      store_ =
          find_store([&](const PreloadSource& source) { return source.component_name == component_name; });
    if (!store_) store_ = preloads_->get_unused_store();
    const PreloadSource source = store_->get_source();
    if (source.version.content_id && source.version.content_id != pack_.content->content_id)
      previous_preload_ = source;
    RANKCAST_RETURN_IF_ERROR(store_->begin_version(
        {get_reference(*pack_.content), requested_name_, sequence_number_, component_name}));
    for (const auto& [key, generation] : unsaved_generations_)
      RANKCAST_RETURN_IF_ERROR(store_->save_generation(key, generation->get_bytes()));
    return {};
  }

  void plan_download() {
    const auto handle_ranges = std::bind_front(&PreloadOutput::scan_store, this);
    if (pack_.content->format != ContentFormat::kTree) {
      handle_ranges(std::vector<FrameRequest>{{&pack_, {0, pack_.content->size_bytes}}});
      return;
    }
    if (!has_unused_index_) tree_.emplace(pack_, *fetcher_);
    planner_.emplace(tasks_, *tree_, *file_system_, output_path_, requested_name_);
    if (std::exchange(has_unused_index_, false)) {
      planner_->plan_from_index(handle_ranges);
    } else if (pack_.content->is_embargoed()) {
      tree_->fetch_footer([=, this](TimePoint /*now*/) { planner_->plan_from_footer(handle_ranges); });
    } else {
      fetch_index([=, this](TimePoint /*now*/) { planner_->plan_from_index(handle_ranges); });
    }
  }

  /// Replaces `generations_` with one request for each generation of `ranges`.
  void list_generations(std::vector<FrameRequest> ranges) {
    generations_.clear();
    raw_packs_.clear();
    std::set<GenerationKey> keys;
    // A content can have both required frames and optional deltas, and a generation can have parts of both.
    std::ranges::stable_partition(ranges, is_required);
    for (const auto& [pack, range] : ranges) {
      const Manifest& content = *pack->content;
      const Pack& raw_pack = raw_packs_
                                 .try_emplace({content.content_id, pack->is_optional},
                                              Pack{pack->content, {}, true, pack->is_optional})
                                 .first->second;
      const ByteRange content_range{0, content.size_bytes};
      const auto [begin, end] = get_generation_range(intersect_ranges(range, content_range));
      for (GenerationIndex index = begin; index < end && range.size_bytes > 0; ++index) {
        if (keys.insert({content.content_id, index}).second)
          generations_.push_back(
              {&raw_pack,
               intersect_ranges({uint64_t{index} * kGenerationBytes, kGenerationBytes}, content_range)});
      }
    }
  }

  void scan_store(const std::vector<FrameRequest>& ranges) {
    list_generations(ranges);
    progress_.size_bytes = found_bytes_ = written_bytes_ = 0;
    std::vector<LocalRange> items;
    for (const FrameRequest& request : generations_) {
      *progress_.size_bytes += request.range.size_bytes;
      items.push_back({items.size(), request.range});
    }
    process_ranges(tasks_, std::move(items), std::bind_front(&PreloadOutput::clear_stored_generations, this),
                   [this](TimePoint /*now*/) { prepare_store(); });
  }

  /// Each path index is an index of `generations_`.
  Result<> clear_stored_generations(std::span<const LocalRange> items) {
    for (const auto& [index, range] : items) {
      FrameRequest& request = generations_[index];
      const GenerationKey key{request.pack->content->content_id, get_generation_range(range).begin};
      if (!store_->read_generation(key, range.size_bytes)) continue;
      (downloaded_table_keys_.contains(key) ? written_bytes_ : found_bytes_) += range.size_bytes;
      request.pack = nullptr;
    }
    return {};
  }

  void prepare_store() {
    std::erase_if(generations_, [](const FrameRequest& request) { return request.pack == nullptr; });
    const std::vector<VolumeSpace> installation =
        pack_.content->format == ContentFormat::kTree
            ? planner_->get_changed_space()
            : std::vector<VolumeSpace>{{.required_bytes = *progress_.size_bytes}};
    const uint64_t missing_bytes = *progress_.size_bytes - found_bytes_ - written_bytes_;
    progress_.download_bytes = *progress_.size_bytes - found_bytes_;
    progress_.disk_bytes = sum_required_bytes(installation);
    tasks_.run_task(
        DiskQueue::kScanAndCommit, [=, this] { return free_space(missing_bytes, installation); },
        [this](TimePoint /*now*/) { fetch_generations(); });
  }

  /// The previous preload stays if the new one would not fit without it either.
  Result<> free_space(uint64_t missing_bytes, std::span<const VolumeSpace> installation) {
    std::set<ContentId> content_ids;
    for (const auto& [key, pack] : raw_packs_) content_ids.insert(key.first);
    RANKCAST_RETURN_IF_ERROR(
        store_->check_free_space(missing_bytes, installation, store_->count_unused_bytes(content_ids)));
    previous_preload_.reset();
    RANKCAST_RETURN_IF_ERROR(store_->set_component_name(get_component_name()));
    return store_->remove_unused_contents(content_ids);
  }

  void fetch_generations() {
    const auto count_generation = [this](size_t /*index*/, ByteSpan bytes) {
      written_bytes_ += bytes.size();
      return Result<>();
    };
    // The next plan avoids the deltas that have turned out to be unpublished.
    const auto finish_download = [this](TimePoint now) {
      found_bytes_ + written_bytes_ == *progress_.size_bytes ? listener_->handle_output_verified(now)
                                                             : plan_download();
    };
    const auto first_optional = std::ranges::partition_point(generations_, is_required);
    fetcher_->fetch_frames(
        {generations_.begin(), first_optional}, count_generation, [=, this](TimePoint /*now*/) {
          fetcher_->fetch_frames({first_optional, generations_.end()}, count_generation, finish_download);
        });
  }

  FileSystem* file_system_;
  std::filesystem::path output_path_;
  std::string requested_name_;
  std::vector<std::filesystem::path> channel_directories_;
  std::string* later_version_name_;
  std::shared_ptr<PreloadSet> preloads_;
  std::shared_ptr<PreloadStore> store_;  ///< Null until one of `preloads_` is selected.
  std::shared_ptr<StateLock> lock_;
  std::shared_ptr<StateLock> files_lock_;
  /// What begin_version() replaces, while its contents are complete. A failure restores it.
  std::optional<PreloadSource> previous_preload_;
  uint64_t sequence_number_ = 0;
  bool overrides_stored_record_ = false;
  TimePoint next_sync_time_ = kNoDeadline;
  DiskTasks tasks_;
  FetchOutputListener* listener_ = nullptr;
  std::optional<FrameFetcher> fetcher_;
  Pack pack_;
  std::optional<RemoteTree> tree_;
  std::optional<LaterVersionSearch> later_search_;
  bool has_unused_index_ = false;  ///< `tree_` has fetched it for the search, and no plan has used it.
  std::optional<DownloadPlanner> planner_;
  std::map<std::pair<ContentId, bool>, Pack> raw_packs_;  ///< By content and Pack::is_optional.
  std::vector<FrameRequest> generations_;
  FetchProgress progress_;
  std::atomic<uint64_t> found_bytes_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
  size_t queued_write_count_ = 0;
  uint64_t downloaded_bytes_ = 0;                  ///< Of the fetch, at the last generation.
  std::set<GenerationKey> downloaded_table_keys_;  ///< What the first plan has read from the network.
  bool is_reading_ = false;
  bool has_store_ = false;

  /// The generations that have arrived before `has_store_`.
  std::vector<std::pair<GenerationKey, std::shared_ptr<const Generation>>> unsaved_generations_;
};

}  // namespace

std::unique_ptr<FileOutput> make_preload_output(FileSystem& file_system, Executor& executor,
                                                const std::filesystem::path& output_path,
                                                const OutputOptions& options) {
  const std::filesystem::path path = remove_trailing_separator(output_path);
  const auto preloads = std::make_shared<PreloadSet>(file_system, path);
  return add_preload_reader(std::make_unique<PreloadOutput>(file_system, executor, path, options, preloads),
                            preloads, PreloadRole::kPreload, executor, file_system, path);
}

}  // namespace rankcast
