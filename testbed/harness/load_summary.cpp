#include "testbed/harness/load_summary.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "config/units.hpp"

namespace rankcast::testbed {

std::string LoadSummary::describe_interval(const EmulatorRecord& counters,
                                           std::span<const CpuTimes> cpu_samples) {
  const EmulatorRecord last_counters = std::exchange(last_counters_, counters);
  std::vector<uint64_t> lag_counts = counters.lags.get_counts();
  std::ranges::transform(lag_counts, last_counters.lags.get_counts(), lag_counts.begin(), std::minus{});
  std::string text = fmt::format(
      ", p99 lag {:.1f} ms", DurationHistogram(std::move(lag_counts)).get_percentile_ms(0.99).value_or(0));

  cpu_samples = cpu_samples.subspan(std::exchange(last_sample_count_, cpu_samples.size()));
  CpuTimes times{};
  for (const CpuTimes& sample : cpu_samples)
    std::ranges::transform(sample, times, times.begin(), std::plus{});
  const double total_s = std::accumulate(times.begin(), times.end(), 0.0);
  if (total_s == 0) return text;
  const auto get_percent = [&](CpuState state) { return 100 * times[static_cast<size_t>(state)] / total_s; };
  text += fmt::format(", CPU {:.0f}% user {:.0f}% kernel {:.0f}% steal", get_percent(CpuState::kUser),
                      get_percent(CpuState::kKernel), get_percent(CpuState::kSteal));
  if (counters.tunnel_bytes == 0) return text;
  const double interval_s = static_cast<double>(cpu_samples.size()) * kCpuSampleIntervalS;
  const auto get_rate = [&](uint64_t EmulatorRecord::* counter) {
    return static_cast<double>(counters.*counter - last_counters.*counter) / interval_s;
  };
  return text + fmt::format(", tunnel {} in {:.0f} frames/s with {} packets lost so far",
                            format_rate(8 * get_rate(&EmulatorRecord::tunnel_bytes)),
                            get_rate(&EmulatorRecord::tunnel_frame_count), counters.tunnel_drop_count);
}

}  // namespace rankcast::testbed
