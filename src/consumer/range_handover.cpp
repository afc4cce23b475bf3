#include "consumer/range_handover.hpp"

namespace rankcast {
namespace {

bool can_take_fetch(const GenerationFetch& fetch, TakenGenerations selection) {
  return (fetch.is_requested || fetch.is_in_range) &&
         (selection == TakenGenerations::kAny || fetch.request_tags.empty());
}

/// Follows the order in which the consumer would complete the generations.
std::optional<GenerationIndex> find_first_demand(const ContentFetch& content, TakenGenerations selection) {
  for (const auto& [index, fetch] : content.generations) {
    if (can_take_fetch(fetch, selection)) return index;
  }
  if (content.is_paused) return std::nullopt;
  if (!content.ranges.empty()) return content.ranges.front().begin;
  return content.unordered_generations.find_next_member(0);
}

/// Returns false if the generation is not the next demand of any kind.
bool remove_demand(FetchTable& fetches, ContentFetch& content, GenerationIndex index,
                   TakenGenerations selection) {
  if (const auto entry = content.generations.find(index); entry != content.generations.end()) {
    GenerationFetch& fetch = entry->second;
    if (can_take_fetch(fetch, selection)) {
      fetch.is_requested = fetch.is_in_range = false;
      fetches.remove_fetch_if_unused(fetch);
      return true;
    }
  }
  if (content.is_paused) return false;
  if (!content.ranges.empty() && content.ranges.front().begin == index) {
    if (++content.ranges.front().begin == content.ranges.front().end) content.ranges.pop_front();
    return true;
  }
  const bool is_member = content.unordered_generations.contains(index);
  content.unordered_generations.remove_index(index);
  return is_member;
}

}  // namespace

std::optional<ContentRange> take_content_range(FetchTable& fetches, TakenGenerations selection,
                                               const RangeLimit& get_range_end) {
  for (auto& [content_id, content] : fetches.get_contents()) {
    const std::optional<GenerationIndex> begin = find_first_demand(content, selection);
    if (!begin) continue;
    const GenerationIndex max_end = get_range_end(*content.manifest, *begin);
    GenerationIndex end = *begin;
    while (end < max_end && remove_demand(fetches, content, end, selection)) ++end;
    return ContentRange{content.manifest, {*begin, end}};
  }
  return std::nullopt;
}

}  // namespace rankcast
