#include "update/outputs/format_dispatcher.hpp"

#include <utility>

#include "base/task_scope.hpp"
#include "content/manifest.hpp"
#include "update/scan/range_jobs.hpp"

namespace rankcast {
namespace {

/// A smaller file downloads in about the round trips that finding a delta takes.
constexpr uint64_t kMinPlainRollbackBytes = 2 * kPieceBytes;

/// A file downloads in about the time that hashing an output of this many times its size takes.
constexpr uint64_t kMaxPlainRollbackSizeRatio = 32;

class FormatDispatcher final : public FileOutput {
 public:
  FormatDispatcher(Executor& executor, FormatOutputs outputs)
      : barrier_(executor), outputs_(std::move(outputs)) {}

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override {
    manifest_ = std::move(manifest);
    listener_ = &listener;
    const auto begin_output = [this](TimePoint time) {
      if (manifest_->format == ContentFormat::kTree) {
        select_output(*outputs_.tree, time);
      } else if (!outputs_.plain) {
        listener_->handle_output_result(time, tl::unexpected(outputs_.plain.error()));
      } else if (outputs_.find_later_version) {
        output_ = outputs_.tree.get();
        outputs_.find_later_version(time, manifest_, *listener_,
                                    std::bind_front(&FormatDispatcher::begin_plain_file, this));
      } else {
        begin_plain_file(time);
      }
    };
    if (!std::exchange(has_begun_, true)) {
      begin_output(now);
      return;
    }
    // Both outputs write the same staging file, so the running tasks of the previous one must end first.
    stop_output(now);
    const auto finish_queue = join_completions(kFileOutputQueueCount, begin_output);
    for (size_t index = 0; index < kFileOutputQueueCount; ++index) {
      barrier_.submit_task(
          index, [] { return true; }, [=](TimePoint time, bool /*result*/) { finish_queue(time); });
    }
  }

  void handle_generation(TimePoint now, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override {
    if (output_ != nullptr) output_->handle_generation(now, key, std::move(generation));
  }

  void commit_content(TimePoint now) override {
    if (output_ != outputs_.tree.get() && outputs_.prepare_plain) outputs_.prepare_plain();
    if (output_ == outputs_.tree.get() || !outputs_.defer_plain_commit) {
      output_->commit_content(now);
      return;
    }
    barrier_.submit_task(
        static_cast<size_t>(DiskQueue::kScanAndCommit),
        [defer_commit = outputs_.defer_plain_commit, manifest = manifest_] {
          return defer_commit(*manifest);
        },
        std::bind_front(&FetchOutputListener::handle_output_result, listener_));
  }

  void discard_content(TimePoint now) override {
    is_discarded_ = true;
    stop_output(now);
  }

  [[nodiscard]] bool is_backlogged() const override { return output_ != nullptr && output_->is_backlogged(); }
  [[nodiscard]] bool has_pending_work() const override {
    return outputs_.tree->has_pending_work() || (outputs_.plain && (*outputs_.plain)->has_pending_work());
  }
  [[nodiscard]] std::optional<FetchProgress> get_progress() const override {
    return output_ != nullptr ? output_->get_progress() : std::nullopt;
  }

  void remove_unused_staging() override {
    if (outputs_.remove_unused_staging) outputs_.remove_unused_staging(is_discarded_);
  }

 private:
  void begin_plain_file(TimePoint now) {
    if (!outputs_.begin_plain_rollback || manifest_->size_bytes < outputs_.min_plain_rollback_bytes) {
      select_output(**outputs_.plain, now);
    } else if (!outputs_.comparing_plain) {
      try_plain_rollback(now);
    } else {
      // The search for a delta hashes the output on one thread, which a current output does not need.
      output_ = outputs_.comparing_plain.get();
      outputs_.comparing_plain->begin_comparison(
          now, manifest_, *listener_, std::bind_front(&FormatDispatcher::try_plain_rollback, this));
    }
  }

  void try_plain_rollback(TimePoint now) {
    output_ = outputs_.tree.get();
    outputs_.begin_plain_rollback(now, manifest_, *listener_,
                                  [this](TimePoint time) { select_output(**outputs_.plain, time); });
  }

  void select_output(FetchOutput& output, TimePoint now) {
    if (&output != outputs_.tree.get() && outputs_.prepare_plain) outputs_.prepare_plain();
    output_ = &output;
    output.begin_content(now, manifest_, *listener_);
  }

  void stop_output(TimePoint now) {
    barrier_.discard_completions();
    if (output_ != nullptr) std::exchange(output_, nullptr)->discard_content(now);
  }

  TaskScope barrier_;
  FormatOutputs outputs_;
  FetchOutput* output_ = nullptr;
  std::shared_ptr<const Manifest> manifest_;
  FetchOutputListener* listener_ = nullptr;
  bool has_begun_ = false;
  bool is_discarded_ = false;
};

}  // namespace

void FormatOutputs::set_updating_tree(const std::shared_ptr<TreeOutput>& output, FileSystem& file_system,
                                      const std::filesystem::path& output_path) {
  tree = output;
  const FileStatus status = file_system.get_status(output_path).value_or(std::nullopt).value_or(FileStatus());
  min_plain_rollback_bytes = std::max(kMinPlainRollbackBytes, status.size_bytes / kMaxPlainRollbackSizeRatio);
  if (status.is_regular_file && status.size_bytes >= kMinPlainRollbackBytes)
    begin_plain_rollback =
        std::bind_front(&TreeOutput::begin_plain_rollback, output, std::ref(file_system), output_path);
}

std::unique_ptr<FileOutput> make_format_dispatcher(Executor& executor, FormatOutputs outputs) {
  return std::make_unique<FormatDispatcher>(executor, std::move(outputs));
}

}  // namespace rankcast
