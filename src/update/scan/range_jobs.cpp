#include "update/scan/range_jobs.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kBatchBytes = uint64_t{4} << 20;

/// Opening a file takes about as long as reading this much.
constexpr uint64_t kRangeOverheadBytes = 16384;

struct RangeJob {
  std::vector<LocalRange> ranges;
  RangeWork work;
  size_t next_index = 0;
};

DiskTasks::Work take_range_batch(const std::shared_ptr<RangeJob>& job) {
  const size_t first_index = job->next_index;
  for (uint64_t size_bytes = 0; size_bytes < kBatchBytes && job->next_index < job->ranges.size();) {
    size_bytes += job->ranges[job->next_index++].range.size_bytes + kRangeOverheadBytes;
  }
  const auto batch = std::span(job->ranges).subspan(first_index, job->next_index - first_index);
  if (batch.empty()) return {};
  return [job, batch] { return job->work(batch); };
}

}  // namespace

void process_ranges(DiskTasks& tasks, std::vector<LocalRange> ranges, RangeWork work,
                    DiskTasks::Completion completion) {
  tasks.run_on_all_queues(
      std::bind_front(take_range_batch, std::make_shared<RangeJob>(std::move(ranges), std::move(work))),
      std::move(completion));
}

}  // namespace rankcast
