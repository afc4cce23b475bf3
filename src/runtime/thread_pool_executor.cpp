#include "runtime/thread_pool_executor.hpp"

#include <condition_variable>
#include <mutex>
#include <queue>
#include <utility>

#include "runtime/platform.hpp"

namespace rankcast {

/// One thread that runs its tasks in order. The destructor waits only for the running task.
class ThreadPoolExecutor::Worker {
 public:
  ~Worker() {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    condition_.notify_one();
  }

  void push_task(std::function<void()> task) {
    {
      const std::scoped_lock lock(mutex_);
      tasks_.push(std::move(task));
    }
    condition_.notify_one();
  }

  void set_paused(bool is_paused) {
    {
      const std::scoped_lock lock(mutex_);
      is_paused_ = is_paused;
    }
    condition_.notify_one();
  }

 private:
  /// Returns an empty function once a stop is requested.
  std::function<void()> wait_for_task() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_stopping_ || (!is_paused_ && !tasks_.empty()); });
    if (is_stopping_) return {};
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop();
    return task;
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::queue<std::function<void()>> tasks_;
  bool is_stopping_ = false;
  bool is_paused_ = false;
  std::unique_ptr<Thread> thread_ = get_platform().start_thread("rankcast-disk", [this] {
    while (const std::function<void()> task = wait_for_task()) task();
  });
};

ThreadPoolExecutor::ThreadPoolExecutor(NodeLoop& loop, size_t thread_count)
    : loop_(&loop), workers_(thread_count) {
  RANKCAST_ASSERT(thread_count > 0);
}

ThreadPoolExecutor::~ThreadPoolExecutor() { stop_threads(); }

void ThreadPoolExecutor::submit_task(size_t queue_index, std::function<void()> work,
                                     std::function<void(TimePoint)> completion) {
  if (*is_stopped_) return;
  std::unique_ptr<Worker>& worker = workers_[queue_index % workers_.size()];
  if (!worker) {
    worker = std::make_unique<Worker>();
    worker->set_paused(is_paused_);
  }
  NodeLoop::Task guarded_completion = [is_stopped = is_stopped_,
                                       completion = std::move(completion)](TimePoint now) {
    if (!*is_stopped && completion) completion(now);
  };
  worker->push_task(
      [loop = loop_, work = std::move(work), completion = std::move(guarded_completion)]() mutable {
        try {
          // The captures of `work`, such as a locked file, are released before the completion runs.
          std::exchange(work, {})();
          loop->post_task(std::move(completion));
        } catch (const std::exception&) {
          loop->post_current_exception();
        }
      });
}

size_t ThreadPoolExecutor::get_core_count() const { return get_platform().get_core_count(); }

void ThreadPoolExecutor::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  for (const std::unique_ptr<Worker>& worker : workers_) {
    if (worker) worker->set_paused(is_paused);
  }
}

void ThreadPoolExecutor::stop_threads() {
  *is_stopped_ = true;
  workers_.clear();
}

}  // namespace rankcast
