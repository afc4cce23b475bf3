#include "testbed/report/fair_time.hpp"

#include <algorithm>

#include "testbed/report/fair_rates.hpp"

namespace rankcast::testbed {
namespace {

class InterfaceFairness final : public SharingPolicy {
 public:
  InterfaceFairness(const CapacityModel& capacities, FairSchedule& schedule)
      : capacities_(&capacities), schedule_(&schedule) {}

  Duration assign_rates(std::vector<FluidClient>& clients, Duration time) override {
    time_ = time;
    saturated_links_ = FairRates(*capacities_, time, FairnessUnit::kInterface, clients, saturated_sets_)
                           .list_saturated_links();
    return Duration::max();
  }

  void handle_step_end(Duration end_time) override {
    for (const size_t link_index : saturated_links_) record_saturation(link_index, end_time);
  }

 private:
  void record_saturation(size_t link_index, Duration end_time) {
    const double capacity_bps = capacities_->get_shared_capacity(link_index, time_).rate_bps;
    if (capacity_bps <= 0) return;
    const double rate_bps =
        capacity_bps / capacities_->get_egress_delivery_ratio(link_index) /
        (1 - capacities_->get_scenario().shared_links[link_index].parameters.downlink.loss_rate);
    std::vector<SaturatedPeriod>& periods = schedule_->saturated_periods[link_index];
    if (periods.empty() || periods.back().end_time != time_ || periods.back().rate_bps != rate_bps)
      periods.push_back({.start_time = time_, .rate_bps = rate_bps});
    periods.back().end_time = end_time;
  }

  const CapacityModel* capacities_;
  FairSchedule* schedule_;
  Duration time_{};
  std::set<EgressSet> saturated_sets_;
  std::set<size_t> saturated_links_;
};

}  // namespace

FairSchedule compute_fair_schedule(const Scenario& scenario, const RunRecord& record,
                                   double relative_tolerance) {
  FairSchedule schedule;
  schedule.saturated_periods.resize(scenario.shared_links.size());
  CapacityModel capacities(scenario, record, PrivateLinkShare::kFair);
  schedule.fair_times_s =
      run_fluid_model(capacities, record, FluidScope::kHomeRegion, relative_tolerance,
                      [&] { return std::make_unique<InterfaceFairness>(capacities, schedule); });
  return schedule;
}

std::optional<double> compute_utilization(const LinkLoad& load, std::span<const SaturatedPeriod> periods) {
  struct Coverage {
    Duration duration{};
    double capacity_bytes = 0;
  };
  std::map<size_t, Coverage> intervals;
  for (const SaturatedPeriod& period : periods) {
    for (Duration time = period.start_time; time < period.end_time;) {
      const Duration duration =
          std::min(period.end_time - time, kLinkLoadInterval - (time % kLinkLoadInterval));
      Coverage& coverage = intervals[static_cast<size_t>(time / kLinkLoadInterval)];
      coverage.duration += duration;
      coverage.capacity_bytes += period.rate_bps * to_seconds(duration) / 8;
      time += duration;
    }
  }
  double capacity_bytes = 0;
  uint64_t transmitted_bytes = 0;
  for (const auto& [interval_index, coverage] : intervals) {
    if (coverage.duration < kLinkLoadInterval) continue;
    capacity_bytes += coverage.capacity_bytes;
    const size_t index = interval_index - load.first_interval_index;
    if (index < load.transmitted_bytes.size()) transmitted_bytes += load.transmitted_bytes[index];
    if (index < load.tcp_flow_bytes.size()) transmitted_bytes += load.tcp_flow_bytes[index];
  }
  if (capacity_bytes <= 0) return std::nullopt;
  return static_cast<double>(transmitted_bytes) / capacity_bytes;
}

}  // namespace rankcast::testbed
