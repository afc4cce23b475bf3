#include "packer/match_finder.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>

namespace rankcast {
namespace {

constexpr size_t kSeedBytes = sizeof(uint64_t);
constexpr size_t kSampleStrideBytes = 2;
constexpr size_t kMaxChainLength = 32;

/// An alignment under which no byte is equal.
constexpr size_t kNoSource = std::numeric_limits<size_t>::max() / 2;

}  // namespace

MatchFinder::MatchFinder(ByteSpan source)
    : source_(source),
      bucket_bits_(std::max<int>(2, std::bit_width(source.size() / kSampleStrideBytes)) - 1),
      heads_(size_t{1} << bucket_bits_) {
  links_.reserve(source.size() / kSampleStrideBytes);
  for (size_t offset = 0; offset + kSeedBytes <= source.size(); offset += kSampleStrideBytes) {
    uint32_t& head = heads_[get_bucket(&source[offset])];
    links_.push_back(head);
    head = links_.size();
  }
}

size_t MatchFinder::get_bucket(const uint8_t* bytes) const {
  uint64_t seed = 0;
  std::memcpy(&seed, bytes, kSeedBytes);
  return (seed * 0x9E3779B97F4A7C15ULL) >> (64 - bucket_bits_);
}

bool MatchFinder::is_equal_at(ByteSpan target, const Match& alignment, size_t offset) const {
  const size_t source_offset = alignment.align_offset(offset);
  return source_offset < source_.size() && source_[source_offset] == target[offset];
}

Match MatchFinder::extend_exactly(ByteSpan target, Match match, size_t min_offset) const {
  size_t begin = match.target_offset;
  size_t end = begin;
  while (end < target.size() && is_equal_at(target, match, end)) ++end;
  while (begin > min_offset && is_equal_at(target, match, begin - 1)) --begin;
  return {begin, match.align_offset(begin), end - begin};
}

/// A new alignment costs an instruction, so it must match this many more bytes than the previous one.
int64_t MatchFinder::estimate_seek_cost(const Match& previous, const Match& next) const {
  const auto [low, high] =
      std::minmax({next.source_offset, std::min(previous.align_offset(next.target_offset), source_.size())});
  return std::max<int64_t>(2, (static_cast<int64_t>(std::bit_width(high - low)) * 3 / 2) - 4);
}

/// Returns the best run of equal bytes around `offset`, or an empty match unless one improves on `previous`.
Match MatchFinder::find_anchor(ByteSpan target, size_t offset, const Match& previous) const {
  Match best;
  int64_t best_gain = 0;
  uint32_t link = heads_[get_bucket(&target[offset])];
  for (size_t count = 0; link != 0 && count < kMaxChainLength; ++count, link = links_[link - 1]) {
    const size_t source_offset = (link - 1) * kSampleStrideBytes;
    if (std::memcmp(&source_[source_offset], &target[offset], kSeedBytes) != 0) continue;
    const Match match = extend_exactly(target, {offset, source_offset}, previous.get_target_end());
    const int64_t gain =
        static_cast<int64_t>(match.size_bytes) - estimate_seek_cost(previous, {offset, source_offset});
    if (gain > best_gain) {
      best = match;
      best_gain = gain;
    }
  }
  for (size_t index = best.target_offset; index < best.get_target_end(); ++index) {
    if (is_equal_at(target, previous, index)) --best_gain;
  }
  return best_gain > 0 ? best : Match();
}

/// Divides the bytes between two matches into an extension of each, and literals between those.
void MatchFinder::extend_into_gap(ByteSpan target, Match& left, Match& right, const MatchCosts& costs) const {
  const auto score_byte = [&](const Match& match, size_t offset) {
    return is_equal_at(target, match, offset) ? 1 : -costs.differing_byte;
  };
  // The score of a right extension from an offset is a constant minus `right_prefix_score`.
  int64_t left_score = 0;
  int64_t right_prefix_score = 0;
  int64_t best_left_score = 0;
  int64_t best_score = 0;
  size_t best_left_end = left.get_target_end();
  std::pair<size_t, size_t> literals{best_left_end, best_left_end};
  for (size_t offset = left.get_target_end(); offset < right.target_offset; ++offset) {
    left_score += score_byte(left, offset);
    right_prefix_score += score_byte(right, offset);
    if (left_score > best_left_score) {
      best_left_score = left_score;
      best_left_end = offset + 1;
    }
    // The right extension cannot start before the source does.
    const bool is_outside_source = right.target_offset - offset > right.source_offset;
    if (best_left_score - right_prefix_score >= best_score || is_outside_source) {
      best_score = best_left_score - right_prefix_score;
      literals = {best_left_end, offset + 1};
    }
  }
  left.size_bytes = literals.first - left.target_offset;
  right = {literals.second, right.align_offset(literals.second), right.get_target_end() - literals.second};
}

/// Completes `previous`, appends it to `matches`, and replaces it with `next`.
void MatchFinder::append_match(ByteSpan target, const MatchCosts& costs, std::vector<Match>& matches,
                               Match& previous, Match next) const {
  extend_into_gap(target, previous, next, costs);
  if (previous.size_bytes > 0) matches.push_back(previous);
  previous = next;
}

std::vector<Match> MatchFinder::find_matches(ByteSpan target) const {
  std::vector<Match> matches;
  Match previous{0, kNoSource};
  for (size_t offset = 0; offset + kSeedBytes <= target.size(); ++offset) {
    if (is_equal_at(target, previous, offset)) continue;
    if (const Match anchor = find_anchor(target, offset, previous); anchor.size_bytes > 0) {
      append_match(target, {}, matches, previous, anchor);
      offset = anchor.get_target_end() - 1;
    }
  }
  append_match(target, {}, matches, previous, {target.size(), kNoSource});
  return matches;
}

std::vector<Match> MatchFinder::select_matches(ByteSpan target, std::span<const Match> matches,
                                               const MatchCosts& costs) const {
  std::vector<Match> selection;
  Match previous{0, kNoSource};
  for (const Match& match : matches) {
    int64_t gain = -estimate_seek_cost(previous, match);
    for (size_t offset = match.target_offset; offset < match.get_target_end(); ++offset)
      gain += is_equal_at(target, match, offset) ? 1 : -costs.differing_byte;
    if (gain >= costs.instruction) append_match(target, costs, selection, previous, match);
  }
  append_match(target, costs, selection, previous, {target.size(), kNoSource});
  return selection;
}

}  // namespace rankcast
