// Values that become due at a time, in slots of one tick. Both operations take constant time per value.
#pragma once

#include <algorithm>
#include <vector>

#include "base/time.hpp"

namespace rankcast {

inline constexpr Duration kWheelTick = 250us;

template <class Value>
class TimerWheel {
 public:
  explicit TimerWheel(TimePoint now) : next_tick_(get_tick(now)) {}

  /// Returns the tick at which a value for `time` becomes due. It is at most about 1 s ahead.
  [[nodiscard]] int64_t find_due_tick(TimePoint time) const {
    return std::clamp(get_tick(time), next_tick_, next_tick_ + kSlotCount - 2);
  }

  /// `tick` is a result of find_due_tick().
  void add_value(int64_t tick, Value value) { slots_[tick % kSlotCount].push_back(std::move(value)); }

  /// Calls `handle_value(tick, value)` for the values that are due, and removes them. It may add others.
  void take_due_values(TimePoint now, const auto& handle_value) {
    while (next_tick_ <= get_tick(now)) {
      const int64_t tick = next_tick_++;
      for (Value& value : slots_[tick % kSlotCount]) handle_value(tick, value);
      slots_[tick % kSlotCount].clear();
    }
  }

 private:
  static constexpr int64_t kSlotCount = 4096;
  static int64_t get_tick(TimePoint time) { return time.time_since_epoch() / kWheelTick; }

  std::vector<std::vector<Value>> slots_{kSlotCount};
  int64_t next_tick_;
};

}  // namespace rankcast
