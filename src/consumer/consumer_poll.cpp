// The consumer's decisions: starting generations, assigning demand, and delivering results.
#include <utility>

#include "consumer/consumer_implementation.hpp"
#include "consumer/parent_affinity.hpp"

namespace rankcast {
namespace {

// The period at which moves are considered and blocked demand is retried. It is the consumer's only timer.
constexpr Duration kCheckInterval = 10ms;

// After a mismatch one face supplies a whole attempt, and each failure selects the next face.
NextHop* select_single_hop(const GenerationFetch& fetch, std::span<NextHop* const> hops) {
  if (fetch.attempt && !fetch.attempt->sources.empty()) {
    const auto current = std::ranges::find(hops, fetch.attempt->sources.back().face_id, &NextHop::face_id);
    if (current != hops.end()) return *current;
  }
  // A fixed choice would move the demand back and forth between two faces that never answer.
  if (fetch.moved_from) return std::ranges::min(hops, {}, &NextHop::get_latency);
  return hops[(fetch.key.index + fetch.failure_count) % hops.size()];
}

bool is_rejecting_content(const NextHop* hop) {
  return hop->last_nack_reason && covers_content(*hop->last_nack_reason);
}

}  // namespace

Consumer::Implementation::Implementation(FaceTable& faces, ConsumerDelegate& delegate,
                                         const ConsumerOptions& options)
    : faces_(&faces),
      delegate_(&delegate),
      options_(options),
      hops_(faces, delegate),
      requests_(faces),
      verifier_(faces, hops_, counters_),
      fetches_(options.max_active_generations, [this](GenerationFetch& fetch) { release_fetch(fetch); }) {
  faces.add_listener(*this);
  faces.set_slice_handler(*this);
}

void Consumer::Implementation::release_fetch(GenerationFetch& fetch) {
  requests_.remove_requests(fetch);
  verifier_.release_failed_attempt(fetch);
  needs_scheduling_ = true;
}

TimePoint Consumer::Implementation::poll(TimePoint now) {
  last_poll_time_ = now;
  const bool is_check_due = now >= next_check_time_ || has_stale_routes_;
  if (is_check_due || needs_scheduling_ || fetches_.has_update()) {
    hops_.refresh_hops();
    if (std::exchange(has_stale_routes_, false)) refresh_routes();
    if (is_check_due) {
      next_check_time_ = now + kCheckInterval;
      hops_.update_waits(now, requests_.get_requests());
      overcommit_.reserve_decoders(hops_.estimate_repairing_generations());
      for (const GenerationKey& key : std::exchange(blocked_keys_, {})) {
        if (GenerationFetch* fetch = fetches_.find_fetch(key)) fetches_.queue_update(*fetch);
      }
    }
    do {
      while (GenerationFetch* fetch = fetches_.take_update()) update_fetch(now, *fetch);
      start_generations(now);
    } while (fetches_.has_update());
    needs_scheduling_ = false;
    if (is_check_due) run_periodic_check(now);
  }
  if (has_stale_routes_) return now;
  return fetches_.get_contents().empty() ? kNoDeadline : next_check_time_;
}

void Consumer::Implementation::refresh_routes() {
  for (auto& [content_id, content] : fetches_.get_contents()) content.route.reset();
  for (const auto& [tag, request] : requests_.get_requests()) {
    // An answered request depends on no further router, so it cannot be part of a loop.
    if (request.state == OutstandingRequest::State::kAnswered) continue;
    if (std::ranges::count(hops_.get_route(*request.fetch->content).next_hops, request.hop->face_id) == 0)
      requests_.cancel_request(tag);
  }
}

void Consumer::Implementation::run_periodic_check(TimePoint now) {
  const auto list_hops = [this, now](const GenerationFetch& fetch) {
    return hops_.list_usable_hops(now, fetch);
  };
  for (const uint64_t tag : select_requests_to_move(now, requests_.get_requests(), list_hops)) {
    ++requests_.get_request(tag).fetch->move_count;
    requests_.cancel_request(tag);
  }
  while (const auto duplicate = select_duplicate(now, requests_.get_requests(), list_hops)) {
    if (!send_duplicate(now, *duplicate)) break;
  }
  fetches_.remove_idle_contents();
}

bool Consumer::Implementation::send_duplicate(TimePoint now, const Duplicate& duplicate) {
  GenerationFetch& fetch = *duplicate.fetch;
  const Interest interest{.key = fetch.key,
                          .counts = duplicate.counts,
                          .distance = hops_.get_route(*fetch.content).distance,
                          .verified_only = true,
                          .is_urgent = true};
  if (!requests_.send_request(now, fetch, *duplicate.hop, interest)) return false;
  fetch.content->expected_waste_slices += duplicate.expected_waste_slices;
  ++counters_.interests_sent;
  ++counters_.interests_retried;
  return true;
}

void Consumer::Implementation::update_fetch(TimePoint now, GenerationFetch& fetch) {
  if (fetch.cached_page) {
    deliver_generation(now, fetch, fetch.cached_page);
  } else if (fetch.get_ranks() == fetch.full_ranks) {
    requests_.remove_requests(fetch);
    verify_fetch(now, fetch);
  } else if (sum_counts(fetch.get_unassigned_counts()) > 0) {
    assign_urgent_demand(now, fetch);
  } else if (fetch.request_tags.empty()) {
    fetches_.set_stage(fetch, GenerationFetch::Stage::kSettled);
    const GenerationKey key = fetch.key;
    if (fetch.attempt)
      delegate_->handle_partial_generation(now, key, fetch.attempt->decoder.make_partial_generation());
  }
}

void Consumer::Implementation::verify_fetch(TimePoint now, GenerationFetch& fetch) {
  if (!fetch.expected_hash) return;
  const Digest expected_hash = *fetch.expected_hash;
  fetch.attempt->decoded = fetch.attempt->decoder.finish_generation();
  const GenerationVerifier::Outcome outcome = verifier_.verify_generation(now, fetch, expected_hash);
  has_unresolved_mismatch_ = !outcome.is_correct;
  if (outcome.is_correct) {
    progress_time_ = now;
    deliver_generation(now, fetch, fetch.attempt->decoded);
  } else {
    fetches_.queue_update(fetch);
  }
  for (const NextHop* hop : outcome.quarantined_hops) {
    for (const auto& [tag, request] : requests_.get_requests()) {
      if (request.hop == hop) requests_.cancel_request(tag);
    }
    delegate_->handle_quarantine(now, hop->face_id, hop->quarantine_end_time);
  }
}

void Consumer::Implementation::deliver_generation(TimePoint now, GenerationFetch& fetch,
                                                  std::shared_ptr<const Generation> generation) {
  const GenerationKey key = fetch.key;
  const bool is_requested = fetch.is_requested || fetch.is_in_range;
  overcommit_.record_completion(now);
  fetches_.complete_fetch(fetch, generation);
  if (is_requested) delegate_->handle_generation(now, key, std::move(generation));
}

void Consumer::Implementation::assign_urgent_demand(TimePoint now, GenerationFetch& fetch) {
  std::vector<NextHop*> hops = hops_.list_usable_hops(now, fetch);
  if (hops.empty() || now < fetch.retry_time || lacks_decoder(fetch)) {
    const GenerationKey key = fetch.key;
    blocked_keys_.push_back(key);
    const auto nack = fetch.is_requested && !fetch.is_rejection_reported
                          ? hops_.find_common_rejection(now, fetch)
                          : std::nullopt;
    if (!nack) return;
    fetch.is_rejection_reported = true;
    delegate_->handle_generation_rejected(now, key, *nack);
    return;
  }

  if (hops.size() > 1)
    std::erase_if(hops, [&](const NextHop* hop) { return hop->face_id == fetch.moved_from; });
  if (fetch.failure_count > 0) hops = {select_single_hop(fetch, hops)};
  fetch.moved_from.reset();
  send_interests(now, fetch, hops, Priority::kUrgent);
}

bool Consumer::Implementation::lacks_decoder(const GenerationFetch& fetch) const {
  const ContentFetch& content = *fetch.content;
  if (fetch.attempt || !options_.overcommits_decoders ||
      content.active_count <= options_.max_active_generations || content.layout.is_hash_page(fetch.key.index))
    return false;
  const auto has_decoder = [](const auto& entry) { return entry.second.attempt != nullptr; };
  return std::cmp_greater_equal(std::ranges::count_if(content.generations, has_decoder),
                                overcommit_.get_decoder_count());
}

void Consumer::Implementation::start_generations(TimePoint now) {
  auto& contents = fetches_.get_contents();
  auto entry = contents.upper_bound(last_started_content_id_);
  for (size_t skipped_count = 0; skipped_count < contents.size(); ++entry) {
    if (entry == contents.end()) entry = contents.begin();
    if (start_generation(now, entry->second)) {
      last_started_content_id_ = entry->first;
      skipped_count = 0;
    } else {
      ++skipped_count;
    }
  }
}

bool Consumer::Implementation::start_generation(TimePoint now, ContentFetch& content) {
  if (!fetches_.can_start_generation(content, overcommit_.get_extra_count(now, hops_.get_min_rtt())))
    return false;
  std::vector<NextHop*> hops = hops_.list_usable_hops(now, content);
  if (content.pending.empty() && content.ranges.size() == 1)
    remove_late_hops(hops, content.count_unstarted_slices());
  hops = select_hops_for_new_generation(
      std::move(hops), std::max(options_.max_active_generations, overcommit_.get_decoder_count()));
  if (hops.empty()) return false;
  // Rejected demand occupies no window. Without this check each retry during an outage would start another
  // generation, and all of them would be requested at once when the route returns.
  if (content.active_count > 0 && std::ranges::all_of(hops, is_rejecting_content)) return false;
  GenerationFetch& fetch = fetches_.start_generation(content);
  if (faces_->get_options().role == Role::kRouter) {
    if (NextHop* parent = select_preferred_parent(fetch.key, hops)) hops = {parent};
  }
  if (!content.layout.is_hash_page(fetch.key.index)) send_interests(now, fetch, hops, Priority::kNormal);
  return true;
}

void Consumer::Implementation::send_interests(TimePoint now, GenerationFetch& fetch,
                                              std::span<NextHop* const> hops, Priority priority) {
  if (fetch.target_ranks != fetch.full_ranks && has_spare_capacity(hops))
    fetch.target_ranks = fetch.full_ranks;
  const StripeCounts counts = fetch.get_unassigned_counts();
  const bool is_urgent = priority == Priority::kUrgent;
  // Source segments are independent only within one plan for the whole generation.
  const bool is_systematic = counts == fetch.full_ranks && options_.requests_source_segments;
  uint8_t first_segment = 0;
  for (const Assignment& assignment :
       is_urgent ? split_by_finish_time(hops, counts) : split_by_rate(hops, counts)) {
    const Interest interest{fetch.key,
                            assignment.counts,
                            hops_.get_route(*fetch.content).distance,
                            needs_verified_source(now, fetch, *assignment.hop),
                            is_urgent,
                            is_systematic ? std::optional(first_segment) : std::nullopt};
    first_segment += assignment.counts[0];
    if (requests_.send_request(now, fetch, *assignment.hop, interest)) {
      ++counters_.interests_sent;
      counters_.interests_retried += fetch.has_sent_interest ? 1 : 0;
    } else {
      fetch.content->rejections.add_rejection(now, assignment.hop->face_id, {NackReason::kOverloaded, {}});
      blocked_keys_.push_back(fetch.key);
    }
  }
  fetch.has_sent_interest = true;
  fetch.is_rejection_reported = false;
}

// A partial subspace is wasted if it reaches one decoder twice. That cannot happen if it travels one hop,
// over one face, to a node that does not pass it on.
bool Consumer::Implementation::needs_verified_source(TimePoint now, const GenerationFetch& fetch,
                                                     const NextHop& hop) {
  const auto shares_neighbor = [&](FaceId face_id) {
    const NextHop* other = hops_.find_hop(face_id);
    return other != nullptr && other != &hop && other->node_id == hop.node_id;
  };
  return fetch.target_ranks != fetch.full_ranks || fetch.failure_count > 0 ||
         fetch.non_innovative_count > kMaxChanceDependencies || now < hop.verified_only_end_time ||
         std::ranges::any_of(hops_.get_route(*fetch.content).next_hops, shares_neighbor);
}

}  // namespace rankcast
