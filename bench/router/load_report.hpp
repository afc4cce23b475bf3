// The figures of one run of the load generator.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/router/load_thread.hpp"

namespace rankcast {

/// Times since the warm-up, in seconds.
struct MeasuredTimes {
  double elapsed_s = 0;
  double router_cpu_s = 0;
  double generator_cpu_s = 0;
};

/// The threads have stopped. The warm-up has lasted a whole number of seconds.
nlohmann::json make_load_report(std::span<const std::unique_ptr<LoadThread>> threads,
                                const MeasuredTimes& times);

}  // namespace rankcast
