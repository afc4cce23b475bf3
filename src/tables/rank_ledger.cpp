#include "tables/rank_ledger.hpp"

namespace rankcast {

StripeCounts RankLedger::add_demand(const Demand& demand, const StripeCounts& full_ranks) {
  const Interest& interest = demand.interest;
  if (interest.verified_only) return full_ranks;
  Counts& counts = find_or_add_counts(demand);
  std::ranges::transform(counts, interest.counts, counts.begin(), std::plus{});
  Counts direct_counts = interest.is_relayed ? Counts{} : counts;
  if (interest.is_relayed) {
    for (const auto& [node_id, decoder_counts] : decoder_counts_)
      std::ranges::transform(direct_counts, decoder_counts, direct_counts.begin(), std::ranges::max);
  }
  StripeCounts ranks{};
  for (size_t stripe = 0; stripe < kStripeCount; ++stripe)
    ranks[stripe] = static_cast<Rank>(
        std::min<uint32_t>(direct_counts[stripe] + relayed_counts_[stripe], full_ranks[stripe]));
  return ranks;
}

void RankLedger::withdraw_demand(const Demand& demand) {
  const Interest& interest = demand.interest;
  if (interest.verified_only) return;
  Counts& counts = find_or_add_counts(demand);
  std::ranges::transform(counts, interest.counts, counts.begin(), std::minus{});
  std::erase_if(decoder_counts_, [](const auto& record) { return record.second == Counts{}; });
}

void RankLedger::remove_old_decoders() {
  constexpr ptrdiff_t kRetainedCount = 16;
  if (std::ssize(decoder_counts_) > kRetainedCount)
    decoder_counts_ = std::vector(decoder_counts_.end() - kRetainedCount, decoder_counts_.end());
}

RankLedger::Counts& RankLedger::find_or_add_counts(const Demand& demand) {
  if (demand.interest.is_relayed) return relayed_counts_;
  for (auto& [node_id, counts] : decoder_counts_) {
    if (node_id == demand.requester) return counts;
  }
  return decoder_counts_.emplace_back(demand.requester, Counts{}).second;
}

}  // namespace rankcast
