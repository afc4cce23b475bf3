// The background tasks of a file output. Every method runs on the node's thread.
#pragma once

#include <atomic>

#include "base/executor.hpp"
#include "base/result.hpp"

namespace rankcast {

enum class DiskQueue : uint8_t { kWrite, kHash, kScanAndCommit };

class DiskTasks {
 public:
  using Completion = std::function<void(TimePoint)>;
  using ResultHandler = std::function<void(TimePoint, const Result<>&)>;

  /// `handle_result` receives the result of each task that is not cancelled, before its completion runs.
  DiskTasks(Executor& executor, ResultHandler handle_result)
      : executor_(&executor), handle_result_(std::move(handle_result)) {}

  /// Runs `work` in the background, and then `completion`. A failure cancels all other tasks instead.
  void run_task(DiskQueue queue, std::function<Result<>()> work, Completion completion);

  /// Skips the queued tasks and all completions. Calls `completion` once no task is running, possibly at
  /// once. No task may be added until then. A second call replaces `completion`.
  void cancel_tasks(TimePoint now, Completion completion = {});

  [[nodiscard]] bool has_tasks() const { return task_count_ > 0; }

 private:
  void finish_cancellation(TimePoint now);

  Executor* executor_;
  ResultHandler handle_result_;
  Completion cancellation_completion_;
  size_t task_count_ = 0;
  std::atomic<bool> is_cancelling_ = false;
};

}  // namespace rankcast
