#include "consumer/interest_sender.hpp"

#include <utility>

namespace rankcast {
namespace {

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

}  // namespace

void InterestSender::send_interests(TimePoint now, GenerationFetch& fetch, std::span<NextHop* const> hops,
                                    Priority priority) {
  if (fetch.target_ranks != fetch.full_ranks && has_spare_capacity(hops))
    fetch.target_ranks = fetch.full_ranks;
  const StripeCounts counts = fetch.get_unassigned_counts();
  const bool is_urgent = priority == Priority::kUrgent;
  // Source segments are independent only within one plan for the whole generation.
  const bool is_systematic = counts == fetch.full_ranks && tables_->options.requests_source_segments;
  uint8_t first_segment = 0;
  for (const Assignment& assignment :
       is_urgent ? split_by_finish_time(hops, counts) : split_by_rate(hops, counts)) {
    const Interest interest{fetch.key,
                            assignment.counts,
                            tables_->hops.get_route(*fetch.content).distance,
                            needs_verified_source(now, fetch, *assignment.hop),
                            is_urgent,
                            is_systematic ? std::optional(first_segment) : std::nullopt};
    first_segment += assignment.counts[0];
    if (tables_->requests.send_request(now, fetch, *assignment.hop, interest)) {
      ++tables_->counters.interests_sent;
      tables_->counters.interests_retried += fetch.has_sent_interest ? 1 : 0;
    } else {
      fetch.content->rejections.add_rejection(now, assignment.hop->face_id, {NackReason::kOverloaded, {}});
      blocked_keys_.push_back(fetch.key);
    }
  }
  fetch.has_sent_interest = true;
  fetch.is_rejection_reported = false;
}

void InterestSender::assign_urgent_demand(TimePoint now, GenerationFetch& fetch) {
  std::vector<NextHop*> hops = tables_->hops.list_usable_hops(now, fetch);
  if (hops.empty() || now < fetch.retry_time || tables_->fetches.lacks_decoder(fetch)) {
    const GenerationKey key = fetch.key;
    blocked_keys_.push_back(key);
    const auto nack = fetch.is_requested && !fetch.is_rejection_reported
                          ? tables_->hops.find_common_rejection(now, fetch)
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

bool InterestSender::send_duplicate(TimePoint now, const Duplicate& duplicate) {
  GenerationFetch& fetch = *duplicate.fetch;
  const Interest interest{.key = fetch.key,
                          .counts = duplicate.counts,
                          .distance = tables_->hops.get_route(*fetch.content).distance,
                          .verified_only = true,
                          .is_urgent = true};
  if (!tables_->requests.send_request(now, fetch, *duplicate.hop, interest)) return false;
  fetch.content->expected_waste_slices += duplicate.expected_waste_slices;
  ++tables_->counters.interests_sent;
  ++tables_->counters.interests_retried;
  return true;
}

void InterestSender::retry_blocked_fetches() {
  for (const GenerationKey& key : std::exchange(blocked_keys_, {})) {
    if (GenerationFetch* fetch = tables_->fetches.find_fetch(key)) tables_->fetches.queue_update(*fetch);
  }
}

// A partial subspace is wasted if it reaches one decoder twice. That cannot happen if it travels one hop,
// over one face, to a node that does not pass it on.
bool InterestSender::needs_verified_source(TimePoint now, const GenerationFetch& fetch, const NextHop& hop) {
  const auto shares_neighbor = [&](FaceId face_id) {
    const NextHop* other = tables_->hops.find_hop(face_id);
    return other != nullptr && other != &hop && other->node_id == hop.node_id;
  };
  return fetch.target_ranks != fetch.full_ranks || fetch.failure_count > 0 ||
         fetch.non_innovative_count > kMaxChanceDependencies || now < hop.verified_only_end_time ||
         std::ranges::any_of(tables_->hops.get_route(*fetch.content).next_hops, shares_neighbor);
}

}  // namespace rankcast
