#include "store/hash_page_search.hpp"

#include <algorithm>

namespace rankcast {
namespace {

constexpr size_t kMaxCombinationCount = size_t{1} << 15;

struct AmbiguousSlot {
  uint8_t* destination = nullptr;
  std::vector<Digest> candidates;
};

bool search_combinations(std::span<const AmbiguousSlot> slots, ByteSpan page, const Digest& expected_hash) {
  if (slots.empty()) return compute_sha256(page) == expected_hash;
  return std::any_of(slots.front().candidates.rbegin(), slots.front().candidates.rend(),
                     [&](const Digest& candidate) {
                       std::ranges::copy(candidate, slots.front().destination);
                       return search_combinations(slots.subspan(1), page, expected_hash);
                     });
}

bool search_runs(std::span<const AmbiguousSlot> slots, ByteSpan page, const Digest& expected_hash) {
  for (size_t begin = 0; begin < slots.size(); ++begin) {
    for (const AmbiguousSlot& slot : slots) std::ranges::copy(slot.candidates.front(), slot.destination);
    for (const AmbiguousSlot& slot : slots.subspan(begin)) {
      std::ranges::copy(slot.candidates.back(), slot.destination);
      if (compute_sha256(page) == expected_hash) return true;
    }
  }
  return false;
}

}  // namespace

std::optional<Bytes> search_hash_page(std::span<const std::vector<Digest>> versions,
                                      const Digest& expected_hash) {
  const size_t slot_count = versions.front().size();
  Bytes page(slot_count * kDigestBytes);
  std::vector<AmbiguousSlot> ambiguous_slots;
  size_t combination_count = 1;
  for (size_t slot_index = 0; slot_index < slot_count; ++slot_index) {
    AmbiguousSlot slot{.destination = &page[slot_index * kDigestBytes]};
    for (const std::vector<Digest>& version : versions) {
      const Digest& hash = version[slot_index];
      if (hash != Digest{} && std::ranges::count(slot.candidates, hash) == 0) slot.candidates.push_back(hash);
    }
    if (slot.candidates.empty()) return std::nullopt;
    std::ranges::copy(slot.candidates.front(), slot.destination);
    combination_count = std::min(combination_count * slot.candidates.size(), kMaxCombinationCount + 1);
    if (slot.candidates.size() > 1) ambiguous_slots.push_back(std::move(slot));
  }
  const auto search_slots = combination_count <= kMaxCombinationCount ? search_combinations : search_runs;
  if (!search_slots(ambiguous_slots, page, expected_hash)) return std::nullopt;
  return page;
}

}  // namespace rankcast
