// Runs blocking work, such as disk I/O, outside the thread of a Node.
#pragma once

#include <functional>
#include <vector>

#include "base/time.hpp"

namespace rankcast {

class Executor {
 public:
  virtual ~Executor() = default;

  /// Runs `work` in the background, then `completion` on the node's thread. Tasks with the same `queue_index`
  /// run and complete in submission order; other tasks may run concurrently. The driver stops the executor
  /// before it destroys the node, and discards the completions that have not run.
  virtual void submit_task(size_t queue_index, std::function<void()> work,
                           std::function<void(TimePoint)> completion) = 0;

  /// Returns how many tasks can compute at the same time.
  [[nodiscard]] virtual size_t get_core_count() const { return 1; }
};

/// The part of an executor that one user has to itself.
struct ExecutorQueues {
  Executor* executor = nullptr;
  std::vector<size_t> queue_indexes;
};

}  // namespace rankcast
