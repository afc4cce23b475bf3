// Runs the iterations of a loop on a fixed set of threads. A thread prefers the same iterations in each loop,
// whose data is in its cache, and no loop waits for a thread that has not started an iteration.
#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

namespace rankcast::testbed {

class ParallelLoop {
 public:
  using Body = std::function<void(size_t iteration_index, size_t thread_index)>;

  /// The calling thread has index 0.
  ParallelLoop(size_t thread_count, size_t iteration_count);

  /// Returns when all iterations have finished.
  void run_iterations(const Body& body);

 private:
  struct alignas(64) Iteration {
    std::atomic<uint32_t> loop_number = 0;  ///< Of the last loop in which a thread has claimed it.
  };

  void run_thread(const std::stop_token& stop_token, size_t thread_index);
  void run_unclaimed_iterations(uint32_t loop_number, size_t thread_index);

  size_t thread_count_;
  std::vector<Iteration> iterations_;
  const Body* body_ = nullptr;
  alignas(64) std::atomic<uint32_t> loop_number_ = 0;
  alignas(64) std::atomic<uint32_t> unfinished_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace rankcast::testbed
