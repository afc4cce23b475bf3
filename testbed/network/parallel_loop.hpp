// Runs the iterations of a loop on a fixed set of threads.
#pragma once

#include <atomic>
#include <barrier>
#include <functional>
#include <thread>
#include <vector>

namespace rankcast::testbed {

class ParallelLoop {
 public:
  using Body = std::function<void(size_t iteration_index, size_t thread_index)>;

  /// The calling thread has index 0.
  explicit ParallelLoop(size_t thread_count);
  ~ParallelLoop();

  /// Starts the iterations in ascending order, and returns when all have finished.
  void run_iterations(size_t iteration_count, const Body& body);

 private:
  void run_remaining_iterations(size_t thread_index);

  std::barrier<> barrier_;
  const Body* body_ = nullptr;  ///< nullptr tells the threads to exit.
  size_t iteration_count_ = 0;
  std::atomic<size_t> next_iteration_index_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace rankcast::testbed
