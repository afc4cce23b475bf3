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

/// Calls `work` for batches of `ranges`, with DiskTasks::run_on_all_queues().
void process_ranges(DiskTasks& tasks, std::vector<LocalRange> ranges, RangeWork work,
                    DiskTasks::Completion completion);

}  // namespace rankcast
