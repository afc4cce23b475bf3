// Executor tasks with typed results, for an owner that can be destroyed while its tasks are pending.
#pragma once

#include <memory>
#include <optional>

#include "base/executor.hpp"

namespace rankcast {

class TaskScope {
 public:
  explicit TaskScope(Executor& executor) : executor_(&executor) {}
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;

  /// Runs `work()` in the background, then `completion(now, result)` unless the scope has been destroyed.
  /// `work` runs in any case, so it must not refer to the scope's owner.
  template <class Work, class Completion>
  void submit_task(size_t queue_index, Work work, Completion completion) {
    auto result = std::make_shared<std::optional<std::invoke_result_t<Work&>>>();
    executor_->submit_task(
        queue_index, [result, work = std::move(work)]() mutable { result->emplace(work()); },
        [result, lifetime = std::weak_ptr(lifetime_), completion = std::move(completion)](TimePoint now) {
          if (auto& value = *result; value && !lifetime.expired()) completion(now, std::move(*value));
        });
  }

  /// Discards the completions of all pending tasks.
  void discard_completions() { lifetime_ = std::make_shared<bool>(); }

 private:
  Executor* executor_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace rankcast
