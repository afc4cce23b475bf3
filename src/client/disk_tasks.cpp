#include "client/disk_tasks.hpp"

#include <memory>
#include <utility>

namespace rankcast {

void DiskTasks::run_task(DiskQueue queue, std::function<Result<>()> work, Completion completion) {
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

void DiskTasks::cancel_tasks(TimePoint now, Completion completion) {
  is_cancelling_ = true;
  cancellation_completion_ = std::move(completion);
  finish_cancellation(now);
}

void DiskTasks::finish_cancellation(TimePoint now) {
  if (has_tasks()) return;
  is_cancelling_ = false;
  if (const Completion completion = std::exchange(cancellation_completion_, {})) completion(now);
}

}  // namespace rankcast
