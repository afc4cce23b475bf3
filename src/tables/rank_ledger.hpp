// Computes the rank that a partial result needs, so that no decoder receives more of its slices than it has
// rank (journal/partial-rank.md).
#pragma once

#include <memory>

#include "coding/slice_source.hpp"
#include "tables/demand.hpp"

namespace rankcast {

class RankLedger {
 public:
  /// Bounds the records of a popular partial result. Further requesters wait for full rank.
  static constexpr size_t kMaxDecoderCount = 256;

  /// Returns the ranks at which a source has enough slices for `demand` on top of the earlier ones.
  StripeCounts add_demand(const Demand& demand, const StripeCounts& full_ranks);

  /// Undoes add_demand() for a demand that will not be answered.
  void withdraw_demand(const Demand& demand);

  /// Keeps only the latest decoders. The others have finished, or notice a dependent slice.
  void remove_old_decoders();
  [[nodiscard]] bool is_full() const { return decoder_counts_.size() >= kMaxDecoderCount; }

 private:
  using Counts = std::array<uint32_t, kStripeCount>;

  Counts& find_or_add_counts(const Demand& demand);

  /// Slices answered or pending. Two faces of one requester share a record, because they feed one decoder.
  std::vector<std::pair<NodeId, Counts>> decoder_counts_;

  /// The sum over all relays, because all of them may feed one decoder.
  Counts relayed_counts_{};
};

/// A subspace of a generation, and who has received it. A PIT entry or the content store owns it.
struct PartialResult {
  std::shared_ptr<const SliceSource> source;  ///< nullptr until the first one has arrived.
  RankLedger ledger;
};

}  // namespace rankcast
