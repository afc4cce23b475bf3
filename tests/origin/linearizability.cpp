#include "tests/origin/linearizability.hpp"

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/result.hpp"

namespace rankcast::testbed {
namespace {

// The other states are content indexes.
constexpr int kNoRecord = -2;
constexpr int kWithdrawn = -1;

/// Returns the next state, or nullopt if the outcome is impossible in `state`.
std::optional<int> apply_operation(const NameOperation& operation, int state) {
  NameOutcome expected = NameOutcome::kSuccess;
  int next_state = state;
  switch (operation.kind) {
    case NameOperationKind::kPublish:
      if (state < 0) next_state = operation.content_index;
      if (next_state != operation.content_index) expected = NameOutcome::kConflict;
      break;
    case NameOperationKind::kUnpublish:
      if (state == kNoRecord) expected = NameOutcome::kNotFound;
      if (state != kNoRecord) next_state = kWithdrawn;
      break;
    case NameOperationKind::kResolve:
      if (state < 0) expected = NameOutcome::kNotFound;
      if (state >= 0 && state != operation.content_index) return std::nullopt;
      break;
    case NameOperationKind::kRestore:
      break;
  }
  if (operation.outcome == NameOutcome::kUnknown ? next_state == state : operation.outcome != expected)
    return std::nullopt;
  return next_state;
}

std::set<int> list_next_states(std::span<const NameOperation> operations, size_t index, int state) {
  if (operations[index].kind != NameOperationKind::kRestore) {
    const std::optional<int> next_state = apply_operation(operations[index], state);
    return next_state ? std::set{*next_state} : std::set<int>();
  }
  std::set states{kNoRecord, kWithdrawn};
  for (const NameOperation& earlier : operations.first(index)) {
    if (earlier.kind == NameOperationKind::kPublish) states.insert(earlier.content_index);
  }
  return states;
}

/// Returns the indexes of the operations that can take effect after those in `applied_bits`, or nullopt if
/// only operations with an unknown outcome remain. Of equal ones among those, only the earliest is worth
/// trying.
std::optional<std::vector<size_t>> list_candidates(std::span<const NameOperation> operations,
                                                   uint64_t applied_bits) {
  std::vector<size_t> indexes;
  std::set<std::pair<NameOperationKind, int>> unknown_changes;
  Duration first_end_time = Duration::max();
  for (size_t index = 0; index < operations.size() && operations[index].start_time < first_end_time;
       ++index) {
    const NameOperation& operation = operations[index];
    if ((applied_bits >> index & 1) != 0) continue;
    const bool is_unknown = operation.outcome == NameOutcome::kUnknown;
    if (!is_unknown) first_end_time = std::min(first_end_time, operation.end_time);
    if (!is_unknown || unknown_changes.emplace(operation.kind, operation.content_index).second)
      indexes.push_back(index);
  }
  return first_end_time == Duration::max() ? std::nullopt : std::optional(indexes);
}

}  // namespace

bool is_linearizable(std::vector<NameOperation> operations) {
  RANKCAST_ASSERT(operations.size() <= 64);
  std::ranges::sort(operations, {}, &NameOperation::start_time);
  // Each mask has one bit per operation that has taken effect.
  struct Position {
    uint64_t definite_bits = 0;
    uint64_t unknown_bits = 0;
    int state = kNoRecord;
  };
  std::map<std::pair<uint64_t, int>, std::vector<uint64_t>> visited_unknown_bits;
  for (std::deque<Position> queue(1); !queue.empty(); queue.pop_front()) {
    const auto indexes =
        list_candidates(operations, queue.front().definite_bits | queue.front().unknown_bits);
    if (!indexes) return true;
    for (const size_t index : *indexes) {
      Position next = queue.front();
      (operations[index].outcome == NameOutcome::kUnknown ? next.unknown_bits : next.definite_bits) |=
          uint64_t{1} << index;
      for (const int next_state : list_next_states(operations, index, queue.front().state)) {
        next.state = next_state;
        // A position that has used fewer operations of unknown outcome can do whatever this one can.
        std::vector<uint64_t>& visited = visited_unknown_bits[{next.definite_bits, next.state}];
        if (std::ranges::any_of(visited, [&](uint64_t bits) { return (bits & ~next.unknown_bits) == 0; }))
          continue;
        visited.push_back(next.unknown_bits);
        queue.push_back(next);
      }
    }
  }
  return false;
}

std::string format_operations(std::span<const NameOperation> operations) {
  constexpr std::array kKinds{"publish", "unpublish", "resolve", "restore"};
  constexpr std::array kOutcomes{"success", "conflict", "not found", "unknown"};
  std::string text;
  for (const NameOperation& operation : operations) {
    text += fmt::format("\n  {:.3f} to {:.3f} s: {} {}: {}", to_seconds(operation.start_time),
                        to_seconds(operation.end_time), kKinds.at(static_cast<size_t>(operation.kind)),
                        operation.content_index, kOutcomes.at(static_cast<size_t>(operation.outcome)));
  }
  return text;
}

}  // namespace rankcast::testbed
