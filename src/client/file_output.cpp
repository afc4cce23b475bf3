#include "client/file_output.hpp"

#include "client/output_comparison.hpp"
#include "client/staging_pipeline.hpp"

namespace rankcast {
namespace {

/// Runs the steps for each content: the comparison with the existing output, staging, and the commit.
class StagedFileOutput final : public PlainFileOutput {
 public:
  StagedFileOutput(std::shared_ptr<StagingArea> staging, Executor& executor)
      : staging_(std::move(staging)),
        tasks_(executor, std::bind_front(&StagedFileOutput::handle_task_result, this)) {}

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override {
    begin_comparison(now, std::move(manifest), listener, [this](TimePoint /*now*/) { begin_staging(); });
  }

  void begin_comparison(TimePoint now, std::shared_ptr<const Manifest> manifest,
                        FetchOutputListener& listener, DiskTasks::Completion handle_difference) override {
    const bool is_compared = step_ == Step::kDiffering && manifest == manifest_;
    manifest_ = std::move(manifest);
    listener_ = &listener;
    step_ = Step::kIdle;
    tasks_.cancel_tasks(now, [=, this, handle_difference = std::move(handle_difference)](TimePoint time) {
      staging_->refresh_existing_output();
      is_compared ? handle_difference(time) : compare_existing_output(time, handle_difference);
    });
  }

  void handle_generation(TimePoint /*now*/, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override {
    if (step_ == Step::kStaging) pipeline_->handle_generation(key.index, std::move(generation));
  }

  void commit_content(TimePoint /*now*/) override {
    RANKCAST_ASSERT(step_ == Step::kVerified);
    tasks_.run_task(DiskQueue::kScanAndCommit, commit_operation_, [this](TimePoint now) {
      step_ = Step::kCommitted;
      listener_->handle_output_result(now, {});
    });
  }

  void discard_content(TimePoint now) override {
    step_ = Step::kDiscarded;
    tasks_.cancel_tasks(now);
  }

  [[nodiscard]] bool is_backlogged() const override {
    return step_ == Step::kStaging && pipeline_->is_backlogged();
  }

  [[nodiscard]] bool has_pending_work() const override { return tasks_.has_tasks(); }

  void remove_unused_staging() override {
    if (step_ == Step::kCommitted) return;
    std::ignore = step_ == Step::kDiscarded ? staging_->remove_staged_data() : staging_->remove_if_empty();
  }

 private:
  enum class Step : uint8_t { kIdle, kComparing, kDiffering, kStaging, kVerified, kCommitted, kDiscarded };

  void handle_task_result(TimePoint now, const Result<>& result) {
    if (result) {
      listener_->handle_output_progress(now, 0);
    } else {
      step_ = Step::kIdle;
      listener_->handle_output_result(now, result);
    }
  }

  void compare_existing_output(TimePoint start_time, const DiskTasks::Completion& handle_difference) {
    File* existing_output = staging_->get_existing_output();
    if (existing_output == nullptr || staging_->get_existing_size() != manifest_->size_bytes) {
      step_ = Step::kDiffering;
      handle_difference(start_time);
      return;
    }
    step_ = Step::kComparing;
    compare_output(tasks_, *existing_output, *manifest_, [=, this](TimePoint now, bool is_equal) {
      if (is_equal) {
        listener_->handle_output_progress(now, manifest_->size_bytes);
        finish_verification(now, [this, manifest = manifest_] {
          return staging_->keep_existing_output(manifest->content_hash);
        });
      } else {
        step_ = Step::kDiffering;
        handle_difference(now);
      }
    });
  }

  void begin_staging() {
    step_ = Step::kStaging;
    pipeline_.emplace(*staging_, tasks_, *manifest_, *listener_, [this](TimePoint now) {
      finish_verification(now, [this, manifest = manifest_] {
        return staging_->commit_output(manifest->size_bytes, manifest->content_hash);
      });
    });
  }

  void finish_verification(TimePoint now, std::function<Result<>()> commit_operation) {
    step_ = Step::kVerified;
    commit_operation_ = std::move(commit_operation);
    listener_->handle_output_verified(now);
  }

  std::shared_ptr<StagingArea> staging_;
  DiskTasks tasks_;
  std::shared_ptr<const Manifest> manifest_;
  FetchOutputListener* listener_ = nullptr;
  Step step_ = Step::kIdle;
  std::optional<StagingPipeline> pipeline_;
  std::function<Result<>()> commit_operation_;
};

}  // namespace

std::unique_ptr<PlainFileOutput> make_file_output(std::shared_ptr<StagingArea> staging, Executor& executor) {
  return std::make_unique<StagedFileOutput>(std::move(staging), executor);
}

Result<std::unique_ptr<FileOutput>> open_file_output(FileSystem& file_system, Executor& executor,
                                                     const std::filesystem::path& output_path,
                                                     uint64_t fetch_id) {
  auto staging = StagingArea::open(file_system, output_path, fetch_id);
  RANKCAST_RETURN_IF_ERROR(staging);
  return make_file_output(std::make_shared<StagingArea>(std::move(*staging)), executor);
}

}  // namespace rankcast
