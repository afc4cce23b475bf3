// Runs the scheduler against a fluid port, which divides its capacity among the faces that request data.
#include "ordering/port_scheduler.hpp"

#include <gtest/gtest.h>

#include <climits>
#include <functional>

namespace rankcast {
namespace {

constexpr double kPortRate = 100e6;
constexpr double kSizeBytes = 160e6;
constexpr size_t kConsoleCount = 60;
constexpr size_t kWorkerCount = 3;

struct FluidConsole {
  double link_rate = 0;
  double limit_rate = INFINITY;  ///< Of a policer, which the console cannot measure.
  double remaining_bytes = kSizeBytes;
  bool declares_demand = true;
  bool honors_waits = true;
  bool is_port_the_cpu = false;
  bool bypasses_port = false;
  double core_wait_load = 0;
  double start_time_s = 0;
  uint8_t line_index = 0;  ///< The consoles with the same positive index share `link_rate` and an address.
  std::function<void(ServiceDemand&, double time_s)> edit_demand;
  FaceGrant grant;
  double goodput = 0;
  double finish_time_s = 0;

  [[nodiscard]] double get_requested_rate() const {
    const bool is_waiting = honors_waits && grant.status.state == ServiceState::kWaiting;
    return is_waiting || remaining_bytes <= 0 ? 0 : std::min({link_rate, limit_rate, grant.rate_limit});
  }
};

using Crowd = std::vector<FluidConsole>;
using CapacitySchedule = std::function<double(double time_s)>;

/// Its links add up to about 8 times the port.
Crowd make_crowd() {
  Crowd crowd(kConsoleCount);
  for (size_t index = 0; index < crowd.size(); ++index)
    crowd[index].link_rate =
        3e6 * std::pow(12, static_cast<double>(index * 7 % kConsoleCount) / kConsoleCount);
  return crowd;
}

FaceReport make_report(const FluidConsole& console, size_t index, double time_s) {
  const auto rate_bps = static_cast<uint64_t>(CHAR_BIT * console.link_rate);
  ServiceDemand demand{index,
                       from_seconds(time_s - console.start_time_s),
                       static_cast<uint64_t>(kSizeBytes),
                       static_cast<uint64_t>(console.remaining_bytes),
                       rate_bps,
                       rate_bps,
                       rate_bps};
  if (console.edit_demand) console.edit_demand(demand, time_s);
  IpAddress address;
  address.bytes.back() = console.line_index > 0 ? UINT8_MAX : static_cast<uint8_t>(index);
  address.bytes.front() = console.line_index;
  return {.demand = console.declares_demand ? std::optional(demand) : std::nullopt,
          .goodput = console.goodput,
          .is_backlogged = true,
          .core_wait_load = console.core_wait_load,
          .address = address};
}

double get_line_share(const Crowd& crowd, const FluidConsole& console) {
  if (console.line_index == 0) return INFINITY;
  return console.link_rate / static_cast<double>(std::ranges::count_if(crowd, [&](const FluidConsole& other) {
           return &other == &console ||
                  (other.line_index == console.line_index && other.get_requested_rate() > 0);
         }));
}

void transfer_data(Crowd& crowd, double capacity, double time_s) {
  std::vector<FluidConsole*> consoles;
  for (FluidConsole& console : crowd) {
    console.goodput = time_s < console.start_time_s
                          ? 0
                          : std::min(console.get_requested_rate(), get_line_share(crowd, console));
    if (!console.bypasses_port) consoles.push_back(&console);
  }
  std::ranges::sort(consoles, {}, &FluidConsole::goodput);
  for (size_t index = 0; index < consoles.size(); ++index) {
    double& goodput = consoles[index]->goodput;
    goodput = std::min(goodput, capacity / static_cast<double>(consoles.size() - index));
    capacity -= goodput;
  }
  for (FluidConsole& console : crowd) {
    if (console.remaining_bytes > 0) console.finish_time_s = time_s - console.start_time_s;
    console.remaining_bytes -= console.goodput * to_seconds(kPortSampleInterval);
  }
}

Crowd run_crowd(Crowd crowd, ServicePolicy policy, const CapacitySchedule& get_capacity) {
  PortScheduler scheduler(policy, kWorkerCount);
  const auto is_active = [](const FluidConsole& console) { return console.remaining_bytes > 0; };
  for (Duration time = kPortSampleInterval; std::ranges::any_of(crowd, is_active) && time < 1000s;
       time += kPortSampleInterval) {
    transfer_data(crowd, get_capacity(to_seconds(time)), to_seconds(time));
    double utilization = 0;
    for (const FluidConsole& console : crowd) utilization += console.goodput / get_capacity(to_seconds(time));
    for (size_t worker_index = 0; worker_index < kWorkerCount; ++worker_index) {
      std::vector<FaceReport> reports;
      std::vector<FluidConsole*> consoles;
      for (size_t index = worker_index; index < crowd.size(); index += kWorkerCount) {
        if (!is_active(crowd[index]) || to_seconds(time) < crowd[index].start_time_s) continue;
        reports.push_back(make_report(crowd[index], index, to_seconds(time)));
        if (crowd[index].is_port_the_cpu) reports.back().cpu_load = utilization;
        consoles.push_back(&crowd[index]);
      }
      const std::vector<FaceGrant> grants =
          scheduler.exchange_reports(TimePoint(time), worker_index, reports);
      for (size_t index = 0; index < grants.size(); ++index) consoles[index]->grant = grants[index];
    }
  }
  EXPECT_FALSE(scheduler.get_status().is_full);
  return crowd;
}

struct Comparison {
  double mean_gain = 0;
  double max_stretch = 0;
};

/// Compares ordered with equal service, over the consoles whose declarations are true.
Comparison compare_policies(
    const Crowd& crowd, const CapacitySchedule& get_capacity = [](double) { return kPortRate; }) {
  const Crowd equal = run_crowd(crowd, ServicePolicy::kEqual, get_capacity);
  const Crowd ordered = run_crowd(crowd, ServicePolicy::kOrdered, get_capacity);
  double equal_sum_s = 0;
  double ordered_sum_s = 0;
  double max_stretch = 0;
  for (size_t index = 0; index < crowd.size(); ++index) {
    if (crowd[index].edit_demand) continue;
    equal_sum_s += equal[index].finish_time_s;
    ordered_sum_s += ordered[index].finish_time_s;
    max_stretch = std::max(max_stretch, ordered[index].finish_time_s / equal[index].finish_time_s);
  }
  return {equal_sum_s / ordered_sum_s, max_stretch};
}

TEST(PortSchedulerTest, ShortensTheMeanAndDelaysNobody) {
  const Comparison result = compare_policies(make_crowd());
  EXPECT_GT(result.mean_gain, 1.55);
  EXPECT_LT(result.max_stretch, 1.03);
}

TEST(PortSchedulerTest, FollowsAPortThatSlowsToATenthAndRecovers) {
  const Comparison result = compare_policies(
      make_crowd(), [](double time_s) { return time_s > 20 && time_s < 50 ? kPortRate / 10 : kPortRate; });
  EXPECT_GT(result.mean_gain, 1.3);
  EXPECT_LT(result.max_stretch, 1.05);
}

TEST(PortSchedulerTest, OrdersASaturatedCpuWhoseRateVaries) {
  const auto get_capacity = [](double time_s) { return kPortRate * (1 + (0.3 * std::sin(time_s))); };
  Crowd crowd = make_crowd();
  const double blind_gain = compare_policies(crowd, get_capacity).mean_gain;
  for (FluidConsole& console : crowd) console.is_port_the_cpu = true;
  const Comparison result = compare_policies(crowd, get_capacity);
  EXPECT_GT(result.mean_gain, std::max(1.5, blind_gain));
  EXPECT_LT(result.max_stretch, 1.1);
}

TEST(PortSchedulerTest, UpdatesTheScheduleOfThousandsInTheBackground) {
  constexpr size_t kReportCount = 3000;
  std::vector<std::function<void()>> tasks;
  PortScheduler scheduler(ServicePolicy::kOrdered, 1,
                          [&](std::function<void()> task) { tasks.push_back(std::move(task)); });
  std::vector<FaceReport> reports;
  reports.reserve(kReportCount);
  for (size_t index = 0; index < kReportCount; ++index)
    reports.push_back(make_report({.link_rate = 1e6}, index, 0));
  EXPECT_EQ(scheduler.exchange_reports(TimePoint(1s), 0, reports).size(), kReportCount);
  scheduler.exchange_reports(TimePoint(2s), 0, reports);
  ASSERT_EQ(tasks.size(), 1);
  EXPECT_TRUE(scheduler.is_updating());
  EXPECT_EQ(scheduler.get_status().console_count, 0);
  tasks.front()();
  EXPECT_FALSE(scheduler.is_updating());
  EXPECT_EQ(scheduler.get_status().console_count, kReportCount);
}

TEST(PortSchedulerTest, ReportsTheWholeBacklogOfAFewLargeFetches) {
  PortScheduler scheduler(ServicePolicy::kEqual, 1);
  std::vector<FaceReport> reports;
  reports.reserve(10);
  for (size_t index = 0; index < 10; ++index)
    reports.push_back(make_report({.link_rate = 1e6, .remaining_bytes = index == 0 ? 1e8 : 1e6}, index, 0));
  scheduler.exchange_reports(TimePoint(1s), 0, reports);
  EXPECT_EQ(scheduler.get_status().backlog_bytes, 109'000'000);
  EXPECT_EQ(scheduler.get_status().trusted_backlog_bytes, 13'000'000);
}

TEST(PortSchedulerTest, OrdersAPortWhoseRateNeverSettles) {
  const Comparison result = compare_policies(make_crowd(), [](double time_s) {
    return kPortRate / 2 * (1 + (0.25 * std::sin(1.7 * time_s)) + (0.15 * std::sin(0.6 * time_s)));
  });
  EXPECT_GT(result.mean_gain, 1.4);
  EXPECT_LT(result.max_stretch, 1.05);
}

TEST(PortSchedulerTest, LeavesFullLinksAlone) {
  EXPECT_EQ(compare_policies(make_crowd(), [](double) { return 100 * kPortRate; }).max_stretch, 1);
}

TEST(PortSchedulerTest, SharesEquallyIfTheConsolesHaveOtherLimits) {
  Crowd crowd = make_crowd();
  for (FluidConsole& console : crowd) console.limit_rate = 1e6;
  EXPECT_LT(compare_policies(crowd).max_stretch, 1.05);
}

TEST(PortSchedulerTest, KeepsThePortFullForMinutesIfAllLinkRatesAreOverstated) {
  for (const double rate_ratio : {1.08, 1.15, 1.3}) {
    Crowd crowd = make_crowd();
    for (FluidConsole& console : crowd) {
      console.link_rate /= 5;
      console.limit_rate = console.link_rate / rate_ratio;
    }
    const Comparison result = compare_policies(crowd, [](double) { return kPortRate / 5; });
    EXPECT_GT(result.mean_gain, 1.5) << "rate_ratio " << rate_ratio;
    EXPECT_LT(result.max_stretch, 1.2) << "rate_ratio " << rate_ratio;
  }
}

TEST(PortSchedulerTest, LongFetchesBehindPolicersMeetTheirDeadlines) {
  Crowd crowd = make_crowd();
  for (FluidConsole& console : crowd) {
    if (console.link_rate > 12e6 && console.link_rate < 15e6) console.limit_rate = 2.5e6 / 8;
    console.link_rate /= 8;
  }
  const Comparison result = compare_policies(crowd, [](double) { return kPortRate / 8; });
  EXPECT_GT(result.mean_gain, 1.45);
  EXPECT_LT(result.max_stretch, 1.1);
}

TEST(PortSchedulerTest, UsesARecoveredPortAlthoughAllLinkRatesAreOverstated) {
  Crowd crowd = make_crowd();
  for (FluidConsole& console : crowd) {
    console.link_rate /= 5;
    console.limit_rate = console.link_rate / 1.3;
  }
  const auto get_capacity = [](double time_s) { return kPortRate / (time_s < 30 ? 20 : 5); };
  EXPECT_LT(compare_policies(crowd, get_capacity).max_stretch, 1.2);
}

TEST(PortSchedulerTest, ConsolesBehindPolicersAreLateByAtMostAQuarter) {
  constexpr double kFairRate = kPortRate / kConsoleCount;
  for (const double share_count : {0.5, 0.8, 1.0, 1.2, 1.5, 2.0, 3.0, 4.0}) {
    Crowd crowd = make_crowd();
    for (size_t index = 0; index < crowd.size(); index += 5)
      crowd[index].limit_rate = share_count * kFairRate;
    const Comparison result = compare_policies(crowd);
    EXPECT_GT(result.mean_gain, 1.25) << "share_count " << share_count;
    EXPECT_LT(result.max_stretch, 1.25) << "share_count " << share_count;
  }
}

TEST(PortSchedulerTest, ConsolesOnOneLineDoNotEachCountOnAllOfIt) {
  for (const size_t sibling_count : {2, 4, 6}) {
    Crowd crowd = make_crowd();
    for (size_t index = 0; index < sibling_count; ++index)
      crowd[crowd.size() - 1 - index] = {.link_rate = 8e6, .line_index = 1};
    EXPECT_LT(compare_policies(crowd).max_stretch, 1.15) << "sibling_count " << sibling_count;
  }
}

TEST(PortSchedulerTest, LaterConsoleThatBypassesTheBottleneckKeepsItsRate) {
  for (const double start_time_s : {5.0, 12.0, 40.0}) {
    Crowd crowd = make_crowd();
    crowd.push_back({.link_rate = kPortRate / 8, .bypasses_port = true, .start_time_s = start_time_s});
    EXPECT_LT(compare_policies(crowd).max_stretch, 1.25) << "start_time_s " << start_time_s;
  }
}

TEST(PortSchedulerTest, SharesEquallyWhileTheWorkersWaitForTheirCores) {
  Crowd crowd = make_crowd();
  for (FluidConsole& console : crowd) console.core_wait_load = 0.9;
  EXPECT_EQ(compare_policies(crowd).mean_gain, 1);
}

TEST(PortSchedulerTest, ConsolesWithoutDeclarationsKeepTheirShares) {
  for (const size_t stride : {2, 10}) {
    Crowd crowd = make_crowd();
    for (size_t index = 0; index < crowd.size(); index += stride) crowd[index].declares_demand = false;
    const Comparison result = compare_policies(crowd);
    EXPECT_GT(result.mean_gain, 1.15);
    EXPECT_LT(result.max_stretch, 1.05);
  }
}

// As a console does whose channel switches to a small version.
TEST(PortSchedulerTest, ServesAWaitingConsoleWhoseSizeFallsBelowItsEqualShareSoFar) {
  constexpr double kSwitchTimeSeconds = 20;
  constexpr uint64_t kSmallSizeBytes = 20'000'000;
  Crowd crowd = make_crowd();
  FluidConsole& console = *std::ranges::max_element(crowd, {}, &FluidConsole::link_rate);
  console.remaining_bytes = kSmallSizeBytes;
  console.edit_demand = [](ServiceDemand& demand, double time_s) {
    const uint64_t excess_bytes = time_s < kSwitchTimeSeconds ? 50 * kSmallSizeBytes : 0;
    demand.total_bytes = kSmallSizeBytes + excess_bytes;
    demand.remaining_bytes += excess_bytes;
  };
  const Crowd result = run_crowd(crowd, ServicePolicy::kOrdered, [](double) { return kPortRate; });
  EXPECT_NEAR(result.at(&console - crowd.data()).finish_time_s, kSwitchTimeSeconds + 2, 2);
}

TEST(PortSchedulerTest, FalseDeclarationsDoNotDelayOtherConsoles) {
  const std::vector<std::function<void(ServiceDemand&, double)>> edits{
      [](ServiceDemand& demand, double) { demand.age = kMaxServiceDuration; },
      [](ServiceDemand& demand, double) { demand.total_bytes = demand.remaining_bytes = 1; },
      [](ServiceDemand& demand, double) {
        demand.total_bytes = demand.remaining_bytes = kMaxServiceQuantity;
      },
      [](ServiceDemand& demand, double) {
        demand.console_rate_bps = demand.face_rate_bps = demand.free_rate_bps = 0;
      },
      [](ServiceDemand& demand, double) { demand.free_rate_bps = kMaxServiceQuantity; },
      [](ServiceDemand& demand, double) { demand.is_path_idle = true; },
      [](ServiceDemand& demand, double) { demand.fetch_id = kConsoleCount; },
      [](ServiceDemand& demand, double time_s) {
        demand.fetch_id += kConsoleCount * static_cast<uint64_t>(time_s);
        demand.total_bytes = kMaxServiceQuantity;
      },
      [](ServiceDemand& demand, double time_s) {
        demand.fetch_id += kConsoleCount * static_cast<uint64_t>(time_s);
        demand.total_bytes = demand.remaining_bytes = 10'000'000;
      }};
  for (size_t edit_index = 0; edit_index < edits.size(); ++edit_index) {
    Crowd crowd = make_crowd();
    for (size_t index = 0; index < crowd.size(); index += 10) {
      crowd[index].edit_demand = edits[edit_index];
      crowd[index].honors_waits = false;
    }
    const Comparison result = compare_policies(crowd);
    EXPECT_GT(result.mean_gain, 1.25) << "edit_index " << edit_index;
    EXPECT_LT(result.max_stretch, 1.1) << "edit_index " << edit_index;
  }
}

}  // namespace
}  // namespace rankcast
