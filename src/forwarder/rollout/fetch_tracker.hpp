// The active and completed fetches of a router's clients, by content, as they report them.
#pragma once

#include <map>

#include "forwarder/rollout/worker_samples.hpp"
#include "rollout/speed_histogram.hpp"

namespace rankcast {

struct ContentFetches {
  FetchSpeeds all;
  FetchSpeeds primary;
  double primary_rate_bps = 0;  ///< The sum over the active primary fetches.
  FetchUsage usage;
  TimePoint last_use_time;
};

class FetchTracker {
 public:
  /// The caller has checked that the catalog has the content, unless the report is a kAborted one
  /// without bytes and without a failure.
  void add_report(TimePoint now, const WorkerFaceId& face, const FetchReport& report);

  /// Makes list_contents() return the content, even without a fetch.
  void mark_used(TimePoint now, const ContentId& content_id) { get_history(now, content_id); }

  /// The completed fetches count from the router's start, or since it has forgotten the content.
  [[nodiscard]] std::map<ContentId, ContentFetches> list_contents(TimePoint now) const;

 private:
  struct ActiveFetch {
    FetchReport report;
    TimePoint time;
  };

  ContentFetches& get_history(TimePoint now, const ContentId& content_id);

  std::map<WorkerFaceId, ActiveFetch> active_fetches_;
  std::map<ContentId, ContentFetches> histories_;  ///< Without the active fetches.
};

}  // namespace rankcast
