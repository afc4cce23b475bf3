// The earlier versions whose deltas can be chained with those of a version. See docs/tree-format.md.
#pragma once

#include "tree/preload_plan.hpp"

namespace rankcast {

inline constexpr size_t kMaxAncestorCount = 16;

/// A direct or indirect base that has deltas itself.
struct Ancestor {
  Pack pack;  ///< It is optional.
  ShortHash version_hash{};
  ByteRange index_frame;
  std::vector<BaseDelta> deltas;
};

/// The list also has the disk space figures of `plan`.
Bytes encode_ancestor_list(const std::vector<Ancestor>& ancestors, const PreloadPlan& plan);
Bytes encode_ancestor_keys(std::span<const Ancestor> ancestors);

/// The packs of the result have no keys, which parse_ancestor_keys() adds.
Result<std::vector<Ancestor>> parse_ancestor_list(ByteSpan bytes, PreloadPlan& plan);
Result<> parse_ancestor_keys(ByteSpan bytes, std::span<Ancestor> ancestors);

/// One delta of a chain.
struct ChainStep {
  const Ancestor* ancestor = nullptr;  ///< Null for a delta of the version itself.
  BaseDelta delta;
};

/// Returns the bytes to download for a range of the ancestor, or of the version if that is null.
using StepCost = std::function<uint64_t(const Ancestor*, ByteRange)>;

/// Returns the cheapest deltas that lead from `installed_hash` to the version with `own_deltas`, in the order
/// in which they apply. The result is empty if there is no chain.
std::vector<ChainStep> find_cheapest_chain(const ShortHash& installed_hash,
                                           std::span<const BaseDelta> own_deltas,
                                           std::span<const Ancestor* const> ancestors,
                                           const StepCost& get_cost);

}  // namespace rankcast
