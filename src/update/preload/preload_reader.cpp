#include "update/preload/preload_reader.hpp"

#include <algorithm>
#include <deque>
#include <utility>

#include "base/task_scope.hpp"
#include "client/disk_tasks.hpp"
#include "content/layout.hpp"
#include "content/name_record.hpp"
#include "tree/footer.hpp"
#include "update/state/staged_source.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxPreloadReadCount = 16;

class PreloadReader final : public FileOutput, private FetchOutputListener {
 public:
  PreloadReader(std::unique_ptr<FileOutput> output, std::shared_ptr<PreloadSet> preloads, PreloadRole role,
                Executor& executor, FileSystem& file_system, std::filesystem::path output_path)
      : output_(std::move(output)),
        preloads_(std::move(preloads)),
        role_(role),
        tasks_(executor),
        file_system_(&file_system),
        output_path_(std::move(output_path)) {}

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override {
    cancel_reads();
    listener_ = &listener;
    manifest_ = std::move(manifest);
    has_requested_range_ = false;
    read_content_ids_.clear();
    component_name_.clear();
    std::erase_if(obsolete_versions_, [&](const ContentReference& version) {
      return version.content_id == manifest_->content_id;
    });
    // Another command can have changed the preload while this fetch has waited. A preload opens it under its
    // lock.
    if (role_ != PreloadRole::kPreload) preloads_->open_existing_stores();
    if (Result<> result = check_staged_record(); !result) {
      listener.handle_output_result(now, std::move(result));
      return;
    }
    output_->begin_content(now, manifest_, *this);
  }

