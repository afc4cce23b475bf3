#include "client/disk_tasks.hpp"

#include <memory>
#include <utility>

#include "client/read_queue.hpp"

namespace rankcast {

DiskTasks::DiskTasks(Executor& executor, ResultHandler handle_result)
    : executor_(&executor), handle_result_(std::move(handle_result)) {}

DiskTasks::~DiskTasks() = default;

ReadQueue& DiskTasks::get_read_queue() {
  if (!read_queue_) read_queue_ = std::make_unique<ReadQueue>(*this, executor_->get_core_count());
  return *read_queue_;
}

void DiskTasks::run_task(DiskQueue queue, Work work, Completion completion) {
  RANKCAST_ASSERT(!is_cancelling_);
  auto result = std::make_shared<Result<>>();
  ++task_count_;
  executor_->submit_task(
      static_cast<size_t>(queue),
      [this, result, work = std::move(work)] {
        try {
          if (!is_cancelling_) *result = work();
        } catch (const std::bad_alloc&) {
          *result = tl::unexpected(Error{ErrorCode::kOther, "out of memory"});
        }
      },
      [this, result, completion = std::move(completion)](TimePoint now) {
        --task_count_;
        if (is_cancelling_) {
          finish_cancellation(now);
          return;
        }
        if (!*result) cancel_tasks(now);
        handle_result_(now, *result);
        if (*result) completion(now);
      });
}

void DiskTasks::run_on_all_queues(std::function<Work()> take_work, Completion completion) {
  const auto source = std::make_shared<std::function<Work()>>(std::move(take_work));
  std::vector<Work> first_tasks;
  while (first_tasks.size() < kWorkerQueueCount) {
    Work work = (*source)();
    if (!work) break;
    first_tasks.push_back(std::move(work));
  }
  if (first_tasks.empty()) first_tasks.emplace_back([] { return Result<>(); });
  const Completion finish_queue = join_completions(first_tasks.size(), std::move(completion));
  for (size_t index = 0; index < first_tasks.size(); ++index)
    run_task_series(static_cast<DiskQueue>(index), std::move(first_tasks[index]), source, finish_queue);
}

void DiskTasks::run_task_series(DiskQueue queue, Work work, std::shared_ptr<std::function<Work()>> take_work,
                                Completion completion) {
  run_task(
      queue, std::move(work),
      [this, queue, take_work = std::move(take_work), completion = std::move(completion)](TimePoint now) {
        Work next_work = (*take_work)();
        next_work ? run_task_series(queue, std::move(next_work), take_work, completion) : completion(now);
      });
}

void DiskTasks::cancel_tasks(TimePoint now, Completion completion) {
  is_cancelling_ = true;
  cancellation_completion_ = std::move(completion);
  finish_cancellation(now);
}

void DiskTasks::finish_cancellation(TimePoint now) {
  if (has_tasks()) return;
  is_cancelling_ = false;
  read_queue_.reset();
  if (const Completion completion = std::exchange(cancellation_completion_, {})) completion(now);
}

DiskTasks::Completion join_completions(size_t call_count, DiskTasks::Completion completion) {
  return [remaining_count = std::make_shared<size_t>(call_count),
          completion = std::move(completion)](TimePoint now) {
    if (--*remaining_count == 0) completion(now);
  };
}

}  // namespace rankcast
