// Runs a node's tasks on the node's own thread, between its polls.
#pragma once

#include <deque>

#include "base/executor.hpp"

namespace rankcast::testbed {

class DeferredExecutor final : public Executor {
 public:
  void submit_task(size_t /*queue_index*/, std::function<void()> work,
                   std::function<void(TimePoint)> completion) override {
    tasks_.emplace_back(std::move(work), std::move(completion));
  }

  [[nodiscard]] bool has_tasks() const { return !tasks_.empty(); }

  /// Runs the tasks that have been submitted so far.
  void run_tasks(TimePoint now) {
    for (size_t count = tasks_.size(); count > 0; --count) {
      const auto [work, completion] = std::move(tasks_.front());
      tasks_.pop_front();
      if (work) work();
      if (completion) completion(now);
    }
  }

 private:
  std::deque<std::pair<std::function<void()>, std::function<void(TimePoint)>>> tasks_;
};

}  // namespace rankcast::testbed
