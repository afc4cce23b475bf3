#include "io/send_threads.hpp"

#include <pthread.h>

namespace rankcast {
namespace {

/// About 0.1 s of a thread's work. Congestion control sees the queue as a delay, and keeps it far shorter.
constexpr uint64_t kMaxUnfinishedTasks = 8192;

/// An interface that sends nothing for 100 ms loses datagrams, as it does in the loop.
constexpr Duration kBlockedRetryInterval = 200us;
constexpr int kMaxBlockedRetries = 500;

}  // namespace

SendThreads::SendThreads(int descriptor, uint16_t socket_index, size_t thread_count)
    : workers_(thread_count) {
  for (Worker& worker : workers_)
    worker.thread = std::jthread(run_thread, std::ref(worker), descriptor, socket_index);
}

void SendThreads::submit_task(size_t queue_index, Task task) {
  Worker& worker = workers_[queue_index % workers_.size()];
  if (worker.submitted_count - worker.finished_count >= kMaxUnfinishedTasks) {
    ++dropped_task_count_;
    return;
  }
  worker.submitted_tasks.push_back(std::move(task));
  ++worker.submitted_count;
}

bool SendThreads::has_unsent_datagrams(size_t queue_index) const {
  const Worker& worker = workers_[queue_index % workers_.size()];
  return worker.finished_count != worker.submitted_count;
}

void SendThreads::start_tasks() {
  for (Worker& worker : workers_) {
    if (worker.submitted_tasks.empty()) continue;
    {
      const std::scoped_lock lock(worker.mutex);
      std::ranges::move(worker.submitted_tasks, std::back_inserter(worker.started_tasks));
    }
    worker.submitted_tasks.clear();
    worker.condition.notify_one();
  }
}

SendCounters SendThreads::get_counters() const {
  SendCounters total{.buffer_full_drops = dropped_task_count_};
  for (const Worker& worker : workers_) {
    const std::scoped_lock lock(worker.mutex);
    total.add_counters(worker.counters);
  }
  return total;
}

void SendThreads::run_thread(const std::stop_token& stop_token, Worker& worker, int descriptor,
                             uint16_t socket_index) {
  ::pthread_setname_np(::pthread_self(), "rankcast-output");
  SendBatch batch;
  batch.set_socket(socket_index, descriptor);
  int retry_count = 0;
  const auto wait_while_blocked = [&] {
    for (; batch.is_blocked() && retry_count < kMaxBlockedRetries; ++retry_count) {
      std::this_thread::sleep_for(kBlockedRetryInterval);
      batch.flush();
    }
    if (!batch.is_blocked()) retry_count = 0;
  };
  for (std::vector<Task> tasks;; tasks.clear()) {
    {
      std::unique_lock lock(worker.mutex);
      worker.counters = batch.get_counters();
      if (!worker.condition.wait(lock, stop_token, [&] { return !worker.started_tasks.empty(); })) return;
      tasks.swap(worker.started_tasks);
    }
    for (const Task& task : tasks) {
      task(batch);
      wait_while_blocked();
    }
    batch.flush();
    wait_while_blocked();
    worker.finished_count += tasks.size();
  }
}

}  // namespace rankcast
