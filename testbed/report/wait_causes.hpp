// Divides each fetch's time into what its own links needed, and what they were idle for.
// docs/testbed-reports.md defines the causes.
#pragma once

#include "testbed/report/capacity_model.hpp"

namespace rankcast::testbed {

/// If several apply at once, the first one counts.
enum class TimeUse : uint8_t {
  kOwnLinks,
  kStartup,
  kInstallation,
  kQueued,
  kFault,
  kSharedLink,
  kPort,
  kUpstream,
  kOther,
};
inline constexpr size_t kTimeUseCount = static_cast<size_t>(TimeUse::kOther) + 1;

/// Seconds, indexed by TimeUse.
using TimeUses = std::array<double, kTimeUseCount>;

std::string_view describe_time_use(TimeUse use);

/// For each interval of kSeriesIntervalS, whether a condition held.
class ConditionTimeline {
 public:
  void append_interval(bool is_met) { counts_.push_back(counts_.back() + (is_met ? 1 : 0)); }
  [[nodiscard]] size_t get_interval_count() const { return counts_.size() - 1; }

  /// Returns the fraction of the time in which it held. `start_s` must be less than `end_s`.
  [[nodiscard]] double get_share(double start_s, double end_s) const {
    return (integrate_to(end_s) - integrate_to(start_s)) / (end_s - start_s);
  }

 private:
  [[nodiscard]] double integrate_to(double time_s) const;

  std::vector<uint32_t> counts_{0};  ///< Over the first i intervals.
};

class WaitCauses {
 public:
  /// Both must outlive it.
  WaitCauses(const Scenario& scenario, const RunRecord& record);

  /// Returns the uses of the time from the client's arrival to its end, or to `max_time_s`.
  [[nodiscard]] TimeUses divide_time(const ClientRecord& client, double max_time_s = kInfinity) const;

  /// Returns the fraction of the time in which the ports were full, from their first packets to `end_s`.
  [[nodiscard]] std::optional<double> compute_full_port_share(double end_s) const;

 private:
  void append_interval(const CapacityModel& capacities, size_t interval_index);

  /// Returns the fraction of the time in which each cause held, weighted by the client's bytes on each path.
  [[nodiscard]] TimeUses measure_causes(const ClientRecord& client, double start_s, double end_s) const;

  const Scenario* scenario_;
  const RunRecord* record_;
  std::vector<ConditionTimeline> full_links_;      ///< By shared link.
  std::vector<ConditionTimeline> failed_nodes_;    ///< By node.
  std::vector<ConditionTimeline> fetching_nodes_;  ///< By node.
};

}  // namespace rankcast::testbed
