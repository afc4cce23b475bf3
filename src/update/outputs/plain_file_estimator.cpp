#include "update/outputs/plain_file_estimator.hpp"

#include "content/layout.hpp"

namespace rankcast {
namespace {

class PlainFileEstimator final : public FetchOutput {
 public:
  PlainFileEstimator(FileSystem& file_system, Executor& executor, std::filesystem::path output_path,
                     std::shared_ptr<PreloadSet> preloads)
      : file_system_(&file_system),
        output_path_(std::move(output_path)),
        preloads_(std::move(preloads)),
        tasks_(executor, [this](TimePoint now, const Result<>& result) {
          result ? listener_->handle_output_progress(now, 0) : listener_->handle_output_result(now, result);
        }) {}

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override {
    listener_ = &listener;
    expects_hash_page_ = false;
    progress_ = {.size_bytes = manifest->size_bytes, .content_hash = manifest->content_hash};
    tasks_.cancel_tasks(now, [this, manifest = std::move(manifest)](TimePoint /*now*/) {
      manifest_ = manifest;
      next_index_ = 0;
      equal_bytes_ = missing_bytes_ = 0;
      tasks_.run_task(
          DiskQueue::kScanAndCommit, [this] { return open_output_file(); },
          std::bind_front(&PlainFileEstimator::continue_scan, this));
    });
  }

  void handle_generation(TimePoint /*now*/, const GenerationKey& /*key*/,
                         std::shared_ptr<const Generation> generation) override {
    if (std::exchange(expects_hash_page_, false)) scan_page(generation->get_bytes());
  }

  void commit_content(TimePoint now) override { listener_->handle_output_result(now, {}); }
  void discard_content(TimePoint now) override {
    expects_hash_page_ = false;
    tasks_.cancel_tasks(now);
  }
  [[nodiscard]] bool has_pending_work() const override { return tasks_.has_tasks(); }
  [[nodiscard]] std::optional<FetchProgress> get_progress() const override { return progress_; }

 private:
  Result<> open_output_file() {
    const auto status = file_system_->get_status(output_path_);
    RANKCAST_RETURN_IF_ERROR(status);
    file_.reset();
    if (!*status || !(*status)->is_regular_file) return {};
    file_size_bytes_ = (*status)->size_bytes;
    const auto file = file_system_->open_file(output_path_, OpenMode::kRead);
    // A fetch replaces a file that it may not read.
    if (!file && file.error().file_cause == FileErrorCause::kTransient) return tl::unexpected(file.error());
    file_ = file.value_or(nullptr);
    return {};
  }

  void continue_scan(TimePoint now) {
    const uint64_t size_bytes = manifest_->size_bytes;
    const ContentLayout layout(size_bytes);
    progress_.verified_bytes = progress_.resumed_bytes = equal_bytes_;
    if (next_index_ >= layout.get_data_generation_count()) {
      progress_.download_bytes = missing_bytes_;
      progress_.disk_bytes = equal_bytes_ == size_bytes && file_size_bytes_ == size_bytes ? 0 : size_bytes;
      listener_->handle_output_verified(now);
    } else if (!file_ || uint64_t{next_index_} * kGenerationBytes >= file_size_bytes_) {
      scan_page({});
    } else if (const auto location = layout.get_hash_location(next_index_)) {
      expects_hash_page_ = true;
      listener_->request_hash_page(location->page_index);
    } else {
      scan_page(manifest_->tree_root);
    }
  }

  /// `hashes` is empty if the output has no byte of the page's generations.
  void scan_page(ByteSpan hashes) {
    tasks_.run_task(
        DiskQueue::kHash,
        [this, expected_hashes = Bytes(hashes.begin(), hashes.end())] {
          count_generations(expected_hashes);
          return Result<>();
        },
        std::bind_front(&PlainFileEstimator::continue_scan, this));
  }

  void count_generations(ByteSpan hashes) {
    const ContentLayout layout(manifest_->size_bytes);
    Bytes buffer;
    for (size_t slot = 0; slot < kHashesPerPage && next_index_ < layout.get_data_generation_count();
         ++slot, ++next_index_) {
      buffer.resize(layout.get_generation_size(next_index_));
      if (!hashes.empty() &&
          file_->read_at(uint64_t{next_index_} * kGenerationBytes, buffer) == buffer.size() &&
          std::ranges::equal(compute_sha256(buffer), hashes.subspan(slot * kDigestBytes, kDigestBytes))) {
        equal_bytes_ += buffer.size();
      } else if (!preloads_->has_generation({manifest_->content_id, next_index_})) {
        missing_bytes_ += buffer.size();
      }
    }
  }

  FileSystem* file_system_;
  std::filesystem::path output_path_;
  std::shared_ptr<PreloadSet> preloads_;
  DiskTasks tasks_;
  FetchOutputListener* listener_ = nullptr;
  FetchProgress progress_;
  bool expects_hash_page_ = false;

  // One task or its completion uses these at a time.
  std::shared_ptr<const Manifest> manifest_;
  std::shared_ptr<File> file_;
  uint64_t file_size_bytes_ = 0;
  GenerationIndex next_index_ = 0;
  uint64_t equal_bytes_ = 0;
  uint64_t missing_bytes_ = 0;
};

}  // namespace

std::shared_ptr<FetchOutput> make_plain_file_estimator(FileSystem& file_system, Executor& executor,
                                                       std::filesystem::path output_path,
                                                       std::shared_ptr<PreloadSet> preloads) {
  return std::make_shared<PlainFileEstimator>(file_system, executor, std::move(output_path),
                                              std::move(preloads));
}

}  // namespace rankcast
