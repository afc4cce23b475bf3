// Follows a prefetch into all routers through the results of its surveys.
#pragma once

#include <map>

#include "base/result.hpp"
#include "rollout/survey_result.hpp"

namespace rankcast {

struct RouterPrefetchFailure {
  std::string router;
  Error error;
};

class NetworkPrefetch {
 public:
  /// `timeout` is the longest time in which no router makes progress.
  NetworkPrefetch(std::string name, Duration timeout) : name_(std::move(name)), timeout_(timeout) {}

  /// Returns whether the prefetch continues.
  bool add_result(TimePoint now, const SurveyResult& result);

  struct Summary {
    size_t complete_count = 0;
    size_t pending_count = 0;
    uint64_t size_bytes = 0;                      ///< Of the content.
    uint64_t cached_bytes = 0;                    ///< The sum over the routers that are complete or pending.
    std::vector<RouterPrefetchFailure> failures;  ///< Of every router that is not complete.
  };

  /// Describes the last result.
  [[nodiscard]] const Summary& get_summary() const { return summary_; }

 private:
  /// Returns whether the router has cached more than at its previous report.
  bool add_router(const RouterReport& router);

  std::string name_;
  Duration timeout_;
  Summary summary_;
  std::map<NodeId, uint64_t> router_cached_bytes_;
  std::map<NodeId, NodeDescription> answered_routers_;  ///< Of all surveys so far.
  TimePoint deadline_ = kNoDeadline;
  int idle_survey_count_ = 0;
};

}  // namespace rankcast
