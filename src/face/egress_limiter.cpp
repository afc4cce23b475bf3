#include "face/egress_limiter.hpp"

#include <algorithm>
#include <utility>

#include "base/node.hpp"

namespace rankcast {
namespace {

// Each active session gets one quantum per round. A shorter round means smaller bursts, which cost more CPU.
constexpr Duration kEgressRoundDuration = 10ms;

// Idle time that stays usable. Without it, every late wake-up of a worker would lower the rate.
constexpr Duration kMaxEgressIdleTime = 10ms;

}  // namespace

TimePoint EgressLimiter::reserve_bytes(TimePoint now, int64_t size_bytes) {
  const Duration duration = from_seconds(static_cast<double>(size_bytes) / bytes_per_second_) + 1ns;
  TimePoint idle_time = idle_time_.load(std::memory_order_relaxed);
  while (true) {
    const TimePoint start_time = std::max(idle_time, now - kMaxEgressIdleTime);
    if (idle_time_.compare_exchange_weak(idle_time, start_time + duration, std::memory_order_relaxed))
      return start_time;
  }
}

int64_t EgressLimiter::get_quantum_bytes() const {
  const auto round_bytes = static_cast<int64_t>(bytes_per_second_ * to_seconds(kEgressRoundDuration));
  const int64_t share_count = std::max<int64_t>(active_share_count_.load(std::memory_order_relaxed), 1);
  return std::max<int64_t>(round_bytes / share_count, kMaxDatagramBytes);
}

void EgressShare::update_balance(TimePoint now, uint64_t total_sent_bytes, uint64_t queued_bytes) {
  balance_bytes_ -=
      static_cast<int64_t>(total_sent_bytes - std::exchange(total_sent_bytes_, total_sent_bytes));
  set_active(queued_bytes > 0);
  // The next quantum is reserved while the previous one is spent. Otherwise a session that is paced below its
  // fair share would lose one round per quantum.
  const int64_t quantum_bytes = limiter_->get_quantum_bytes();
  while (reservation_time_ <= now) {
    balance_bytes_ += std::exchange(reserved_bytes_, 0);
    const int64_t missing_bytes = static_cast<int64_t>(queued_bytes) - balance_bytes_;
    if (missing_bytes <= 0 || balance_bytes_ > quantum_bytes) break;
    reserved_bytes_ = std::min(missing_bytes, quantum_bytes);
    reservation_time_ = limiter_->reserve_bytes(now, reserved_bytes_);
  }
}

void EgressShare::set_active(bool is_active) {
  if (std::exchange(is_active_, is_active) != is_active)
    limiter_->active_share_count_.fetch_add(is_active ? 1 : -1, std::memory_order_relaxed);
}

}  // namespace rankcast
