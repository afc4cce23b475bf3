// Judges a run: its metrics, its criteria and its validity.
#pragma once

#include "testbed/report/metrics.hpp"

namespace rankcast::testbed {

/// Each value is the exit code of rankcast-testbed.
enum class Verdict : uint8_t { kPassed = 0, kFailed = 1, kInvalidRun = 3 };

/// kSkipped: the back end cannot measure the metric.
enum class CriterionStatus : uint8_t { kPassed, kFailed, kSkipped };

struct CriterionResult {
  Criterion criterion;
  std::optional<double> value;
  CriterionStatus status = CriterionStatus::kFailed;
  size_t sample_count = 0;
  std::string note;  ///< Why there is no value.
};

struct MetricSamples {
  std::string_view name;
  std::vector<double> sorted_samples;
};

struct Evaluation {
  Verdict verdict = Verdict::kFailed;
  std::vector<std::string> invalid_reasons;
  std::vector<CriterionResult> criteria;
  std::vector<MetricSamples> metrics;     ///< All metrics, over all applicable groups.
  std::vector<IdealFetch> ideal_fetches;  ///< One per element of RunRecord::clients.
  FairSchedule fair_schedule;
  ScheduleLimits limits;
  std::optional<CrowdTimes> crowd_times;

  [[nodiscard]] const std::vector<double>& get_sorted_samples(std::string_view metric_name) const;
};

/// Returns one description per limit of a valid run that `emulator` exceeds.
std::vector<std::string> list_invalid_reasons(const EmulatorRecord& emulator);

Evaluation evaluate_run(const Scenario& scenario, const RunRecord& record);

}  // namespace rankcast::testbed
