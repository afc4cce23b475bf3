#include "consumer/hop_selector.hpp"

#include <ranges>

namespace rankcast {
namespace {

// A detour loads more links than a next hop, so it must be this many times faster.
constexpr int kMinDetourSpeedup = 2;

// Bypassing the owner makes a second copy enter the group, so the owner may be this many times slower.
constexpr int kMaxOwnerSlowdown = 4;

// Smaller differences between two estimates are noise.
constexpr Duration kEstimateMargin = 50ms;

// Returns when `hops` would together have delivered `generation_count` more generations.
Duration estimate_delivery_time(std::span<NextHop* const> hops, size_t generation_count) {
  Duration start_time = Duration::max();
  double total_rate_pps = 0;
  for (const NextHop* hop : hops) {
    // In start-up the estimated rate is only a lower bound.
    if (hop->link.is_in_startup) return hop->get_latency();
    start_time =
        std::min(start_time, std::max(hop->get_latency(), hop->get_transfer_time(hop->outstanding_slices)));
    total_rate_pps += hop->get_rate_pps();
  }
  return start_time + from_seconds(static_cast<double>(generation_count * kGenerationSize * kStripeCount) /
                                   total_rate_pps);
}

Duration estimate_detour_time(const GenerationFetch& fetch, NextHop* hop) {
  return fetch.is_held_by(*hop) ? hop->get_urgent_start_time() : estimate_delivery_time({&hop, 1}, 1);
}

}  // namespace

std::vector<NextHop*> HopSelector::select_hops(TimePoint now, const GenerationFetch& fetch) {
  std::vector<NextHop*> hops = tables_->hops.list_usable_hops(now, *fetch.content);
  std::erase_if(hops, [&](const NextHop* hop) {
    return fetch.find_rejection(now, hop->face_id) != nullptr || !find_wait_level(fetch, hop->face_id);
  });
  if (context_ == nullptr) return hops;
  if (hops.empty())
    return list_detours(now, fetch, [now](NextHop* hop) { return !hop->is_quarantined(now); });

  const Duration direct_time = estimate_delivery_time(
      hops, fetch.content->pending.size() + (fetch.stage == GenerationFetch::Stage::kPending ? 0 : 1));
  // Cancelling a request shortens its hop's queue, so a moved generation would return to its owner forever.
  if (const std::optional<OwnerPath> owner = find_owner(fetch); owner && fetch.move_count == 0) {
    std::vector<NextHop*> owner_hops = list_detours(now, fetch, [&](NextHop* hop) {
      return hop->face_id == owner->face_id && !hop->is_quarantined(now) &&
             estimate_detour_time(fetch, hop) < kMaxOwnerSlowdown * (direct_time + kEstimateMargin);
    });
    if (!owner_hops.empty()) return owner_hops;
  }
  const auto is_faster = [&](NextHop* hop) {
    const bool is_trusted =
        !hop->is_quarantined(now) || (now >= hop->detour_retry_time && fetch.failure_count == 0);
    return is_trusted && now >= hop->detour_backoff.end_time &&
           (kMinDetourSpeedup * estimate_detour_time(fetch, hop)) + kEstimateMargin < direct_time;
  };
  std::ranges::copy(list_detours(now, fetch, is_faster), std::back_inserter(hops));
  return hops;
}

NextHop* HopSelector::find_fastest_detour(const GenerationFetch& fetch, std::span<NextHop* const> hops) {
  auto detours = std::views::filter(
      hops, [&](const NextHop* hop) { return !tables_->hops.is_next_hop(*fetch.content, hop->face_id); });
  if (detours.empty()) return nullptr;
  return std::ranges::min(detours, {}, [&](NextHop* hop) { return estimate_detour_time(fetch, hop); });
}

// Windows on detours could fill in a cycle. The windows of the requesters bound such generations instead.
bool HopSelector::bypasses_next_hops(ContentFetch& content, std::span<NextHop* const> hops) {
  return context_ != nullptr && std::ranges::none_of(hops, [&](const NextHop* hop) {
           return tables_->hops.is_next_hop(content, hop->face_id);
         });
}

std::vector<NextHop*> HopSelector::list_detours(TimePoint now, const GenerationFetch& fetch,
                                                const std::function<bool(NextHop*)>& is_useful) {
  std::vector<NextHop*> detours;
  for (const FaceId face_id : context_->get_detour_faces()) {
    if (tables_->hops.is_next_hop(*fetch.content, face_id)) continue;
    NextHop* hop = tables_->hops.find_or_add_hop(face_id);
    if (hop != nullptr && hop->is_up && is_useful(hop) && fetch.find_rejection(now, face_id) == nullptr &&
        find_wait_level(fetch, face_id))
      detours.push_back(hop);
  }
  return detours;
}

std::optional<OwnerPath> HopSelector::find_owner(const GenerationFetch& fetch) const {
  // Their latency matters more than their copies.
  if (fetch.content->is_small() || fetch.content->layout.is_hash_page(fetch.key.index)) return std::nullopt;
  return context_->find_owner(fetch.key);
}

std::optional<WaitLevel> HopSelector::find_wait_level(const GenerationFetch& fetch, FaceId face_id) {
  WaitLevel level{tables_->hops.get_route(*fetch.content).distance, 0};
  if (context_ == nullptr) return level;
  const std::optional<WaitLevel> limit = context_->find_level_limit(fetch.key, face_id);
  if (!limit) return std::nullopt;
  if (!tables_->hops.is_next_hop(*fetch.content, face_id)) {
    // Each router on the way to the owner sends a lower level than it receives, so their Interests merge.
    const std::optional<OwnerPath> owner = find_owner(fetch);
    level.detour_budget = kDetourBudget + (owner && owner->face_id == face_id ? owner->hop_count : 0);
  }
  if (level < *limit) return level;
  if (limit->detour_budget <= 1) return std::nullopt;
  return WaitLevel{limit->distance, static_cast<uint8_t>(limit->detour_budget - 1)};
}

std::optional<Nack> HopSelector::find_common_rejection(TimePoint now, const GenerationFetch& fetch) {
  std::optional<Nack> nack;
  for (const FaceId face_id : tables_->hops.get_route(*fetch.content).next_hops) {
    if (const auto* rejection = fetch.find_rejection(now, face_id)) {
      nack = rejection->nack;
    } else if (find_wait_level(fetch, face_id)) {
      return std::nullopt;
    }
  }
  if (!select_hops(now, fetch).empty()) return std::nullopt;
  if (nack || context_ == nullptr) return nack;
  const bool has_other_generations = std::ranges::any_of(context_->get_detour_faces(), [&](FaceId face_id) {
    const auto* rejection = fetch.find_rejection(now, face_id);
    return rejection != nullptr && !covers_content(rejection->nack.reason);
  });
  return Nack{has_other_generations ? NackReason::kUnavailable : NackReason::kNoRoute};
}

}  // namespace rankcast
