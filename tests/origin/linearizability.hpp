// Decides whether the operations on one name could have taken effect one at a time, each between its start
// and its end. It is the search of Wing and Gong, with a table of visited states.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace rankcast::testbed {

enum class NameOperationKind : uint8_t {
  kPublish,
  kUnpublish,
  kResolve,

  /// All origins return to a backup, and recover. It can lose any earlier change, but only once: the name
  /// gets one of its earlier states, which later operations must follow.
  kRestore,
};

enum class NameOutcome : uint8_t {
  kSuccess,
  kConflict,
  kNotFound,
  kUnknown,  ///< The operation can take effect at any time after its start, or never.
};

struct NameOperation {
  NameOperationKind kind = NameOperationKind::kResolve;
  NameOutcome outcome = NameOutcome::kUnknown;
  int content_index = 0;  ///< The argument of a publish, or the result of a resolve.
  Duration start_time{};
  Duration end_time{};
};

/// Takes at most 64 operations. The name has no record before the first.
bool is_linearizable(std::vector<NameOperation> operations);

/// Returns one line per operation.
std::string format_operations(std::span<const NameOperation> operations);

}  // namespace rankcast::testbed
