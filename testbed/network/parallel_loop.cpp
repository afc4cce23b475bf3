#include "testbed/network/parallel_loop.hpp"

namespace rankcast::testbed {

ParallelLoop::ParallelLoop(size_t thread_count) : barrier_(static_cast<ptrdiff_t>(thread_count)) {
  try {
    for (size_t thread_index = 1; thread_index < thread_count; ++thread_index) {
      threads_.emplace_back([this, thread_index] {
        while (true) {
          barrier_.arrive_and_wait();
          if (body_ == nullptr) return;
          run_remaining_iterations(thread_index);
        }
      });
    }
  } catch (const std::system_error&) {
    // The started threads end once the barrier opens.
    std::ignore = barrier_.arrive(static_cast<ptrdiff_t>(thread_count - threads_.size()));
    throw;
  }
}

ParallelLoop::~ParallelLoop() { barrier_.arrive_and_wait(); }

void ParallelLoop::run_iterations(size_t iteration_count, const Body& body) {
  body_ = &body;
  iteration_count_ = iteration_count;
  next_iteration_index_ = 0;
  barrier_.arrive_and_wait();
  run_remaining_iterations(0);
  body_ = nullptr;
}

void ParallelLoop::run_remaining_iterations(size_t thread_index) {
  for (size_t index = next_iteration_index_++; index < iteration_count_; index = next_iteration_index_++) {
    (*body_)(index, thread_index);
  }
  barrier_.arrive_and_wait();
}

}  // namespace rankcast::testbed
