// Threads of a driver that build and send UDP datagrams for its node.
#pragma once

#include <functional>

#include "base/node.hpp"

namespace rankcast {

/// Only the node's thread calls it. Queues are identified by any number, and several can share a thread.
class SendQueues {
 public:
  /// Runs and is destroyed on another thread, so it owns all that it uses.
  using Task = std::function<void(DatagramSink&)>;

  virtual ~SendQueues() = default;

  /// The datagrams of `task` leave after those of the queue's earlier tasks, and after those that the node
  /// has allocated itself. A full queue drops the task.
  virtual void submit_task(size_t queue_index, Task task) = 0;

  /// Returns false if the datagrams of all the queue's tasks have left.
  [[nodiscard]] virtual bool has_unsent_datagrams(size_t queue_index) const = 0;
};

}  // namespace rankcast
