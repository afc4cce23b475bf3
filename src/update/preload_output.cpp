#include "update/preload_output.hpp"

#include "tree/preload_plan.hpp"
#include "update/frame_fetcher.hpp"
#include "update/preload_store.hpp"
#include "update/state_directory.hpp"

namespace rankcast {
namespace {

/// Bounds the time that a cancellation waits for a task.
constexpr size_t kPreloadTaskBytes = 16 * kGenerationBytes;

class PreloadOutput final : public FileOutput {
 public:
  PreloadOutput(FileSystem& file_system, Executor& executor, const std::filesystem::path& output_path)
      : file_system_(&file_system),
        output_path_(output_path),
        store_(file_system, StateDirectory::get_preload_directory(file_system, output_path)),
        tasks_(executor, std::bind_front(&PreloadOutput::handle_task_result, this)) {}

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override {
    listener_ = &listener;
    is_reading_ = false;
    progress_ = {.content_hash = manifest->content_hash};
    tasks_.cancel_tasks(now, [this, manifest = std::move(manifest)](TimePoint /*now*/) {
      is_reading_ = true;
      fetcher_.emplace(tasks_, *listener_);
      version_ = {.packs = {{.content = manifest, .is_raw = true}},
                  .unencrypted_pack = {.content = manifest}};
      manifest->format == ContentFormat::kTree ? fetch_footer() : open_store();
    });
  }

