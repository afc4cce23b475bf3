// Background work on many ranges of local files.
#pragma once

#include "client/disk_tasks.hpp"
#include "tree/byte_range.hpp"

namespace rankcast {

struct LocalRange {
  size_t path_index = 0;
  ByteRange range;  ///< In the file.
};

using RangeWork = std::function<Result<>(std::span<const LocalRange>)>;

/// Calls `work` for batches of `ranges`, on all disk queues. Each queue has one batch at a time, so other
/// tasks and a cancellation wait for one batch at most.
void process_ranges(DiskTasks& tasks, std::vector<LocalRange> ranges, RangeWork work,
                    DiskTasks::Completion completion);

/// Returns a function whose call number `call_count` calls `completion`.
DiskTasks::Completion join_completions(size_t call_count, DiskTasks::Completion completion);

}  // namespace rankcast
