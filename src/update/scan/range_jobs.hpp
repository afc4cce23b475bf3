// Background work on many ranges of local files.
#pragma once

#include "client/read_queue.hpp"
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

/// Opens the file of a LocalRange::path_index. It runs in the background.
using RangeOpener = std::function<Result<std::shared_ptr<File>>(size_t path_index)>;

/// Like process_ranges(), for a `work` that reads its ranges. It passes them to the ReadQueue, with the files
/// in their order on the disk. The ranges of one file must be adjacent in `ranges`.
void read_ranges(DiskTasks& tasks, std::vector<LocalRange> ranges, RangeOpener open_file, RangeWork work,
                 DiskTasks::Completion completion, ReadPriority priority = ReadPriority::kNormal);

}  // namespace rankcast