  void handle_generation(TimePoint now, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override {
    if (generation) read_component_name(key, *generation);
    output_->handle_generation(now, key, std::move(generation));
  }

  void commit_content(TimePoint now) override { output_->commit_content(now); }

  void discard_content(TimePoint now) override {
    cancel_reads();
    output_->discard_content(now);
  }

  void handle_withdrawal(const ContentReference& reference) override {
    obsolete_versions_.push_back(reference);
  }

  [[nodiscard]] bool stores_name() const override { return role_ == PreloadRole::kPreload; }
  [[nodiscard]] bool is_backlogged() const override { return output_->is_backlogged(); }
  [[nodiscard]] bool has_pending_work() const override {
    return read_count_ > 0 || output_->has_pending_work();
  }
  [[nodiscard]] std::optional<FetchProgress> get_progress() const override { return output_->get_progress(); }

  void remove_unused_staging() override {
    if (role_ == PreloadRole::kPreload) output_->remove_unused_staging();  // It releases the lock.
    if (role_ != PreloadRole::kEstimate && !obsolete_versions_.empty()) {
      // Another command can have replaced a version.
      preloads_->open_existing_stores();
      const auto is_obsolete = std::bind_front(&PreloadReader::is_store_obsolete, this);
      if (std::ranges::any_of(preloads_->get_stores(), is_obsolete)) remove_stores(is_obsolete);
    }
    if (role_ != PreloadRole::kPreload) output_->remove_unused_staging();
  }

 private:
  struct PendingRange {
    std::shared_ptr<const Manifest> content;
    GenerationIndex begin = 0;
    GenerationIndex end = 0;
    bool is_optional = false;
  };

  /// The first record can be an outdated one, and an installation would drop the staged build of its name.
  [[nodiscard]] Result<> check_staged_record() const {
    if (role_ != PreloadRole::kInstall || overrides_stored_record()) return {};
    const auto publications = list_staged_publications(*file_system_, output_path_);
    RANKCAST_RETURN_IF_ERROR(publications);
    for (const StagedPublication& staged : *publications) {
      RANKCAST_RETURN_IF_ERROR(check_record_order(get_reference(*manifest_), get_sequence_number(),
                                                  staged.version, staged.sequence_number));
    }
    return {};
  }

  /// The footer passes through here before the output has parsed it.
  void read_component_name(const GenerationKey& key, const Generation& generation) {
    if (manifest_->format != ContentFormat::kTree || key.content_id != manifest_->content_id ||
        uint64_t{key.index} * kGenerationBytes != get_footer_range(manifest_->size_bytes).offset)
      return;
    const Result<TreeFooter> footer = parse_tree_footer(generation.get_bytes(), manifest_->size_bytes);
    if (footer && footer->statement) component_name_ = footer->statement->get_name();
  }

  /// Returns whether the current content is the version of `source`, or its successor and derived from it. An
  /// expansion that is derived from it leaves it to the installation of its own component.
  [[nodiscard]] bool has_consumed_preload(const PreloadSource& source) const {
    return source.version.content_id &&
           (source.version.content_id == manifest_->content_id ||
            (read_content_ids_.contains(*source.version.content_id) &&
             (source.component_name.empty() || source.component_name == component_name_)));
  }

  /// Returns whether it has removed a store. It removes none while a preload downloads.
  bool remove_stores(const std::function<bool(const std::shared_ptr<PreloadStore>&)>& should_remove) {
    const auto lock = StateDirectory::lock_preload_files(*file_system_, output_path_);
    if (!lock) return false;
    preloads_->open_existing_stores();
    bool is_removed = false;
    for (const auto& store : preloads_->get_stores()) {
      if (!should_remove(store)) continue;
      store->remove_files();
      is_removed = true;
    }
    if (!*lock) return is_removed;
    (*lock)->remove_files();
    // On FUSE and NFS, the open file of the lock has kept the directory of the preload.
    if (is_removed)
      std::ignore =
          file_system_->remove_empty_directory(StateDirectory::find_path(*file_system_, output_path_));
    return is_removed;
  }

  [[nodiscard]] bool is_store_obsolete(const std::shared_ptr<PreloadStore>& store) const {
    const ContentReference version = store->get_version();
    return version.content_id &&
           std::ranges::any_of(obsolete_versions_, [&](const ContentReference& reference) {
             return (reference.name.empty() || reference.name == version.name) &&
                    (!reference.content_id || reference.content_id == version.content_id);
           });
  }

  void request_range(GenerationIndex begin, GenerationIndex end) override {
    request_content_range(manifest_, begin, end);
  }
  void request_hash_page(GenerationIndex index) override { listener_->request_hash_page(index); }

  void request_content_range(const std::shared_ptr<const Manifest>& content, GenerationIndex begin,
                             GenerationIndex end) override {
    has_requested_range_ = true;
    if (begin < end && preloads_->has_earlier_content(content->content_id)) {
      listener_->announce_requests(content->content_id, 0);  // Only a read shows what the preload lacks.
      pending_ranges_.push_back({content, begin, end});
      start_reads();
    } else {
      listener_->request_content_range(content, begin, end);
    }
  }

  void request_optional_generation(const std::shared_ptr<const Manifest>& content,
                                   GenerationIndex index) override {
    if (!preloads_->has_content(content->content_id)) {
      listener_->request_optional_generation(content, index);
      return;
    }
    pending_ranges_.push_back({content, index, index + 1, true});
    start_reads();
  }

  void announce_requests(const ContentId& content_id, size_t generation_count) override {
    if (!preloads_->has_earlier_content(content_id))
      listener_->announce_requests(content_id, generation_count);
  }

  void look_up_name(const std::string& name, const RecordHandler& handler) override {
    listener_->look_up_name(name, handler);
  }
  void look_up_required_name(const std::string& name, const RecordHandler& handler) override {
    listener_->look_up_required_name(name, handler);
  }
  [[nodiscard]] uint64_t get_sequence_number() const override { return listener_->get_sequence_number(); }

  [[nodiscard]] uint64_t get_downloaded_bytes() const override { return listener_->get_downloaded_bytes(); }

  [[nodiscard]] bool overrides_stored_record() const override { return listener_->overrides_stored_record(); }

  [[nodiscard]] bool is_generation_local(const GenerationKey& key) const override {
    return preloads_->has_generation(key);
  }

  void watch_scarcity(const ContentId& content_id, const ScarcityHandler& handler) override {
    if (!preloads_->has_earlier_content(content_id)) listener_->watch_scarcity(content_id, handler);
  }

  [[nodiscard]] size_t get_window_size() const override { return listener_->get_window_size(); }

  void handle_output_progress(TimePoint now, uint64_t resumed_bytes) override {
    listener_->handle_output_progress(now, resumed_bytes);
  }

  /// The preload of another version survives an installation only while that version is published.
  void handle_output_verified(TimePoint now) override {
    unchecked_sources_.clear();
    for (const auto& store : preloads_->get_stores()) {
      if (const PreloadSource source = store->get_source();
          !source.version.name.empty() && !has_consumed_preload(source))
        unchecked_sources_.push_back(source);
    }
    check_next_source(now);
  }

  void check_next_source(TimePoint now) {
    if (unchecked_sources_.empty()) {
      listener_->handle_output_verified(now);
      return;
    }
    const PreloadSource source = std::move(unchecked_sources_.back());
    unchecked_sources_.pop_back();
    listener_->look_up_name(source.version.name, [this, source](TimePoint time, const RecordPointer& record) {
      if (record && source.is_replaced_by(*record)) obsolete_versions_.push_back(source.version);
      if (unchecked_sources_.empty()) {
        listener_->handle_output_verified(time);
        return;
      }
      // Through a task, because a lookup must not start inside the handler of another.
      tasks_.submit_task(
          static_cast<size_t>(DiskQueue::kWrite), [] { return true; },
          [this](TimePoint later_time, bool /*result*/) { check_next_source(later_time); });
    });
  }

  void handle_output_result(TimePoint now, Result<> result) override {
    cancel_reads();
    if (!result && result.error().file_cause == FileErrorCause::kNoSpace &&
        is_store_blocking_installation() && !std::exchange(has_made_room_, true) &&
        remove_stores([](const auto& /*store*/) { return true; })) {
      begin_content(now, manifest_, *listener_);
      return;
    }
    if (role_ == PreloadRole::kInstall && result) {
      obsolete_versions_.push_back({"", manifest_->content_id});
      for (const auto& store : preloads_->get_stores()) {
        if (has_consumed_preload(store->get_source())) obsolete_versions_.push_back(store->get_version());
      }
    }
    listener_->handle_output_result(now, std::move(result));
  }

  /// Returns whether the output has failed before its download, and fits only without the preload.
  [[nodiscard]] bool is_store_blocking_installation() const {
    if (role_ != PreloadRole::kInstall) return false;
    const std::optional<FetchProgress> progress = output_->get_progress();
    if (!progress) return !has_requested_range_ && preloads_->is_blocking_space(manifest_->size_bytes);
    return progress->phase == OutputPhase::kScanning &&
           preloads_->is_blocking_space(progress->disk_bytes.value_or(0));
  }

  /// The reads share a queue with the writes of the output, so they cannot run ahead of those.
  void start_reads() {
    for (; read_count_ < kMaxPreloadReadCount && !pending_ranges_.empty(); ++read_count_) {
      const PendingRange range = pending_ranges_.front();
      if (++pending_ranges_.front().begin == range.end) pending_ranges_.pop_front();
      const auto read_generation = [preloads = preloads_, range] {
        return preloads->read_generation(
            {range.content->content_id, range.begin},
            ContentLayout(range.content->size_bytes).get_generation_size(range.begin));
      };
      tasks_.submit_task(static_cast<size_t>(DiskQueue::kWrite), read_generation,
                         std::bind_front(&PreloadReader::finish_read, this, range));
    }
  }

  /// Only the first generation of `range` has been read.
  void finish_read(const PendingRange& range, TimePoint now,
                   const std::shared_ptr<const Generation>& generation) {
    --read_count_;
    if (generation) {
      read_content_ids_.insert(range.content->content_id);
      listener_->handle_output_progress(now, generation->get_size());
      handle_generation(now, {range.content->content_id, range.begin}, generation);
    } else if (range.is_optional) {
      listener_->request_optional_generation(range.content, range.begin);
    } else {
      listener_->request_content_range(range.content, range.begin, range.begin + 1);
    }
    start_reads();
  }

  void cancel_reads() {
    tasks_.discard_completions();
    pending_ranges_.clear();
    read_count_ = 0;
  }

  std::unique_ptr<FileOutput> output_;
  std::shared_ptr<PreloadSet> preloads_;
  PreloadRole role_;
  TaskScope tasks_;
  FileSystem* file_system_;
  std::filesystem::path output_path_;
  FetchOutputListener* listener_ = nullptr;
  std::shared_ptr<const Manifest> manifest_;
  std::deque<PendingRange> pending_ranges_;
  size_t read_count_ = 0;
  std::set<ContentId> read_content_ids_;
  std::string component_name_;  ///< Of the current content.
  std::vector<PreloadSource> unchecked_sources_;
  bool has_requested_range_ = false;
  bool has_made_room_ = false;

  /// Withdrawn or installed. An empty name or content ID matches any.
  std::vector<ContentReference> obsolete_versions_;
};

}  // namespace

std::unique_ptr<FileOutput> add_preload_reader(std::unique_ptr<FileOutput> output,
                                               std::shared_ptr<PreloadSet> preloads, PreloadRole role,
                                               Executor& executor, FileSystem& file_system,
                                               const std::filesystem::path& output_path) {
  return std::make_unique<PreloadReader>(std::move(output), std::move(preloads), role, executor, file_system,
                                         output_path);
}

}  // namespace rankcast
