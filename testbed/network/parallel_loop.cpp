#include "testbed/network/parallel_loop.hpp"

namespace rankcast::testbed {
namespace {

/// These take about 50 us on an idle core, which is what sleeping and waking would cost.
constexpr int kMaxYieldCount = 200;

/// Returns the new value.
uint32_t wait_for_change(const std::atomic<uint32_t>& value, uint32_t old_value) {
  for (int count = 0; count < kMaxYieldCount && value == old_value; ++count) std::this_thread::yield();
  value.wait(old_value);
  return value;
}

}  // namespace

ParallelLoop::ParallelLoop(size_t thread_count, size_t iteration_count)
    : thread_count_(thread_count), iterations_(iteration_count) {
  for (size_t index = 1; index < thread_count; ++index)
    threads_.emplace_back(
        [this, index](const std::stop_token& stop_token) { run_thread(stop_token, index); });
}

void ParallelLoop::run_iterations(const Body& body) {
  body_ = &body;
  unfinished_count_ = static_cast<uint32_t>(iterations_.size());
  const uint32_t loop_number = ++loop_number_;
  loop_number_.notify_all();
  run_unclaimed_iterations(loop_number, 0);
  for (uint32_t count = unfinished_count_; count > 0;) count = wait_for_change(unfinished_count_, count);
}

void ParallelLoop::run_thread(const std::stop_token& stop_token, size_t thread_index) {
  // No iteration has the number that precedes the new one, so the threads claim none.
  const std::stop_callback wake_on_stop(stop_token, [this] {
    loop_number_ += 2;
    loop_number_.notify_all();
  });
  for (uint32_t loop_number = 0; !stop_token.stop_requested();) {
    loop_number = wait_for_change(loop_number_, loop_number);
    run_unclaimed_iterations(loop_number, thread_index);
  }
}

void ParallelLoop::run_unclaimed_iterations(uint32_t loop_number, size_t thread_index) {
  uint32_t finished_count = 0;
  const auto run_if_unclaimed = [&](size_t index) {
    std::atomic<uint32_t>& claim = iterations_[index].loop_number;
    uint32_t previous_number = loop_number - 1;
    if (claim != previous_number || !claim.compare_exchange_strong(previous_number, loop_number)) return;
    (*body_)(index, thread_index);
    ++finished_count;
  };
  for (size_t index = thread_index; index < iterations_.size(); index += thread_count_)
    run_if_unclaimed(index);
  // The other threads reach their highest indices last.
  for (size_t index = iterations_.size(); index > 0; --index) run_if_unclaimed(index - 1);
  if (finished_count > 0 && unfinished_count_.fetch_sub(finished_count) == finished_count)
    unfinished_count_.notify_one();
}

}  // namespace rankcast::testbed
