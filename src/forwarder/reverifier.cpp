#include "forwarder/reverifier.hpp"

#include <spdlog/spdlog.h>

namespace rankcast {

void Reverifier::handle_notice(TimePoint now, const MismatchNotice& notice, const Manifest& manifest) {
  if (pending_keys_.contains(notice.key)) return;
  if (!admit_check(now, notice.face)) {
    ++rate_limited_count_;
    return;
  }
  pending_keys_.insert(notice.key);
  fetcher_->fetch_expected_hash(now, manifest, notice.key.index,
                                [this, key = notice.key](TimePoint, const std::optional<Digest>& hash) {
                                  pending_keys_.erase(key);
                                  if (hash) verify_generation(key, *hash);
                                });
}

bool Reverifier::admit_check(TimePoint now, const WorkerFaceId& face) {
  if (now >= window_end_time_) {
    window_end_time_ = now + 1s;
    window_checks_.clear();
  }
  if (std::max(window_checks_.size(), pending_keys_.size()) >= kMaxChecksPerSecond ||
      window_checks_.count(face) >= kMaxChecksPerFacePerSecond) {
    return false;
  }
  window_checks_.insert(face);
  return true;
}

void Reverifier::verify_generation(const GenerationKey& key, const Digest& expected_hash) {
  const GenerationPointer generation = store_->find_generation(0, key);
  if (!generation) return;
  ++check_count_;
  if (compute_sha256(generation->get_bytes()) == expected_hash) return;
  spdlog::error("generation {} of content {} is corrupt in memory; removing it from the cache", key.index,
                to_string(key.content_id));
  ++corrupt_count_;
  store_->remove_generation(key);
}

void Reverifier::collect_metrics(MetricList& metrics) const {
  metrics.add_counter("rankcast_reverifications_total", "Generations checked again after a mismatch report.",
                      check_count_);
  metrics.add_counter("rankcast_cache_corrupt_total", "Generations in memory that failed re-verification.",
                      corrupt_count_);
  metrics.add_drop_counter("mismatch_report_rate", rate_limited_count_);
}

}  // namespace rankcast
