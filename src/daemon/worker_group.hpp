// One event loop and one thread per worker of a daemon.
#pragma once

#include <deque>
#include <future>
#include <thread>

#include "daemon/listen_sockets.hpp"
#include "io/event_loop.hpp"

namespace rankcast {

class WorkerGroup {
 public:
  /// Creates one loop per UDP socket. Without `tls_context`, TCP uses a self-signed certificate.
  WorkerGroup(ListenSockets sockets, TlsContext tls_context);
  WorkerGroup(const WorkerGroup&) = delete;
  WorkerGroup& operator=(const WorkerGroup&) = delete;
  ~WorkerGroup() { stop_threads(); }

  [[nodiscard]] size_t get_worker_count() const { return loops_.size(); }
  [[nodiscard]] EventLoop& get_loop(size_t worker_index) { return loops_[worker_index]; }

  /// Thread-safe. Applies to later TCP connections.
  /// A null `context` selects the self-signed certificate.
  void set_tls_context(TlsContext context);

  void start_threads(const std::function<Node&(size_t worker_index)>& get_node);

  /// Waits until each worker has run the tasks posted so far and has polled its node.
  void stop_threads();

  /// Thread-safe. Runs `task` once on each worker's thread.
  void post_to_all(const std::function<void(size_t worker_index)>& task);

  /// Thread-safe. Returns the result of `query`, which runs on the worker's thread. After a timeout it can
  /// still run, so it must not refer to the caller's stack.
  template <class Query, class Value = std::invoke_result_t<Query>>
  Result<Value> query_worker(size_t worker_index, Query query) {
    auto task = std::make_shared<std::packaged_task<Value()>>(std::move(query));
    std::future<Value> future = task->get_future();
    loops_[worker_index].post_task([task](TimePoint /*now*/) { (*task)(); });
    if (future.wait_for(kQueryTimeout) == std::future_status::ready) return future.get();
    return make_error(ErrorCode::kUnavailable, "worker {} has not responded for {} s", worker_index,
                      kQueryTimeout / 1s);
  }

 private:
  TlsContext default_tls_context_;
  static constexpr Duration kQueryTimeout = 5s;

  std::deque<EventLoop> loops_;
  std::vector<std::jthread> threads_;
};

}  // namespace rankcast
