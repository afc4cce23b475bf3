// Waits in wall time, for tests with real threads.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <thread>

#include "io/system.hpp"

namespace rankcast {

inline void wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = get_current_time() + 60s;
  while (!condition()) {
    ASSERT_LT(get_current_time(), deadline);
    std::this_thread::sleep_for(5ms);
  }
}

}  // namespace rankcast
