// Checks a cached generation again when a neighbor reports that its slices failed verification.
// A report proves nothing, so the router drops only what it finds corrupt itself, at a limited rate.
#pragma once

#include <set>

#include "base/metric.hpp"
#include "forwarder/local_fetcher.hpp"

namespace rankcast {

class Reverifier {
 public:
  /// Hashing 256 generations takes about 5% of one second.
  static constexpr size_t kMaxChecksPerSecond = 256;
  static constexpr size_t kMaxChecksPerFacePerSecond = 32;

  Reverifier(ContentStore& store, LocalFetcher& fetcher) : store_(&store), fetcher_(&fetcher) {}

  void handle_notice(TimePoint now, const MismatchNotice& notice, const Manifest& manifest);
  void collect_metrics(MetricList& metrics) const;

 private:
  bool admit_check(TimePoint now, const WorkerFaceId& face);
  void verify_generation(const GenerationKey& key, const Digest& expected_hash);

  ContentStore* store_;
  LocalFetcher* fetcher_;
  std::set<GenerationKey> pending_keys_;
  TimePoint window_end_time_;
  std::multiset<WorkerFaceId> window_checks_;
  uint64_t check_count_ = 0;
  uint64_t corrupt_count_ = 0;
  uint64_t rate_limited_count_ = 0;
};

}  // namespace rankcast
