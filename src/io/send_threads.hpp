// Threads that send on one socket for its event loop, so that the loop only runs the protocol.
// See journal/send-threads.md.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/send_queues.hpp"
#include "io/send_batch.hpp"

namespace rankcast {

/// Only the loop's thread calls the methods. The destructor waits until the started tasks have run.
class SendThreads final : public SendQueues {
 public:
  /// `descriptor` must outlive the threads. The tasks may use only the paths of `socket_index`.
  SendThreads(int descriptor, uint16_t socket_index, size_t thread_count);

  void submit_task(size_t queue_index, Task task) override;
  [[nodiscard]] bool has_unsent_datagrams(size_t queue_index) const override;

  /// Hands the submitted tasks to their threads. Call it after the loop has flushed its own datagrams.
  void start_tasks();

  [[nodiscard]] SendCounters get_counters() const;

 private:
  struct Worker {
    // Only the loop's thread uses these.
    std::vector<Task> submitted_tasks;
    uint64_t submitted_count = 0;

    std::atomic<uint64_t> finished_count = 0;
    mutable std::mutex mutex;  ///< Guards the two members below.
    std::vector<Task> started_tasks;
    SendCounters counters;
    std::condition_variable_any condition;
    std::jthread thread;
  };

  static void run_thread(const std::stop_token& stop_token, Worker& worker, int descriptor,
                         uint16_t socket_index);

  std::deque<Worker> workers_;
  uint64_t dropped_task_count_ = 0;
};

}  // namespace rankcast
