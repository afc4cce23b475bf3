#include "admin/process_metrics.hpp"

#include <unistd.h>

#include <ctime>
#include <fstream>

namespace rankcast {
namespace {

const std::time_t kStartTime = std::time(nullptr);

uint64_t get_resident_bytes() {
  uint64_t virtual_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * static_cast<uint64_t>(::getpagesize());
}

}  // namespace

void collect_process_metrics(MetricList& metrics) {
  metrics.metrics.push_back({.name = "process_cpu_seconds_total",
                             .help = "User and system CPU time.",
                             .value = static_cast<double>(std::clock()) / CLOCKS_PER_SEC});
  metrics.add_gauge("process_resident_memory_bytes", "Resident memory.", get_resident_bytes());
  metrics.add_gauge("process_start_time_seconds", "Start time since the Unix epoch.",
                    static_cast<uint64_t>(kStartTime));
}

}  // namespace rankcast
