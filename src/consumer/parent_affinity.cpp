#include "consumer/parent_affinity.hpp"

#include <cmath>

#include "base/rendezvous_hash.hpp"

namespace rankcast {
namespace {

// Above this delay the generation is split, so saturated links still add up. See journal/parent-affinity.md.
constexpr Duration kMaxAddedDelay = 50ms;

// A longer wait means that the parents' own upstreams are saturated, so they no longer fill generations.
constexpr Duration kMaxUnsaturatedWait = 100ms;

// The hash gives equal shares, which suit only hops of similar rates.
constexpr double kMaxRateRatio = 2;

// Beyond this, the link to a parent is scarcer than its uplink.
constexpr Duration kMaxScarceParentBacklog = 500ms;

// Returns the queue that any choice would wait in, plus a margin for the hash's short-term imbalance.
Duration compute_common_queue_time(HopSpan hops) {
  const auto [slowest, fastest] = std::ranges::minmax(hops, {}, &NextHop::get_rate_pps);
  if (fastest->get_rate_pps() > kMaxRateRatio * slowest->get_rate_pps()) return {};
  Duration queue_time = Duration::max();
  for (const NextHop* hop : hops)
    queue_time = std::min(queue_time, hop->get_transfer_time(hop->outstanding_slices));
  return queue_time * 3 / 2;
}

}  // namespace

// The weights of the hash are the parents' uplink rates, which are the same for all of their children. The
// latency corrects them for other traffic.
NextHop* select_scarce_parent(const GenerationFetch& fetch, HopSpan hops) {
  const ContentFetch& content = *fetch.content;
  HopList parents;
  std::ranges::copy_if(hops, std::back_inserter(parents), [&](const NextHop* hop) {
    const GenerationSet* available = content.find_available_set(hop->face_id);
    return available != nullptr && available->contains(fetch.key.index);
  });
  if (parents.empty() && std::ranges::all_of(hops, [&](const NextHop* hop) {
        return content.find_available_set(hop->face_id) != nullptr;
      }))
    parents.assign(hops.begin(), hops.end());
  std::erase_if(parents, [](const NextHop* hop) {
    return !hop->has_open_window() || hop->estimate_link_backlog() > kMaxScarceParentBacklog;
  });
  if (parents.empty()) return nullptr;
  return std::ranges::max(parents, {}, [&](const NextHop* hop) {
    const double weight = std::max(1.0, content.sources.at(hop->face_id).upstream_rate_pps) /
                          to_seconds(hop->get_latency() + 1ms);
    const double fraction =
        std::ldexp(static_cast<double>(compute_rendezvous_score(fetch.key, hop->node_id)), -64);
    return std::log(fraction) / weight;
  });
}

NextHop* select_preferred_parent(const GenerationKey& key, HopSpan hops) {
  NextHop* preferred = std::ranges::max(
      hops, {}, [&](const NextHop* hop) { return compute_rendezvous_score(key, hop->node_id); });
  const NextHop* fastest = std::ranges::min(hops, {}, &NextHop::get_latency);
  const Duration min_latency = std::min(fastest->get_latency(), fastest->smoothed_rtt + kMaxUnsaturatedWait);
  const Duration finish_time =
      preferred->estimate_start_time() + preferred->get_transfer_time(kGenerationSize * kStripeCount);
  const Duration queue_time =
      fastest->get_latency() == min_latency ? compute_common_queue_time(hops) : Duration{};
  return finish_time <= std::max(min_latency, queue_time) + kMaxAddedDelay ? preferred : nullptr;
}

}  // namespace rankcast
