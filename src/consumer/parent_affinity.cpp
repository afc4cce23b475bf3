#include "consumer/parent_affinity.hpp"

#include "base/random.hpp"

namespace rankcast {
namespace {

// Above this delay the generation is split, so saturated links still add up. See journal/parent-affinity.md.
constexpr Duration kMaxAddedDelay = 50ms;

// A longer wait means that the parents' own upstreams are saturated, so they no longer fill generations.
constexpr Duration kMaxUnsaturatedWait = 100ms;

}  // namespace

NextHop* select_preferred_parent(const GenerationKey& key, std::span<NextHop* const> hops) {
  NextHop* preferred = std::ranges::max(hops, {}, [&](const NextHop* hop) {
    return Random(std::hash<GenerationKey>{}(key) ^ static_cast<uint64_t>(hop->node_id))();
  });
  const NextHop* fastest = std::ranges::min(hops, {}, &NextHop::get_latency);
  const Duration min_latency = std::min(fastest->get_latency(), fastest->smoothed_rtt + kMaxUnsaturatedWait);
  const Duration start_time =
      std::max(preferred->get_latency(), preferred->get_transfer_time(preferred->outstanding_slices));
  const Duration finish_time = start_time + preferred->get_transfer_time(kGenerationSize * kStripeCount);
  return finish_time <= min_latency + kMaxAddedDelay ? preferred : nullptr;
}

}  // namespace rankcast
