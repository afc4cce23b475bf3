#include "tests/origin/linearizability.hpp"

#include <array>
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
  }
  if (operation.outcome == NameOutcome::kUnknown ? next_state == state : operation.outcome != expected)
    return std::nullopt;
  return next_state;
}

}  // namespace

bool is_linearizable(std::span<const NameOperation> operations) {
  RANKCAST_ASSERT(operations.size() <= 64);
  using Position = std::pair<uint64_t, int>;  // A bit per operation that has taken effect, and the state.
  std::set<Position> visited;
  std::vector<Position> stack = {{0, kNoRecord}};
  while (!stack.empty()) {
    const auto [applied_bits, state] = stack.back();
    stack.pop_back();
    Duration first_end_time = Duration::max();
    for (size_t index = 0; index < operations.size(); ++index) {
      if ((applied_bits >> index & 1) == 0 && operations[index].outcome != NameOutcome::kUnknown)
        first_end_time = std::min(first_end_time, operations[index].end_time);
    }
    if (first_end_time == Duration::max()) return true;
    for (size_t index = 0; index < operations.size(); ++index) {
      if ((applied_bits >> index & 1) != 0 || operations[index].start_time >= first_end_time) continue;
      const std::optional<int> next_state = apply_operation(operations[index], state);
      if (!next_state) continue;
      const Position next{applied_bits | uint64_t{1} << index, *next_state};
      if (visited.insert(next).second) stack.push_back(next);
    }
  }
  return false;
}

std::string format_operations(std::span<const NameOperation> operations) {
  constexpr std::array kKinds{"publish", "unpublish", "resolve"};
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
