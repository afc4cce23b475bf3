#include "consumer/interest_sender.hpp"

#include <cmath>
#include <ranges>
#include <utility>

namespace rankcast {
namespace {

// The rounds of repairs are a small part of a larger fetch, even at 1 Gbit/s (journal/loss-repair.md).
constexpr uint64_t kMaxLatencyBoundBytes = 128 << 20;

// Spare slices in advance are measured only at 10% loss, where fetches took over twice their time without
// them.
constexpr double kMinSpareLossRate = 0.05;

// A shorter wait is usually the round trip to an origin, and not a queue.
constexpr Duration kMinReservedWait = 250ms;

bool is_latency_bound(const GenerationFetch& fetch, HopSpan hops) {
  const uint64_t range_bytes = fetch.content->range_bytes;
  return (fetch.has_latency_bound_demand || (range_bytes > 0 && range_bytes <= kMaxLatencyBoundBytes)) &&
         has_spare_capacity(hops);
}

// A long wait then shows distance, not saturation. Below full rank, each dependent slice would repeat it.
bool is_short_fetch_in_startup(const GenerationFetch& fetch, HopSpan hops) {
  return fetch.has_latency_bound_demand &&
         std::ranges::all_of(hops, [](const NextHop* hop) { return hop->link.is_in_startup; });
}

// After a mismatch one face supplies a whole attempt, and each failure selects the next face.
NextHop* select_single_hop(const GenerationFetch& fetch, HopSpan hops) {
  // Any other choice could move the demand back and forth between two slow faces, beside an idle fast one.
  if (const auto target = std::ranges::find(hops, fetch.move_target, &NextHop::face_id); target != hops.end())
    return *target;
  if (fetch.attempt && !fetch.attempt->sources.empty()) {
    const auto current = std::ranges::find(hops, fetch.attempt->sources.back().face_id, &NextHop::face_id);
    if (current != hops.end()) return *current;
  }
  // A fixed choice would move the demand back and forth between two faces that never answer.
  if (fetch.moved_from) return std::ranges::min(hops, {}, &NextHop::get_latency);
  return hops[(fetch.key.index + fetch.failure_count) % hops.size()];
}

}  // namespace

void InterestSender::send_interests(TimePoint now, GenerationFetch& fetch, HopList hops,
                                    RequestPriority priority) {
  hops = strategy_->select_sources(fetch, std::move(hops));
  if (fetch.target_ranks != fetch.full_ranks) {
    if (can_fill_generations(hops) || is_short_fetch_in_startup(fetch, hops)) {
      if (strategy_->should_fill_generations(*fetch.content)) fetch.target_ranks = fetch.full_ranks;
    } else if (priority == RequestPriority::kNormal) {
      // Each parent may fetch the whole generation for its share, over an upstream that is saturated.
      hops = {select_least_loaded_hop(hops)};
    }
  }
  const StripeCounts counts = fetch.get_unassigned_counts();
  const bool is_urgent = priority == RequestPriority::kUrgent;
  // Source segments are independent only within one plan for the whole generation.
  const bool is_systematic = counts == fetch.full_ranks && tables_->options.requests_source_segments;
  const bool needs_spare_slices = is_latency_bound(fetch, hops);
  const bool is_memory_bound = is_memory_full() && can_fill_generations(hops);
  uint8_t first_segment = 0;
  for (const Assignment& assignment :
       is_urgent ? split_by_finish_time(fetch, hops, counts) : split_by_rate(hops, counts)) {
    const Interest interest{.key = fetch.key,
                            .counts = assignment.counts,
                            .verified_only = needs_verified_source(now, fetch, *assignment.hop),
                            .is_urgent = is_urgent,
                            .first_segment = is_systematic ? std::optional(first_segment) : std::nullopt,
                            .is_relayed = fetch.target_ranks != fetch.full_ranks,
                            .is_latency_bound = needs_spare_slices,
                            .is_memory_bound = is_memory_bound};
    first_segment += assignment.counts[0];
    if (!send_interest(now, fetch, *assignment.hop, interest)) {
      fetch.content->rejections.add_rejection(now, assignment.hop->face_id, {NackReason::kOverloaded, {}});
      blocked_keys_.push_back(fetch.key);
    }
  }
  if (is_memory_bound && is_systematic && !fetch.has_sent_interest && strategy_->has_competing_requesters())
    request_spare_slices(now, fetch, *select_least_loaded_hop(hops));
  fetch.has_sent_interest = true;
  fetch.last_interest_time = now;
}

// A round of repairs would hold the generation's memory for another round trip, while the link has room.
void InterestSender::request_spare_slices(TimePoint now, GenerationFetch& fetch, NextHop& hop) {
  if (hop.link.loss_rate < kMinSpareLossRate ||
      hop.smoothed_rtt < hop.get_transfer_time(sum_counts(fetch.full_ranks)))
    return;
  // These slices are urgent, so they would pass those of a stalled console. In start-up the room is unknown.
  if (hop.expedited_slices > 0 || hop.link.is_in_startup || hop.is_quarantined(now)) return;
  StripeCounts counts = fetch.full_ranks;
  for (uint8_t& count : counts) {
    // The mean loss of a stripe plus two standard deviations.
    const double loss_count = count * hop.link.loss_rate;
    count =
        static_cast<uint8_t>(std::min<double>(count, std::ceil(loss_count + (2 * std::sqrt(loss_count)))));
  }
  send_duplicate(now, {&fetch, &hop, counts});
}

bool InterestSender::is_memory_full() const {
  const ForwardingContext* context = tables_->options.forwarding_context;
  return context != nullptr
             ? context->has_queued_misses()
             : tables_->fetches.get_active_count() >= tables_->fetches.get_max_active_generations();
}

bool InterestSender::send_interest(TimePoint now, GenerationFetch& fetch, NextHop& hop, Interest interest,
                                   RequestKind kind) {
  const std::optional<WaitLevel> level = strategy_->find_wait_level(fetch, hop.face_id);
  if (!level) return false;
  interest.distance = level->distance;
  interest.detour_budget = level->detour_budget;
  interest.is_expedited = fetch.is_expedited;
  interest.weight = strategy_->get_weight(*fetch.content, *level);
  if (!tables_->requests.send_request(now, fetch, hop, interest, kind)) return false;
  ++tables_->counters.interests_sent;
  tables_->counters.interests_retried += fetch.has_sent_interest ? 1 : 0;
  return true;
}

void InterestSender::assign_urgent_demand(TimePoint now, GenerationFetch& fetch) {
  HopList hops = strategy_->select_hops(now, fetch);
  if (hops.empty() || now < fetch.retry_time) {
    const GenerationKey key = fetch.key;
    blocked_keys_.push_back(key);
    if (const auto nack = fetch.is_requested ? find_common_rejection(now, fetch) : std::nullopt)
      delegate_->handle_generation_rejected(now, key, *nack);
    return;
  }

  if (must_wait_for_window(fetch, hops)) {
    tables_->fetches.requeue_fetch(fetch);
    return;
  }
  tables_->fetches.set_stage(fetch, GenerationFetch::Stage::kActive);
  if (hops.size() > 1)
    std::erase_if(hops, [&](const NextHop* hop) { return hop->face_id == fetch.moved_from; });
  if (fetch.failure_count > 0) hops = {select_single_hop(fetch, hops)};
  // Each urgent generation would reopen the window for the next, while the expedited one never arrives.
  const bool is_behind_expedited_request =
      !fetch.is_expedited && is_bulk_demand(fetch) &&
      std::ranges::any_of(hops, [](const NextHop* hop) { return hop->expedited_slices > 0; });
  fetch.moved_from.reset();
  fetch.move_target.reset();
  // One repetition identifies a corrupting neighbor. A series of urgent ones would delay small objects.
  const bool is_backlog = fetch.failure_count > 0 && strategy_->has_competing_requesters() &&
                          !fetch.content->is_small() &&
                          hops.front()->urgent_slices >= sum_counts(fetch.full_ranks);
  send_interests(
      now, fetch, hops,
      is_backlog || is_behind_expedited_request ? RequestPriority::kNormal : RequestPriority::kUrgent);
}

std::optional<Nack> InterestSender::find_common_rejection(TimePoint now, const GenerationFetch& fetch) {
  std::optional<Nack> nack;
  for (const FaceId face_id : tables_->hops.get_route(*fetch.content).next_hops) {
    if (const auto* rejection = fetch.find_rejection(now, face_id)) {
      nack = rejection->nack;
    } else if (strategy_->find_wait_level(fetch, face_id)) {
      return std::nullopt;
    }
  }
  if (!strategy_->select_hops(now, fetch).empty()) return std::nullopt;
  return nack ? nack : strategy_->find_unreachable_nack(now, fetch);
}

// After a failover, a quarantine or a series of Nacks, a router would otherwise send its whole backlog to one
// neighbor, where no turn, weight or small object can pass it. A move has checked the window of its target.
bool InterestSender::must_wait_for_window(const GenerationFetch& fetch, HopSpan hops) {
  ContentFetch& content = *fetch.content;
  const auto has_room = [&](const NextHop* hop) {
    return hop->has_open_window() &&
           (hop->face_id != fetch.moved_from || tables_->hops.is_next_hop(content, hop->face_id));
  };
  return is_bulk_demand(fetch) && std::ranges::none_of(hops, has_room) &&
         strategy_->needs_window(content, hops);
}

bool InterestSender::is_bulk_demand(const GenerationFetch& fetch) const {
  return strategy_->has_competing_requesters() && !fetch.content->is_small() &&
         !fetch.content->layout.is_hash_page(fetch.key.index) && fetch.failure_count == 0 &&
         !fetch.move_target && sum_counts(fetch.get_unassigned_counts()) >= kStripeCount;
}

bool InterestSender::send_duplicate(TimePoint now, const Duplicate& duplicate) {
  GenerationFetch& fetch = *duplicate.fetch;
  const Interest interest{
      .key = fetch.key, .counts = duplicate.counts, .verified_only = true, .is_urgent = true};
  if (!send_interest(now, fetch, *duplicate.hop, interest)) return false;
  fetch.content->expected_waste_slices += duplicate.expected_waste_slices;
  return true;
}

// Both hops can wait for the same bottleneck, where moves alone would keep every request at the end of a
// queue. The oldest request of a hop therefore leaves a reservation, which stays until its generation has
// arrived.
void InterestSender::move_request(TimePoint now, const Move& move) {
  const OutstandingRequest& request = tables_->requests.get_request(move.tag);
  GenerationFetch& fetch = *request.fetch;
  if (!tables_->hops.is_next_hop(*fetch.content, move.target->face_id) && !fetch.is_ready_at(*move.target)) {
    send_reservation(now, fetch, *move.target);
    return;
  }
  const Duration wait = request.get_wait(now);
  if (wait <
      move.target->quarantine.get_min_wait_before_move(now, request.hop->quarantine, fetch.failure_count))
    return;
  // A move to a quarantined hop is likely to fail, and any request can be the one that its hop has expedited.
  const bool is_likely_to_return =
      move.target->is_quarantined(now) && request.state == OutstandingRequest::State::kWaiting;
  if (wait >= kMinReservedWait &&
      (is_likely_to_return || tables_->requests.is_oldest_waiting_request(move.tag)))
    send_reservation(now, fetch, *request.hop);
  ++fetch.move_count;
  fetch.move_target = move.target->face_id;
  tables_->requests.cancel_request(now, move.tag);
}

void InterestSender::expedite_requests(TimePoint now, GenerationFetch& fetch) {
  for (const uint64_t tag : std::vector(fetch.request_tags)) {
    const OutstandingRequest& request = tables_->requests.get_request(tag);
    if (request.is_expedited || request.is_cancelled ||
        request.state == OutstandingRequest::State::kAnswered || fetch.is_held_by(*request.hop))
      continue;
    if (fetch.find_rejection(now, request.hop->face_id) == nullptr) {
      send_reservation(now, fetch, *request.hop);
    } else {
      // A hop can reject the reservation and keep the request, so no later event would update the fetch.
      blocked_keys_.push_back(fetch.key);
    }
  }
}

void InterestSender::send_reservation(TimePoint now, GenerationFetch& fetch, NextHop& hop) {
  const auto is_reservation = [&](uint64_t tag) {
    const OutstandingRequest& request = tables_->requests.get_request(tag);
    return request.hop == &hop && request.kind == RequestKind::kReservation &&
           request.is_expedited == fetch.is_expedited;
  };
  if (std::ranges::any_of(fetch.request_tags, is_reservation)) return;
  // The slice must be innovative to show who holds the generation.
  const StripeCounts ranks = fetch.get_ranks();
  StripeCounts counts{};
  counts[std::ranges::max(std::views::iota(size_t{0}, size_t{kStripeCount}), {}, [&](size_t stripe) {
    return std::pair(fetch.target_ranks[stripe] - ranks[stripe], stripe);
  })] = 1;
  const Interest interest{.key = fetch.key,
                          .counts = counts,
                          .verified_only = needs_verified_source(now, fetch, hop),
                          .is_urgent = true,
                          .is_relayed = fetch.target_ranks != fetch.full_ranks};
  send_interest(now, fetch, hop, interest, RequestKind::kReservation);
}

void InterestSender::abandon_silent_hops(TimePoint now) {
  tables_->abandon_requests([&](const OutstandingRequest& request) {
    return !request.hop->is_up && !strategy_->should_wait_for_silent_hop(now, *request.fetch);
  });
}

void InterestSender::expire_cancellations(TimePoint now) {
  const RequestTable::Requests& requests = tables_->requests.get_requests();
  for (auto entry = requests.begin(); entry != requests.end();) {
    const auto& [tag, request] = *entry++;
    if (!request.is_cancelled) continue;
    // The confirmation follows the slices in flight, which are worth waiting for while they arrive.
    const bool is_delivering =
        request.state != OutstandingRequest::State::kWaiting && request.get_delay(now) == Duration{};
    if (is_delivering || now < request.cancel_time + request.hop->get_reply_timeout()) continue;
    tables_->fetches.queue_update(*request.fetch);
    tables_->requests.finish_cancellation(now, tag);
  }
}

void InterestSender::retry_blocked_fetches() {
  std::vector<GenerationFetch*> fetches;
  for (const GenerationKey& key : std::exchange(blocked_keys_, {})) {
    if (GenerationFetch* fetch = tables_->fetches.find_fetch(key)) fetches.push_back(fetch);
  }
  std::ranges::stable_sort(fetches, {}, &GenerationFetch::stall_time);
  for (GenerationFetch* fetch : fetches) tables_->fetches.queue_update(*fetch);
}

// A partial subspace is wasted if it reaches one decoder twice. The counts of the routers on its way prevent
// that, unless it returns to one of them over a detour.
bool InterestSender::needs_verified_source(TimePoint now, const GenerationFetch& fetch, const NextHop& hop) {
  return !tables_->hops.is_next_hop(*fetch.content, hop.face_id) || fetch.failure_count > 0 ||
         fetch.non_innovative_count > kMaxChanceDependencies || hop.quarantine.requires_verified_source(now);
}

}  // namespace rankcast
