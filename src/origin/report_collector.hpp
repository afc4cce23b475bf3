// Runs a ReportSurvey when a part of the origin needs the reports of all connected routers.
#pragma once

#include "control_plane/routing_agent.hpp"

namespace rankcast {

class ReportCollector {
 public:
  explicit ReportCollector(RoutingAgent& routing) : routing_(&routing) {}

  /// Replaces the survey that is running, so the result covers the routers that are connected from now on.
  void request_survey();
  [[nodiscard]] bool is_finished() const { return phase_ == Phase::kFinished; }

  /// For the decisions that no operator waits for. The first call requests a survey. Returns whether any has
  /// finished in this run of the origin, or has stalled, so that a faulty router causes no outage.
  bool wait_for_first_survey();

  /// Rises while this origin or any router loads a log.
  [[nodiscard]] uint64_t get_step_count() const;

  /// Returns the routers that the survey waits for or, once it has finished, those that it has not heard.
  [[nodiscard]] const std::vector<std::string>& get_router_names() const {
    return routing_->get_report_survey_status().router_names;
  }

  /// Call it after the other calls of a poll. Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  enum class Phase : uint8_t { kUnused, kRequested, kRunning, kFinished };

  TimePoint advance_survey(TimePoint now);

  RoutingAgent* routing_;
  Phase phase_ = Phase::kUnused;
  bool is_repeat_ = false;
  bool has_first_survey_ended_ = false;
  std::optional<TimePoint> start_time_;  ///< The next survey starts no earlier.
  std::optional<TimePoint> first_request_time_;
  std::optional<uint64_t> step_count_;
  TimePoint progress_time_;
};

}  // namespace rankcast
