// One thread of the load generator, and what it measures. Others read the results only after it has stopped.
#pragma once

#include <atomic>
#include <stop_token>

#include "bench/router/load_options.hpp"
#include "bench/router/pattern_catalog.hpp"
#include "testbed/link/delay_histogram.hpp"

namespace rankcast {

class ContentReader;

enum class LoadCounter : uint8_t {
  kContentBytes,
  kUdpContentBytes,
  kUnits,
  kWrongSlices,
  kNacks,
  kSilences,  ///< A face was declared silent or has lost its session.
  kFailedResolutions,
  kDownlinkIpBytes,   ///< Of UDP consoles, dropped packets included.
  kDownlinkMessages,  ///< A message is one segmentation-offload send.
  kUplinkPackets,
  kLateUplinkPackets,  ///< The thread was too busy to send them on time, which makes the run invalid.
  kCount,
};

struct LoadCounters {
  uint64_t& operator[](LoadCounter counter) { return values[static_cast<size_t>(counter)]; }
  [[nodiscard]] double get_value(LoadCounter counter) const {
    return static_cast<double>(values[static_cast<size_t>(counter)]);
  }
  void add_counters(const LoadCounters& other) {
    std::ranges::transform(values, other.values, values.begin(), std::plus{});
  }

  std::array<uint64_t, static_cast<size_t>(LoadCounter::kCount)> values{};
};

class LoadThread {
 public:
  /// Both arguments outlive the thread.
  LoadThread(const LoadOptions& load_options, const PatternCatalog& pattern_catalog)
      : options(&load_options), catalog(&pattern_catalog) {}
  virtual ~LoadThread() = default;

  virtual void run_loop(const std::stop_token& stop_token) = 0;

  /// Returns the counters of the current second.
  LoadCounters& get_counters() { return timeline.back(); }

  /// `now` must not decrease.
  void advance_timeline(TimePoint now) {
    while (now >= options->start_time + (timeline.size() * 1s)) timeline.emplace_back();
    is_measuring = now >= options->measurement_time;
  }

  const LoadOptions* options;
  const PatternCatalog* catalog;
  std::vector<const ContentReader*> readers;
  std::vector<LoadCounters> timeline{1};  ///< One element per second from `options->start_time`.
  bool is_measuring = false;
  testbed::DelayHistogram queue_delays;  ///< Of each downlink packet, over all its links.
  std::atomic<size_t> finished_count = 0;
};

}  // namespace rankcast
