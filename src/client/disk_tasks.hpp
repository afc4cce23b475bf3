// The background tasks of a file output. Every method runs on the node's thread.
#pragma once

#include <atomic>
#include <memory>

#include "base/executor.hpp"
#include "base/result.hpp"

namespace rankcast {

enum class DiskQueue : uint8_t {
  kWrite,
  kHash,
  kScanAndCommit,
  kDevice,       ///< Starts the reads and the writeback, so that a disk gets them in one sequence.
  kFirstReader,  ///< This queue and the following ones belong to the ReadQueue.
};

/// The first queues, among which computations are spread.
inline constexpr size_t kWorkerQueueCount = 3;

/// This many threads hash faster than an SSD reads.
inline constexpr size_t kMaxReaderQueueCount = 8;

/// The queues of an executor that a file output can use.
inline constexpr size_t kFileOutputQueueCount =
    static_cast<size_t>(DiskQueue::kFirstReader) + kMaxReaderQueueCount;

class ReadQueue;

class DiskTasks {
 public:
  using Work = std::function<Result<>()>;
  using Completion = std::function<void(TimePoint)>;
  using ResultHandler = std::function<void(TimePoint, const Result<>&)>;

  /// `handle_result` receives the result of each task that is not cancelled, before its completion runs.
  DiskTasks(Executor& executor, ResultHandler handle_result);
  ~DiskTasks();

  /// Runs `work` in the background, and then `completion`. A failure cancels all other tasks instead.
  void run_task(DiskQueue queue, Work work, Completion completion);

  /// Runs the tasks that `take_work` returns until it returns an empty one, and then `completion`. Each
  /// worker queue has one of them at a time, so other tasks and a cancellation wait for one at most.
  void run_on_all_queues(std::function<Work()> take_work, Completion completion);

  /// Skips the queued tasks and all completions. Calls `completion` once no task is running, possibly at
  /// once. No task may be added until then. A second call replaces `completion`.
  void cancel_tasks(TimePoint now, Completion completion = {});

  [[nodiscard]] bool has_tasks() const { return task_count_ > 0; }

  /// Its jobs run as tasks, and are cancelled with them.
  [[nodiscard]] ReadQueue& get_read_queue();

 private:
  void run_task_series(DiskQueue queue, Work work, std::shared_ptr<std::function<Work()>> take_work,
                       Completion completion);
  void finish_cancellation(TimePoint now);

  Executor* executor_;
  ResultHandler handle_result_;
  Completion cancellation_completion_;
  std::unique_ptr<ReadQueue> read_queue_;
  size_t task_count_ = 0;
  std::atomic<bool> is_cancelling_ = false;
};

/// Returns a function whose call number `call_count` calls `completion`.
DiskTasks::Completion join_completions(size_t call_count, DiskTasks::Completion completion);

}  // namespace rankcast
