#include "update/range_jobs.hpp"

#include "client/file_output.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kBatchBytes = uint64_t{4} << 20;

/// Opening a file takes about as long as reading this much.
constexpr uint64_t kRangeOverheadBytes = 16384;

struct RangeJob {
  std::vector<LocalRange> ranges;
  RangeWork work;
  DiskTasks::Completion finish_queue;
  size_t next_index = 0;
};

void run_next_batch(DiskTasks& tasks, DiskQueue queue, const std::shared_ptr<RangeJob>& job) {
  const size_t first_index = job->next_index;
  for (uint64_t size_bytes = 0; size_bytes < kBatchBytes && job->next_index < job->ranges.size();) {
    size_bytes += job->ranges[job->next_index++].range.size_bytes + kRangeOverheadBytes;
  }
  const auto batch = std::span(job->ranges).subspan(first_index, job->next_index - first_index);
  tasks.run_task(
      queue, [job, batch] { return job->work(batch); },
      [&tasks, queue, job](TimePoint now) {
        job->next_index < job->ranges.size() ? run_next_batch(tasks, queue, job) : job->finish_queue(now);
      });
}

}  // namespace

void process_ranges(DiskTasks& tasks, std::vector<LocalRange> ranges, RangeWork work,
                    DiskTasks::Completion completion) {
  const auto job = std::make_shared<RangeJob>(std::move(ranges), std::move(work),
                                              join_completions(kFileOutputQueueCount, std::move(completion)));
  for (size_t index = 0; index < kFileOutputQueueCount; ++index) {
    run_next_batch(tasks, static_cast<DiskQueue>(index), job);
  }
}

DiskTasks::Completion join_completions(size_t call_count, DiskTasks::Completion completion) {
  return [remaining_count = std::make_shared<size_t>(call_count),
          completion = std::move(completion)](TimePoint now) {
    if (--*remaining_count == 0) completion(now);
  };
}

}  // namespace rankcast
