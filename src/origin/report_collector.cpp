#include "origin/report_collector.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

namespace rankcast {
namespace {

/// These end the wait for the first survey: without progress, and in total.
constexpr Duration kFirstSurveyStallTimeout = 10s;
constexpr Duration kFirstSurveyTimeout = 5min;

}  // namespace

void ReportCollector::request_survey() {
  phase_ = Phase::kRequested;
  is_repeat_ = false;
}

bool ReportCollector::wait_for_first_survey() {
  if (phase_ == Phase::kUnused) request_survey();
  return has_first_survey_ended_;
}

uint64_t ReportCollector::get_step_count() const {
  return routing_->get_report_survey_status().step_count + routing_->get_catalog().get_revision();
}

TimePoint ReportCollector::poll(TimePoint now) {
  if (!start_time_) start_time_ = now + kOriginDiscoveryTime;
  if (phase_ == Phase::kUnused) return kNoDeadline;
  const TimePoint deadline = advance_survey(now);
  if (has_first_survey_ended_) return deadline;
  if (std::exchange(step_count_, get_step_count()) != get_step_count()) progress_time_ = now;
  const TimePoint end_time =
      std::min(progress_time_ + kFirstSurveyStallTimeout,
               first_request_time_.emplace(first_request_time_.value_or(now)) + kFirstSurveyTimeout);
  if (!is_finished() && now < end_time) return std::min(deadline, end_time);
  if (!is_finished())
    spdlog::warn("continuing without the reports of these routers: {}", fmt::join(get_router_names(), ", "));
  has_first_survey_ended_ = true;
  return now;
}

TimePoint ReportCollector::advance_survey(TimePoint now) {
  if (phase_ == Phase::kRunning && routing_->get_report_survey_status().is_finished) {
    if (get_router_names().empty() || std::exchange(is_repeat_, true)) {
      phase_ = Phase::kFinished;
      return now;
    }
    // A router that has lost its session reconnects within this time.
    phase_ = Phase::kRequested;
    start_time_ = now + kOriginDiscoveryTime;
  }
  if (phase_ != Phase::kRequested) return kNoDeadline;
  if (const TimePoint start_time = start_time_.value_or(now); now < start_time) return start_time;
  if (routing_->has_loading_logs()) return kNoDeadline;
  phase_ = Phase::kRunning;
  routing_->start_report_survey(now);
  return now;
}

}  // namespace rankcast
