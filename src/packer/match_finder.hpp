// Aligns parts of a target with a source. A match starts from equal bytes, and extends over differing ones
// while most bytes agree, which covers the shifted addresses of a recompiled program.
#pragma once

#include "base/bytes.hpp"

namespace rankcast {

struct Match {
  size_t target_offset = 0;
  size_t source_offset = 0;
  size_t size_bytes = 0;

  [[nodiscard]] size_t get_target_end() const { return target_offset + size_bytes; }

  /// Returns the source offset that this alignment gives to any offset of the target.
  [[nodiscard]] size_t align_offset(size_t offset) const { return source_offset + offset - target_offset; }
};

/// Estimates for a compressed delta, in literal bytes.
struct MatchCosts {
  int64_t instruction = 0;  ///< In addition to its seek.
  int64_t differing_byte = 1;
};

class MatchFinder {
 public:
  /// Borrows `source`, which is below 4 GiB.
  explicit MatchFinder(ByteSpan source);

  /// The matches are disjoint in the target, and ascending.
  [[nodiscard]] std::vector<Match> find_matches(ByteSpan target) const;

  /// Returns the results of find_matches() that save more literals than they cost.
  [[nodiscard]] std::vector<Match> select_matches(ByteSpan target, std::span<const Match> matches,
                                                  const MatchCosts& costs) const;

 private:
  [[nodiscard]] size_t get_bucket(const uint8_t* bytes) const;
  [[nodiscard]] bool is_equal_at(ByteSpan target, const Match& alignment, size_t offset) const;
  [[nodiscard]] Match extend_exactly(ByteSpan target, Match match, size_t min_offset) const;
  [[nodiscard]] Match find_anchor(ByteSpan target, size_t offset, const Match& previous) const;
  [[nodiscard]] int64_t estimate_seek_cost(const Match& previous, const Match& next) const;
  void append_match(ByteSpan target, const MatchCosts& costs, std::vector<Match>& matches, Match& previous,
                    Match next) const;
  void extend_into_gap(ByteSpan target, Match& left, Match& right, const MatchCosts& costs) const;

  ByteSpan source_;
  int bucket_bits_;

  // Hash chains over the sampled offsets of the source. A value is 1 plus the number of a sample, or 0.
  std::vector<uint32_t> heads_;
  std::vector<uint32_t> links_;
};

}  // namespace rankcast