  void handle_generation(TimePoint /*now*/, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override {
    if (is_reading_) fetcher_->handle_generation(key, std::move(generation));
  }

  void commit_content(TimePoint /*now*/) override {
    tasks_.run_task(
        DiskQueue::kScanAndCommit, [this] { return store_.sync_files(); },
        [this](TimePoint now) { listener_->handle_output_result(now, {}); });
  }

  void discard_content(TimePoint now) override {
    is_reading_ = false;
    is_discarded_ = progress_.size_bytes.has_value();
    tasks_.cancel_tasks(now);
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
    if (is_discarded_) store_.remove_files();
  }

 private:
  struct Version {
    std::vector<Pack> packs;  ///< The version's own content, then the referenced ones. All are raw.
    Pack unencrypted_pack;
    TreeFooter footer;
    PreloadPlan plan;
    ShortHash installed_hash{};  ///< See compute_version_hash().
    std::vector<FrameRequest> missing_generations;
  };

  void handle_task_result(TimePoint now, const Result<>& result) {
    is_reading_ = result.has_value();
    result ? listener_->handle_output_progress(now, 0) : listener_->handle_output_result(now, result);
  }

  DiskTasks::Completion continue_with(void (PreloadOutput::*step)()) {
    return [this, step](TimePoint /*now*/) { (this->*step)(); };
  }

  [[nodiscard]] uint64_t get_content_size() const { return version_.packs.front().content->size_bytes; }

  void fetch_footer() {
    const auto parse_footer = [this](size_t /*index*/, ByteSpan bytes) {
      return parse_tree_footer(bytes).map([this](const TreeFooter& footer) { version_.footer = footer; });
    };
    fetcher_->fetch_frames(
        {{version_.packs.data(), get_footer_range(get_content_size())}}, parse_footer,
        [this](TimePoint /*now*/) { version_.footer.preload_frame ? fetch_plan() : open_store(); });
  }

  void fetch_plan() {
    for (const Manifest& content : version_.footer.referenced_contents)
      version_.packs.push_back({.content = std::make_shared<const Manifest>(content), .is_raw = true});
    const auto parse_plan = [this](size_t /*index*/, ByteSpan bytes) {
      return parse_preload_plan(bytes, version_.footer).map([this](const PreloadPlan& plan) {
        version_.plan = plan;
      });
    };
    fetcher_->fetch_frames({{&version_.unencrypted_pack, *version_.footer.preload_frame}}, parse_plan,
                           continue_with(&PreloadOutput::identify_installed_version));
  }

  void identify_installed_version() {
    const auto file = std::make_shared<std::shared_ptr<File>>();
    const auto inspect_output = [this, file] {
      const auto status = file_system_->get_status(output_path_).value_or(std::nullopt);
      if (status && status->is_directory) {
        version_.installed_hash =
            compute_short_hash(StateDirectory::read_installed_index(*file_system_, output_path_));
      } else if (status && status->is_regular_file && !version_.plan.deltas.empty()) {
        *file = file_system_->open_file(output_path_, OpenMode::kRead).value_or(nullptr);
      }
      return Result<>();
    };
    tasks_.run_task(DiskQueue::kScanAndCommit, inspect_output, [this, file](TimePoint /*now*/) {
      *file ? hash_installed_file(*file, std::make_shared<Sha256>(), 0) : open_store();
    });
  }

  void hash_installed_file(const std::shared_ptr<File>& file, const std::shared_ptr<Sha256>& hash,
                           uint64_t offset) {
    const auto bytes = std::make_shared<Bytes>();
    const auto hash_block = [=] {
      bytes->resize(kPreloadTaskBytes);
      bytes->resize(file->read_at(offset, *bytes).value_or(0));
      hash->add_bytes(*bytes);
      return Result<>();
    };
    tasks_.run_task(DiskQueue::kHash, hash_block, [=, this](TimePoint /*now*/) {
      if (bytes->empty()) version_.installed_hash = compute_short_hash(hash->finish_digest());
      bytes->empty() ? open_store() : hash_installed_file(file, hash, offset + bytes->size());
    });
  }

  void open_store() {
    std::vector<ContentId> content_ids;
    std::ranges::transform(version_.packs, std::back_inserter(content_ids),
                           [](const Pack& pack) { return pack.content->content_id; });
    tasks_.run_task(
        DiskQueue::kScanAndCommit, [this, content_ids] { return store_.select_contents(content_ids); },
        continue_with(&PreloadOutput::scan_store));
  }

  /// Returns one request for each generation that the update or the installation reads. The empty footer of a
  /// plain file selects all of it.
  [[nodiscard]] std::vector<FrameRequest> list_needed_generations() const {
    const auto delta =
        std::ranges::find(version_.plan.deltas, version_.installed_hash, &BaseDelta::base_hash);
    const bool has_delta = delta != version_.plan.deltas.end();
    std::vector<std::vector<ByteRange>> pack_ranges{
        {has_delta ? delta->range : ByteRange{0, version_.footer.update_offset},
         {version_.footer.index_frame.offset, get_content_size()}}};
    if (!has_delta) std::ranges::copy(version_.plan.referenced_ranges, std::back_inserter(pack_ranges));
    std::vector<FrameRequest> requests;
    for (size_t pack_index = 0; pack_index < pack_ranges.size(); ++pack_index) {
      const Pack& pack = version_.packs[pack_index];
      const ByteRange content_range{0, pack.content->size_bytes};
      uint64_t offset = 0;
      for (const ByteRange& range : pack_ranges[pack_index]) {
        offset = std::max(offset, range.offset - (range.offset % kGenerationBytes));
        for (; offset < std::min(range.get_end(), content_range.size_bytes); offset += kGenerationBytes)
          requests.push_back({&pack, intersect_ranges({offset, kGenerationBytes}, content_range)});
      }
    }
    return requests;
  }

  void scan_store() {
    const std::vector<FrameRequest> requests = list_needed_generations();
    progress_.size_bytes = found_bytes_ = written_bytes_ = 0;
    for (const FrameRequest& request : requests) *progress_.size_bytes += request.range.size_bytes;
    for (const ByteRange& part : split_range({0, requests.size()}, kPreloadTaskBytes / kGenerationBytes)) {
      const auto batch = std::span(requests).subspan(part.offset, part.size_bytes);
      tasks_.run_task(DiskQueue::kScanAndCommit,
                      std::bind_front(&PreloadOutput::find_missing_generations, this,
                                      std::vector(batch.begin(), batch.end())),
                      [](TimePoint /*now*/) {});
    }
    const auto check_space = [this, size_bytes = *progress_.size_bytes] {
      return store_.check_free_space(size_bytes - found_bytes_);
    };
    tasks_.run_task(DiskQueue::kScanAndCommit, check_space,
                    continue_with(&PreloadOutput::fetch_missing_generations));
  }

  Result<> find_missing_generations(const std::vector<FrameRequest>& requests) {
    for (const FrameRequest& request : requests) {
      if (store_.read_generation(*request.pack->content, request.range.offset / kGenerationBytes)) {
        found_bytes_ += request.range.size_bytes;
      } else {
        version_.missing_generations.push_back(request);
      }
    }
    return {};
  }

  void fetch_missing_generations() {
    const auto store_generation = [this](size_t index, ByteSpan bytes) {
      const auto& [pack, range] = version_.missing_generations[index];
      written_bytes_ += bytes.size();
      return store_.write_generation(
          {pack->content->content_id, static_cast<GenerationIndex>(range.offset / kGenerationBytes)}, bytes);
    };
    fetcher_->fetch_frames(version_.missing_generations, store_generation,
                           std::bind_front(&FetchOutputListener::handle_output_verified, listener_));
  }

  FileSystem* file_system_;
  std::filesystem::path output_path_;
  PreloadStore store_;
  DiskTasks tasks_;
  FetchOutputListener* listener_ = nullptr;
  std::optional<FrameFetcher> fetcher_;
  Version version_;
  FetchProgress progress_;
  std::atomic<uint64_t> found_bytes_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
  bool is_reading_ = false;
  bool is_discarded_ = false;
};

}  // namespace

std::unique_ptr<FileOutput> make_preload_output(FileSystem& file_system, Executor& executor,
                                                const std::filesystem::path& output_path) {
  return std::make_unique<PreloadOutput>(file_system, executor, remove_trailing_separator(output_path));
}

}  // namespace rankcast
