// The metrics that criteria can name. docs/testbed-reports.md defines them.
#pragma once

#include <span>

#include "testbed/report/fair_time.hpp"
#include "testbed/report/ideal_time.hpp"
#include "testbed/report/schedule_limits.hpp"

namespace rankcast::testbed {

struct MetricInput {
  const Scenario* scenario = nullptr;
  const RunRecord* record = nullptr;
  std::span<const IdealFetch> ideal_fetches;  ///< One per element of RunRecord::clients.
  const FairSchedule* fair_schedule = nullptr;
  const ScheduleLimits* limits = nullptr;
  std::span<const size_t> group_indices;  ///< Empty: all applicable groups.
};

enum class MetricKind : uint8_t {
  kTotal,     ///< One value for the run.
  kPerHost,   ///< Or per link or group.
  kPerEvent,  ///< A correct run can have no samples.
  kResource,  ///< Only real processes have it.
};

struct MetricDefinition {
  std::string_view name;
  MetricKind kind = MetricKind::kTotal;
  std::vector<double> (*collect_samples)(const MetricInput&) = nullptr;
};

std::span<const MetricDefinition> get_metric_definitions();

/// The times of the selected fetches in the run and in both limits. A failed fetch counts as infinite.
struct CrowdTimes {
  double mean_s = 0;
  double pooled_fair_mean_s = 0;
  double ordered_mean_s = 0;

  // From the first arrival to the last completion.
  double duration_s = 0;
  double pooled_fair_duration_s = 0;
};

/// Returns nullopt if no fetch is selected.
std::optional<CrowdTimes> compute_crowd_times(const MetricInput& input);

/// `sorted_samples` must not be empty.
double compute_statistic(std::span<const double> sorted_samples, Statistic statistic);

/// Returns the nearest-rank percentile. `sorted_samples` must not be empty.
double get_percentile(std::span<const double> sorted_samples, size_t per_mille);

/// Returns infinity unless the fetch has succeeded.
double get_completion_time_s(const Scenario& scenario, const ClientRecord& client);
double compute_stretch(const Scenario& scenario, const ClientRecord& client, const IdealFetch& ideal);

/// Returns nullopt if `fair_time_s` is 0, as for an empty object.
std::optional<double> compute_fair_stretch(const Scenario& scenario, const ClientRecord& client,
                                           double fair_time_s);
bool has_expected_outcome(const Scenario& scenario, const ClientRecord& client);

}  // namespace rankcast::testbed
