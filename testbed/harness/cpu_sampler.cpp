#include "testbed/harness/cpu_sampler.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

namespace rankcast::testbed {

CpuTimes parse_cpu_ticks(std::istream& statistics, const cpu_set_t& cores) {
  using enum CpuState;
  // The columns user, nice, system, idle, iowait, irq, softirq and steal.
  constexpr std::array kColumnStates{kUser, kUser, kKernel, kIdle, kDisk, kKernel, kKernel, kSteal};
  CpuTimes ticks{};
  std::string line;
  std::getline(statistics, line);  // The sums over all cores.
  while (std::getline(statistics, line) && line.starts_with("cpu")) {
    std::istringstream columns(line.substr(3));
    size_t core_index = 0;
    if (!(columns >> core_index) || !CPU_ISSET(core_index, &cores)) continue;
    for (const CpuState state : kColumnStates) {
      double tick_count = 0;
      columns >> tick_count;
      ticks[static_cast<size_t>(state)] += tick_count;
    }
  }
  return ticks;
}

CpuSampler::CpuSampler() {
  ::sched_getaffinity(0, sizeof cores_, &cores_);
  last_ticks_ = read_ticks();
}

void CpuSampler::poll_sampler(Duration time) {
  if (to_seconds(time) >= static_cast<double>(samples_.size() + 1) * kCpuSampleIntervalS) add_sample();
}

std::vector<CpuTimes> CpuSampler::finish_samples() {
  add_sample();
  return std::move(samples_);
}

void CpuSampler::add_sample() {
  const CpuTimes ticks = read_ticks();
  const auto ticks_per_s = static_cast<double>(::sysconf(_SC_CLK_TCK));
  // The kernel's iowait count can decrease.
  std::ranges::transform(
      ticks, last_ticks_, samples_.emplace_back().begin(),
      [&](double count, double last_count) { return std::max(count - last_count, 0.0) / ticks_per_s; });
  last_ticks_ = ticks;
}

CpuTimes CpuSampler::read_ticks() const {
  std::ifstream statistics("/proc/stat");
  return parse_cpu_ticks(statistics, cores_);
}

}  // namespace rankcast::testbed
