#include "testbed/report/evaluation.hpp"

#include <algorithm>
#include <future>

namespace rankcast::testbed {
namespace {

constexpr double kMaxUnintendedDropRatio = 0.001;
constexpr double kMaxLagMs = 5;

std::vector<double> collect_sorted_samples(const MetricDefinition& definition, const MetricInput& input) {
  std::vector<double> samples = definition.collect_samples(input);
  std::ranges::sort(samples);
  return samples;
}

/// Without a statistic, every sample must be within the bounds, so the value is the worst sample.
double compute_value(const Criterion& criterion, const std::vector<double>& sorted_samples) {
  if (criterion.statistic) return compute_statistic(sorted_samples, *criterion.statistic);
  const bool is_lowest_worst = !criterion.max || sorted_samples.front() < criterion.min.value_or(-kInfinity);
  return is_lowest_worst ? sorted_samples.front() : sorted_samples.back();
}

CriterionResult evaluate_criterion(const Criterion& criterion, MetricInput input) {
  const auto definition =
      std::ranges::find(get_metric_definitions(), criterion.metric, &MetricDefinition::name);
  RANKCAST_ASSERT(definition != get_metric_definitions().end());
  input.group_indices = criterion.group_indices;
  const std::vector<double> samples = collect_sorted_samples(*definition, input);
  CriterionResult result{.criterion = criterion, .sample_count = samples.size()};
  if (!samples.empty()) {
    const double value = compute_value(criterion, samples);
    result.value = value;
    if (value >= criterion.min.value_or(-kInfinity) && value <= criterion.max.value_or(kInfinity))
      result.status = CriterionStatus::kPassed;
  } else if (definition->kind == MetricKind::kResource && input.record->back_end == BackEnd::kSimulate) {
    result.status = CriterionStatus::kSkipped;
    result.note = "needs real processes";
  } else if (definition->kind == MetricKind::kPerEvent && !criterion.min) {
    result.status = CriterionStatus::kPassed;
    result.note = "no events";
  } else {
    result.note = "no samples";
  }
  return result;
}

}  // namespace

std::vector<std::string> list_invalid_reasons(const EmulatorRecord& emulator) {
  std::vector<std::string> reasons;
  if (static_cast<double>(emulator.unintended_drop_count) >
      kMaxUnintendedDropRatio * static_cast<double>(emulator.packet_count)) {
    reasons.push_back(fmt::format("the emulator dropped {} of {} packets unintentionally; the limit is {}%",
                                  emulator.unintended_drop_count, emulator.packet_count,
                                  100 * kMaxUnintendedDropRatio));
  }
  if (emulator.get_lag_p99_ms() > kMaxLagMs)
    reasons.push_back(fmt::format("the emulator had a p99 lag of {:.1f} ms; the limit is {} ms",
                                  emulator.get_lag_p99_ms(), kMaxLagMs));
  return reasons;
}

const std::vector<double>& Evaluation::get_sorted_samples(std::string_view metric_name) const {
  const auto metric = std::ranges::find(metrics, metric_name, &MetricSamples::name);
  RANKCAST_ASSERT(metric != metrics.end());
  return metric->sorted_samples;
}

Evaluation evaluate_run(const Scenario& scenario, const RunRecord& record) {
  auto limits = std::async(std::launch::async, [&] { return compute_schedule_limits(scenario, record); });
  Evaluation evaluation{.verdict = Verdict::kPassed,
                        .invalid_reasons = list_invalid_reasons(sum_emulators(record.emulators)),
                        .ideal_fetches = compute_ideal_fetches(scenario, record),
                        .fair_schedule = compute_fair_schedule(scenario, record),
                        .limits = limits.get()};
  // The fluid model continues after a timeout, but the links' loads do not.
  if (std::ranges::count(record.clients, Outcome::kUnfinished, &ClientRecord::outcome) > 0) {
    for (std::vector<SaturatedPeriod>& periods : evaluation.fair_schedule.saturated_periods) {
      for (SaturatedPeriod& period : periods)
        period.end_time = std::min(period.end_time, from_seconds(record.end_s));
    }
  }
  const MetricInput input{.scenario = &scenario,
                          .record = &record,
                          .ideal_fetches = evaluation.ideal_fetches,
                          .fair_schedule = &evaluation.fair_schedule,
                          .limits = &evaluation.limits};
  evaluation.crowd_times = compute_crowd_times(input);
  for (const MetricDefinition& definition : get_metric_definitions()) {
    evaluation.metrics.push_back({definition.name, collect_sorted_samples(definition, input)});
  }
  for (const Criterion& criterion : scenario.criteria) {
    evaluation.criteria.push_back(evaluate_criterion(criterion, input));
    if (evaluation.criteria.back().status == CriterionStatus::kFailed) evaluation.verdict = Verdict::kFailed;
  }
  if (!evaluation.invalid_reasons.empty()) evaluation.verdict = Verdict::kInvalidRun;
  return evaluation;
}

}  // namespace rankcast::testbed
