#include "forwarder/stripe_limiter.hpp"

#include "coding/stripe_set.hpp"

namespace rankcast {
namespace {

/// A generation is fetched at most 4 times for one client.
constexpr size_t kMinAnswerStripeCount = 2;

/// Answers that pin memory for less than this wait for round trips, which truncation does not shorten.
constexpr Duration kMinTurnoverTime = 200ms;

/// The allocations and the charge of one stripe.
constexpr uint64_t kStripeOverheadBytes = 256;

}  // namespace

bool StripeLimiter::is_active() const {
  return admission_->is_memory_bound() &&
         pit_->get_face_count() > budget_->get_capacity_bytes() / kGenerationBytes;
}

size_t StripeLimiter::get_max_stripe_count(TimePoint now) const {
  // The omitted stripes are fetched again, which must not take memory or capacity from other misses.
  if (now < turnover_time_ || 2 * admission_->get_admitted_count() >= admission_->get_max_admitted_count())
    return kStripeCount;
  // An answer holds half of its stripes on average.
  const uint64_t share_bytes = budget_->get_capacity_bytes() / pit_->get_face_count();
  return std::max<size_t>(kMinAnswerStripeCount, 2 * share_bytes / (kGenerationSize * kSliceBytes));
}

std::shared_ptr<const SliceSource> StripeLimiter::copy_stripes(TimePoint now, const PitEntry& entry,
                                                               const Generation& generation) {
  if (entry.is_hash_page() || !is_active()) return nullptr;
  const double cache_fraction =
      static_cast<double>(generation.get_size()) / static_cast<double>(budget_->get_capacity_bytes());
  turnover_time_ = std::clamp(turnover_time_, now - kMinTurnoverTime, now + kMinTurnoverTime) +
                   from_seconds(cache_fraction * to_seconds(kMinTurnoverTime));
  if (entry.get_demands().size() != 1 || generation.get_size() < kGenerationBytes / 4) return nullptr;
  const Demand& demand = entry.get_demands().begin()->second.demand;
  if (!demand.client_address) return nullptr;

  const Rank rank = generation.get_ranks()[0];
  size_t remaining_count = get_max_stripe_count(now);
  std::array<StripeSet::StripePointer, kStripeCount> stripes;
  for (StripeIndex stripe = 0; stripe < kStripeCount; ++stripe) {
    if (demand.interest.counts[stripe] == 0) continue;
    if (remaining_count-- == 0) {
      ++truncated_count_;
      break;
    }
    stripes[stripe] = attach_charge(StripeSet::copy_stripe(generation, stripe),
                                    budget_->charge_bytes((rank * kSliceBytes) + kStripeOverheadBytes));
  }
  return std::make_shared<StripeSet>(rank, std::move(stripes));
}

}  // namespace rankcast
