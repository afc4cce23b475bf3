#include "runtime/node_loop.hpp"

#include <utility>

#include "runtime/platform.hpp"

namespace rankcast {
namespace {

/// Bounds the final polls of run_node(). Closing 100,000 faces takes thousands of polls.
constexpr Duration kMaxDrainTime = 2s;

constexpr Duration kMaxWaitTime = 1h;

}  // namespace

void NodeLoop::run_node(Node& node, const std::function<bool()>& is_finished) {
  while (true) {
    const TimePoint deadline = poll_and_close_sockets(node, get_current_time());
    if (std::exchange(is_stopping_, false) || (is_finished && is_finished())) break;
    handle_input(node, deadline);
    for (const Task& task : take_tasks()) task(get_current_time());
    run_periodic_tasks();
  }
  TimePoint now = get_current_time();
  const TimePoint drain_deadline = now + kMaxDrainTime;
  while (poll_and_close_sockets(node, now) <= now && now < drain_deadline) now = get_current_time();
}

TimePoint NodeLoop::poll_and_close_sockets(Node& node, TimePoint now) {
  const TimePoint deadline = poll_node(node, now);
  for (const uint16_t socket_index : closing_socket_indexes_) close_socket(socket_index);
  closing_socket_indexes_.clear();
  return deadline;
}

uint16_t NodeLoop::allocate_socket_index() {
  if (socket_count_ > UINT16_MAX) throw std::length_error("an event loop can open at most 65,536 sockets");
  return static_cast<uint16_t>(socket_count_++);
}

void NodeLoop::post_task(Task task) {
  // The interrupt is inside the critical section because the task can lead to the destruction of the loop.
  const std::scoped_lock lock(mutex_);
  if (task) tasks_.push_back(std::move(task));
  is_notified_ = true;
  if (std::exchange(is_sleeping_, false)) interrupt_wait();
}

void NodeLoop::post_current_exception() noexcept {
  const std::scoped_lock lock(mutex_);
  if (!exception_) exception_ = std::current_exception();
  is_notified_ = true;
  if (std::exchange(is_sleeping_, false)) interrupt_wait();
}

Duration NodeLoop::begin_wait(TimePoint deadline) {
  for (const PeriodicTask& periodic : periodic_tasks_) deadline = std::min(deadline, periodic.deadline);
  const TimePoint now = get_current_time();
  if (deadline <= now) return {};
  const std::scoped_lock lock(mutex_);
  is_sleeping_ = !is_notified_;
  return is_sleeping_ ? std::min(deadline - now, kMaxWaitTime) : Duration::zero();
}

std::vector<NodeLoop::Task> NodeLoop::take_tasks() {
  const std::scoped_lock lock(mutex_);
  is_sleeping_ = false;
  is_notified_ = false;
  if (exception_) std::rethrow_exception(exception_);
  return std::exchange(tasks_, {});
}

void NodeLoop::request_stop() {
  post_task([this](TimePoint /*now*/) { is_stopping_ = true; });
}

void NodeLoop::add_periodic_task(Duration interval, Task task) {
  add_recurring_task(interval, [interval, task = std::move(task)](TimePoint now) {
    task(now);
    return interval;
  });
}

void NodeLoop::add_recurring_task(Duration first_delay, RecurringTask task) {
  periodic_tasks_.push_back({.deadline = get_current_time() + first_delay, .task = std::move(task)});
}

void NodeLoop::run_periodic_tasks() {
  for (PeriodicTask& periodic : periodic_tasks_) {
    const TimePoint now = get_current_time();
    if (now < periodic.deadline) continue;
    periodic.deadline = now + periodic.task(now);
  }
}

}  // namespace rankcast
