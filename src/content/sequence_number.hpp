// A sequence number is `epoch * kSlotsPerEpoch + slot`. The slot counts the changes of a name, and identifies
// the Paxos instance. The epoch is part of the chosen value, and lets a record skip numbers. See
// docs/name-history.md.
#pragma once

#include <compare>
#include <cstdint>

namespace rankcast {

inline constexpr uint64_t kSlotsPerEpoch = 1'000'000;

constexpr uint64_t get_epoch(uint64_t sequence_number) { return sequence_number / kSlotsPerEpoch; }

constexpr uint64_t get_slot(uint64_t sequence_number) { return sequence_number % kSlotsPerEpoch; }

/// Orders the slots of two sequence numbers. Slots wrap around, so this is serial number arithmetic.
constexpr std::strong_ordering compare_slots(uint64_t left, uint64_t right) {
  const uint64_t distance = get_slot(kSlotsPerEpoch + get_slot(left) - get_slot(right));
  return distance == 0 ? std::strong_ordering::equal : kSlotsPerEpoch <=> (2 * distance) + 1;
}

/// Returns whether a proposal can still be committed after the record with `current_number`. A proposal that
/// has lost its slot can have a higher epoch than the winner.
constexpr bool is_slot_open(uint64_t proposed_number, uint64_t current_number) {
  return proposed_number > current_number && std::is_gt(compare_slots(proposed_number, current_number));
}

}  // namespace rankcast
