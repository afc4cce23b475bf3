#include "consumer/consumer.hpp"

#include "consumer/consumer_implementation.hpp"

namespace rankcast {

Consumer::Consumer(FaceTable& faces, ConsumerDelegate& delegate, const ConsumerOptions& options)
    : implementation_(std::make_unique<Implementation>(faces, delegate, options)) {}

Consumer::~Consumer() = default;

void Consumer::request_generation(const std::shared_ptr<const Manifest>& manifest, GenerationIndex index,
                                  std::optional<StripeCounts> required_ranks, size_t queue_position) {
  FetchTable& fetches = implementation_->fetches_;
  GenerationFetch& fetch =
      fetches.find_or_add_fetch(fetches.find_or_add_content(manifest), index, queue_position);
  fetch.is_requested = true;
  const StripeCounts previous_ranks = fetch.target_ranks;
  const StripeCounts ranks = required_ranks.value_or(fetch.full_ranks);
  for (size_t stripe = 0; stripe < kStripeCount; ++stripe) {
    fetch.target_ranks[stripe] = std::clamp(ranks[stripe], previous_ranks[stripe], fetch.full_ranks[stripe]);
  }
  const bool is_suspended = fetch.stage == GenerationFetch::Stage::kSuspended;
  if (fetch.target_ranks == previous_ranks && !is_suspended) return;
  if (is_suspended || fetch.stage == GenerationFetch::Stage::kSettled)
    fetches.set_stage(fetch, GenerationFetch::Stage::kActive);
  fetches.queue_update(fetch);
  implementation_->needs_scheduling_ = true;
}

void Consumer::request_range(const std::shared_ptr<const Manifest>& manifest, GenerationIndex begin,
                             GenerationIndex end) {
  if (begin >= end) return;
  ContentFetch& content = implementation_->fetches_.find_or_add_content(manifest);
  content.ranges.push_back({begin, end});
  content.range_bytes =
      std::min(manifest->size_bytes, content.range_bytes + ((end - begin) * kGenerationBytes));
  implementation_->needs_scheduling_ = true;
}

void Consumer::pause_ranges(const ContentId& content_id) {
  if (ContentFetch* content = implementation_->fetches_.find_content(content_id)) content->is_paused = true;
}

void Consumer::resume_ranges(const ContentId& content_id) {
  if (ContentFetch* content = implementation_->fetches_.find_content(content_id);
      content != nullptr && content->is_paused) {
    content->is_paused = false;
    implementation_->needs_scheduling_ = true;
  }
}

void Consumer::suspend_generation(const GenerationKey& key) {
  GenerationFetch* fetch = implementation_->fetches_.find_fetch(key);
  if (fetch == nullptr || fetch->stage == GenerationFetch::Stage::kSettled) return;
  if (!fetch->attempt || fetch->content->layout.is_hash_page(key.index)) {
    cancel_generation(key);
    return;
  }
  implementation_->requests_.remove_requests(*fetch);
  implementation_->fetches_.set_stage(*fetch, GenerationFetch::Stage::kSuspended);
  implementation_->needs_scheduling_ = true;
}

void Consumer::cancel_generation(const GenerationKey& key) {
  if (GenerationFetch* fetch = implementation_->fetches_.find_fetch(key)) {
    fetch->is_requested = false;
    implementation_->fetches_.remove_fetch_if_unused(*fetch);
  }
}

void Consumer::cancel_content(const ContentId& content_id) {
  if (ContentFetch* content = implementation_->fetches_.find_content(content_id))
    implementation_->fetches_.remove_content(*content);
}

void Consumer::invalidate_routes() { implementation_->has_stale_routes_ = true; }
TimePoint Consumer::poll(TimePoint now) { return implementation_->poll(now); }
TimePoint Consumer::get_last_progress_time() const { return implementation_->progress_time_; }

NextHopStatus Consumer::get_next_hop_status(FaceId face_id) const {
  const NextHop* hop = implementation_->hops_.find_hop(face_id);
  if (hop == nullptr) return {};
  return {hop->last_nack_reason, implementation_->last_poll_time_ < hop->quarantine_end_time,
          hop->innovative_slice_count, hop->dependent_slice_count, hop->last_innovative_slice_time};
}

const ConsumerCounters& Consumer::get_counters() const { return implementation_->counters_; }

void Consumer::collect_metrics(MetricList& metrics) const {
  const ConsumerCounters& counters = get_counters();
  metrics.add_counter("rankcast_slices_received_total", "Slices received.", counters.slices_received);
  metrics.add_counter("rankcast_slices_non_innovative_total", "Received slices that added no rank.",
                      counters.slices_non_innovative);
  metrics.add_counter("rankcast_slices_corrupt_total", "Received slices that were identified as wrong.",
                      counters.slices_corrupt);
  metrics.add_counter("rankcast_interests_sent_total", "Interests sent upstream.", counters.interests_sent);
  metrics.add_counter("rankcast_interests_retried_total",
                      "Interests sent after the first ones for a generation.", counters.interests_retried);
  metrics.add_counter("rankcast_generations_verified_total", "Decoded generations that matched their hashes.",
                      counters.generations_verified);
  metrics.add_counter("rankcast_verification_failures_total",
                      "Decoded generations that did not match their hashes.", counters.verification_failures);
  metrics.add_counter("rankcast_quarantines_total", "Quarantines of faces that sent wrong slices.",
                      counters.quarantines);
  metrics.add_gauge("rankcast_active_generations", "Generations that are being received.",
                    implementation_->fetches_.get_active_count());
}

}  // namespace rankcast
