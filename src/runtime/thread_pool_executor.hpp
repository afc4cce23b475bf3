// The Executor of a Node that a NodeLoop drives.
#pragma once

#include <memory>
#include <vector>

#include "base/executor.hpp"
#include "runtime/node_loop.hpp"

namespace rankcast {

class ThreadPoolExecutor final : public Executor {
 public:
  /// Queue i runs on thread (i mod thread_count), which starts with its first task. `loop` must outlive the
  /// executor.
  ThreadPoolExecutor(NodeLoop& loop, size_t thread_count);
  ~ThreadPoolExecutor() override;

  void submit_task(size_t queue_index, std::function<void()> work,
                   std::function<void(TimePoint)> completion) override;
  [[nodiscard]] size_t get_core_count() const override;

  /// While the executor is paused, no further task starts. Call it from the loop's thread.
  void set_paused(bool is_paused);

  /// Waits for the running tasks, and discards all other tasks and completions. Call it from the loop's
  /// thread, or after NodeLoop::run_node() has returned, and before the node is destroyed.
  void stop_threads();

 private:
  class Worker;

  NodeLoop* loop_;
  std::shared_ptr<bool> is_stopped_ = std::make_shared<bool>(false);  ///< Posted completions share it.
  std::vector<std::unique_ptr<Worker>> workers_;
  bool is_paused_ = false;
};

}  // namespace rankcast
