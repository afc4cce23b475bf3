// Answers surveys with the router's cache share, fetches and limit, and exports the same per name as metrics.
// It runs on the thread of worker 0.
#pragma once

#include "discovery/load_meter.hpp"
#include "forwarder/prefetch_service.hpp"
#include "forwarder/rollout/fetch_tracker.hpp"
#include "names/catalog_listing.hpp"
#include "rollout/router_status.hpp"
#include "rollout/survey_relay.hpp"

namespace rankcast {

class RolloutMonitor {
 public:
  /// `disk_cache` is nullptr if the router has none.
  RolloutMonitor(FaceTable& faces, const Catalog& catalog, const ContentStore& store,
                 const DiskCache* disk_cache, const LoadMeter& load_meter, PrefetchService& prefetch_service);

  void set_unresolved_peer_count(size_t count) { relay_.set_unresolved_peer_count(count); }
  void add_report(TimePoint now, const FetchReportMessage& message);
  void add_sample(TimePoint now, const StarvationSample& sample);

  /// Call it before PrefetchService::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now) { return relay_.poll(now); }
  void collect_metrics(MetricList& metrics) const { relay_.collect_metrics(metrics); }

  /// Adds the series of the most used names that `audience` may list. It searches the caches, so it is slower
  /// than collect_metrics().
  void collect_name_metrics(TimePoint now, ListingAudience audience, MetricList& metrics) const;

 private:
  Bytes answer_survey(TimePoint now, const SurveyRequest& request);

  /// Sets the content's fields. With more generations than `max_lookup_count`, `cached_bytes` is an estimate.
  void measure_cached_share(const ManifestList& manifests, size_t max_lookup_count,
                            RouterStatus& status) const;

  /// Needs the content's fields.
  void measure_limit(TimePoint now, RouterStatus& status) const;

  const Catalog* catalog_;
  const ContentStore* store_;
  const DiskCache* disk_cache_;
  const LoadMeter* load_meter_;
  PrefetchService* prefetch_service_;
  SurveyRelay relay_;
  FetchTracker fetches_;
  FetchUsage total_usage_;  ///< Also of the fetches whose content is unknown or forgotten.

  // The sums of the samples, which decay exponentially.
  double face_weight_ = 0;
  double starved_face_weight_ = 0;
  TimePoint sample_time_;
};

}  // namespace rankcast
