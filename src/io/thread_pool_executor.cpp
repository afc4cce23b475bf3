#include "io/thread_pool_executor.hpp"

#include <pthread.h>

#include <condition_variable>
#include <mutex>
#include <queue>
#include <thread>

namespace rankcast {

/// One thread that runs its tasks in order. The destructor waits only for the running task.
class ThreadPoolExecutor::Worker {
 public:
  void push_task(std::function<void()> task) {
    {
      const std::scoped_lock lock(mutex_);
      tasks_.push(std::move(task));
    }
    condition_.notify_one();
  }

 private:
  /// Returns an empty function once a stop is requested.
  std::function<void()> wait_for_task(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, stop_token, [this] { return !tasks_.empty(); });
    if (stop_token.stop_requested()) return {};
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop();
    return task;
  }

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::queue<std::function<void()>> tasks_;
  std::jthread thread_{[this](const std::stop_token& stop_token) {
    ::pthread_setname_np(::pthread_self(), "rankcast-disk");
    while (const std::function<void()> task = wait_for_task(stop_token)) task();
  }};
};

ThreadPoolExecutor::ThreadPoolExecutor(EventLoop& loop, size_t thread_count)
    : loop_(&loop), workers_(thread_count) {
  RANKCAST_ASSERT(thread_count > 0);
}

ThreadPoolExecutor::~ThreadPoolExecutor() { stop_threads(); }

void ThreadPoolExecutor::submit_task(size_t queue_index, std::function<void()> work,
                                     std::function<void(TimePoint)> completion) {
  if (*is_stopped_) return;
  std::unique_ptr<Worker>& worker = workers_[queue_index % workers_.size()];
  if (!worker) worker = std::make_unique<Worker>();
  EventLoop::Task guarded_completion = [is_stopped = is_stopped_,
                                        completion = std::move(completion)](TimePoint now) {
    if (!*is_stopped && completion) completion(now);
  };
  worker->push_task(
      [loop = loop_, work = std::move(work), completion = std::move(guarded_completion)]() mutable {
        // The captures of `work`, such as a locked file, are released before the completion runs.
        std::exchange(work, {})();
        loop->post_task(std::move(completion));
      });
}

void ThreadPoolExecutor::stop_threads() {
  *is_stopped_ = true;
  workers_.clear();
}

}  // namespace rankcast
