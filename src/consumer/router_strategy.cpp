#include "consumer/router_strategy.hpp"

#include <ranges>

#include "consumer/parent_affinity.hpp"
#include "consumer/path_scheduler.hpp"

namespace rankcast {
namespace {

// The number of routers that are no closer to an origin at which a detour may wait. Each of them has the
// detour's delay in its own estimates, so the limit only has to exceed the rings that operators build.
constexpr uint8_t kDetourBudget = 16;

// Without a route, each miss visits every router within its budget.
constexpr uint8_t kSearchBudget = 4;

// A detour loads more links than a next hop, so it must be this many times faster.
constexpr int kMinDetourSpeedup = 2;

// Bypassing the owner makes a second copy enter the group, so the owner may be this many times slower.
constexpr int kMaxOwnerSlowdown = 4;

// A member waits for an owner's upstream as long as its own next hops need for this many generations. A
// second copy costs little on a fast uplink, but prolongs the saturation of a thin one.
constexpr size_t kOwnerWaitGenerations = 32;
constexpr Duration kMaxOwnerWait = 4s;

// A generation that waits for an owner counts against the router's limit of concurrent fetches. With a small
// limit, such waits block all other misses and idle the next hops (journal/failed-seeds.md).
constexpr Duration kMaxOwnerWaitPerFetch = kMaxOwnerWait / kOwnerWaitGenerations;

// Smaller differences between two estimates are noise.
constexpr Duration kEstimateMargin = 50ms;

// The hash fills the uplinks of a group unevenly for this long. A detour around such a queue often makes two
// members fetch the generation (journal/peer-group-stability.md).
constexpr Duration kPeerQueueMargin = 500ms;

// Detours have no request window. Beyond this backlog on the link, a generation stays in the router's own
// queue, where its demands merge and its turn counts (journal/cold-restart.md).
constexpr Duration kMaxDetourBacklog = 500ms;

// The latency of small contents and hash pages matters more than their copies.
bool is_shared_by_peers(const GenerationFetch& fetch) {
  return !fetch.content->is_small() && !fetch.content->layout.is_hash_page(fetch.key.index);
}

Duration estimate_detour_time(const GenerationFetch& fetch, NextHop* hop) {
  if (!fetch.is_ready_at(*hop)) return estimate_delivery_time({&hop, 1}, 1);
  return hop->estimate_start_time(RequestPriority::kUrgent, hop->smoothed_rtt + hop->answer_delay) +
         hop->get_transfer_time(sum_counts(fetch.full_ranks) - sum_counts(fetch.get_ranks()));
}

// A wait at the owner means that the generation has not entered the group yet. Bypassing the owner would add
// a copy to the group's uplinks, and the owner can itself take a detour.
bool is_holder_usable(TimePoint now, const GenerationFetch& fetch, NextHop* hop, HopSpan next_hops,
                      Duration direct_time, size_t max_fetch_count) {
  constexpr size_t kSliceCount = kGenerationSize * kStripeCount;
  const Duration max_time = kMaxOwnerSlowdown * (direct_time + kEstimateMargin);
  const Duration max_wait = std::min(kMaxOwnerWait, estimate_delivery_time(next_hops, kOwnerWaitGenerations));
  // While the hop delivers, the long wait of one generation says little about the others.
  const Duration wait = std::max(fetch.has_outstanding_demand() ? now - fetch.last_interest_time : Duration{},
                                 std::min(hop->get_upstream_wait(), now - hop->last_slice_time));
  if (!fetch.is_held_by(*hop) && wait > kMaxOwnerWaitPerFetch * static_cast<Duration::rep>(max_fetch_count))
    return false;
  return estimate_detour_time(fetch, hop) < max_time ||
         (hop->waiting_count > 0 && hop->answer_delay == Duration{} && wait < max_wait &&
          hop->estimate_link_backlog() + hop->get_transfer_time(kSliceCount) < max_time);
}

}  // namespace

HopList RouterStrategy::select_hops(TimePoint now, const GenerationFetch& fetch) {
  HopList hops = hops_->list_usable_hops(now, fetch);
  std::erase_if(hops, [&](const NextHop* hop) { return !find_wait_level(fetch, hop->face_id); });
  if (hops.empty())
    return list_detours(now, fetch, [now](NextHop* hop) { return !hop->is_quarantined(now); });

  const Duration direct_time = estimate_delivery_time(
      hops, fetch.content->pending.size() + (fetch.stage == GenerationFetch::Stage::kPending ? 0 : 1));
  const auto has_room = [&](const NextHop* hop) {
    return fetch.has_sent_interest ||
           (hop->is_impaired ? hop->has_open_window() : hop->estimate_link_backlog() < kMaxDetourBacklog);
  };
  // Cancelling a request shortens its hop's queue, so a moved generation would return to its owner forever.
  if (const std::optional<HolderPath> holder = find_holder(fetch); holder && fetch.move_count == 0) {
    HopList holder_hops = list_detours(now, fetch, [&](NextHop* hop) {
      if (hop->face_id != holder->face_id || hop->is_quarantined(now) || !has_room(hop)) return false;
      // An owner that always waited for its successor would leave its own uplinks idle.
      if (holder->starts_at_owner && !fetch.has_outstanding_demand())
        return estimate_detour_time(fetch, hop) < direct_time + kPeerQueueMargin;
      return is_holder_usable(now, fetch, hop, hops, direct_time, context_->get_max_fetch_count());
    });
    if (!holder_hops.empty()) return holder_hops;
  }
  const auto is_faster = [&](NextHop* hop) {
    const bool may_add_copy =
        is_shared_by_peers(fetch) && !fetch.is_held_by(*hop) && context_->is_peer(hop->face_id);
    const Duration margin = may_add_copy ? kPeerQueueMargin : kEstimateMargin;
    return hop->quarantine.allows_detour(now, fetch.failure_count) && now >= hop->detour_backoff.end_time &&
           has_room(hop) && (kMinDetourSpeedup * estimate_detour_time(fetch, hop)) + margin < direct_time;
  };
  std::ranges::copy(list_detours(now, fetch, is_faster), std::back_inserter(hops));
  return hops;
}

NextHop* RouterStrategy::find_caching_hop(TimePoint now, const GenerationFetch& fetch) {
  if (fetch.has_sent_interest || context_->has_relayed_demand(fetch.key)) return nullptr;
  // The owner fetches the generation too, so a second copy would enter the group.
  if (const std::optional<HolderPath> holder = find_holder(fetch); holder && !holder->starts_at_owner)
    return nullptr;
  for (const auto& [face_id, source] : fetch.content->sources) {
    NextHop* hop = source.cached.contains(fetch.key.index) ? hops_->find_or_add_hop(face_id) : nullptr;
    if (hop != nullptr && hop->is_up && hop->has_idle_link() && !hop->is_quarantined(now) &&
        fetch.find_rejection(now, face_id) == nullptr && find_wait_level(fetch, face_id))
      return hop;
  }
  return nullptr;
}

HopList RouterStrategy::select_initial_hops(const GenerationFetch& fetch, HopList hops) {
  // Relayed shares of several parents are what lets coding reach the min-cut (journal/partial-rank.md).
  NextHop* parent = context_->has_relayed_demand(fetch.key) ? nullptr : select_scarce_parent(fetch, hops);
  if (parent == nullptr) parent = select_preferred_parent(fetch.key, hops);
  return parent == nullptr ? hops : HopList{parent};
}

// A detour fetches the whole generation for any share of it.
HopList RouterStrategy::select_sources(const GenerationFetch& fetch, HopList hops) {
  auto detours = std::views::filter(
      hops, [&](const NextHop* hop) { return !hops_->is_next_hop(*fetch.content, hop->face_id); });
  if (detours.empty()) return hops;
  return {std::ranges::min(detours, {}, [&](NextHop* hop) { return estimate_detour_time(fetch, hop); })};
}

// Windows on detours could fill in a cycle. The windows of the requesters bound such generations instead.
bool RouterStrategy::needs_window(ContentFetch& content, HopSpan hops) {
  return std::ranges::any_of(hops,
                             [&](const NextHop* hop) { return hops_->is_next_hop(content, hop->face_id); });
}

// Detours form cycles, in which forwarded weights would grow without limit.
uint16_t RouterStrategy::get_weight(const ContentFetch& content, WaitLevel level) const {
  const ContentId& content_id = content.manifest->content_id;
  return level.detour_budget > 0 ? context_->get_client_weight(content_id) : context_->get_weight(content_id);
}

HopList RouterStrategy::list_detours(TimePoint now, const GenerationFetch& fetch,
                                     const std::function<bool(NextHop*)>& is_useful) {
  HopList detours;
  for (const FaceId face_id : context_->get_detour_faces()) {
    if (hops_->is_next_hop(*fetch.content, face_id)) continue;
    NextHop* hop = hops_->find_or_add_hop(face_id);
    if (hop != nullptr && hop->is_up && is_useful(hop) && fetch.find_rejection(now, face_id) == nullptr &&
        find_wait_level(fetch, face_id))
      detours.push_back(hop);
  }
  return detours;
}

std::optional<HolderPath> RouterStrategy::find_holder(const GenerationFetch& fetch) const {
  return is_shared_by_peers(fetch) ? context_->find_holder(fetch.key) : std::nullopt;
}

std::optional<WaitLevel> RouterStrategy::find_wait_level(const GenerationFetch& fetch, FaceId face_id) {
  WaitLevel level{hops_->get_route(*fetch.content).distance, 0};
  const std::optional<WaitLevel> limit = context_->find_level_limit(fetch.key, face_id);
  if (!limit) return std::nullopt;
  if (!hops_->is_next_hop(*fetch.content, face_id)) {
    // Each router on the way to the owner sends a lower level than it receives, so their Interests merge. The
    // owner's own Interest is lower than all of them, so it rejects none that crosses it.
    const std::optional<HolderPath> holder = find_holder(fetch);
    const bool leads_to_holder = holder && !holder->starts_at_owner && holder->face_id == face_id;
    const bool has_route = !hops_->get_route(*fetch.content).next_hops.empty();
    level.detour_budget =
        (has_route ? kDetourBudget : kSearchBudget) + (leads_to_holder ? holder->hop_count : 0);
  }
  if (level < *limit) return level;
  if (limit->detour_budget <= 1) return std::nullopt;
  return WaitLevel{limit->distance, static_cast<uint8_t>(limit->detour_budget - 1)};
}

std::optional<Nack> RouterStrategy::find_unreachable_nack(TimePoint now, const GenerationFetch& fetch) {
  const bool has_other_generations = std::ranges::any_of(context_->get_detour_faces(), [&](FaceId face_id) {
    const auto* rejection = fetch.find_rejection(now, face_id);
    return rejection != nullptr && !covers_content(rejection->nack.reason);
  });
  return Nack{has_other_generations ? NackReason::kUnavailable : NackReason::kNoRoute};
}

}  // namespace rankcast
