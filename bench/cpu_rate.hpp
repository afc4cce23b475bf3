// Measures throughput per CPU-second of the calling thread.
#pragma once

#include <ctime>

namespace rankcast {

inline double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) * 1e-9);
}

/// Repeats `run_step`, which returns the bytes that it processed, for one CPU-second. Returns Gbit/s.
double measure_gbps_per_core(auto run_step) {
  const double start_seconds = get_thread_cpu_seconds();
  size_t byte_count = 0;
  while (get_thread_cpu_seconds() - start_seconds < 1) {
    for (int step = 0; step < 64; ++step) {
      byte_count += run_step();
    }
  }
  return static_cast<double>(byte_count) * 8e-9 / (get_thread_cpu_seconds() - start_seconds);
}

}  // namespace rankcast
