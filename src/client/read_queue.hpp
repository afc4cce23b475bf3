// Reads long ranges of local files in one sequence, and processes them on all cores
// (journal/disk-pipeline.md).
//
// Threads that read by themselves make a hard disk seek between their positions. Here, only
// DiskQueue::kDevice sends requests to the disk, a few batches ahead of the threads that read the page cache.
#pragma once

#include <deque>
#include <optional>

#include "base/file_system.hpp"
#include "base/identifiers.hpp"
#include "client/disk_tasks.hpp"

namespace rankcast {

/// Bounds the time for which a cancellation, a pause or another job waits.
inline constexpr uint64_t kReadBatchBytes = uint64_t{4} << 20;

struct ReadBatch {
  std::function<void()> load_ranges;  ///< Calls File::load_range().
  DiskTasks::Work process_ranges;     ///< Runs concurrently with that of other batches.
};

enum class ReadPriority : uint8_t {
  kNormal,
  kIdle,  ///< The job advances only while no normal job has a batch to start.
};

/// Every method runs on the node's thread.
class ReadQueue {
 public:
  /// Returns nullopt after the last batch.
  using BatchSource = std::function<std::optional<ReadBatch>()>;

  /// Gets the generations [begin, end) of one batch.
  using GenerationWork = std::function<Result<>(GenerationIndex begin, GenerationIndex end)>;

  ReadQueue(DiskTasks& tasks, size_t core_count);

  /// Jobs of one priority start in the order of the calls. `completion` never runs inside this call.
  void add_job(BatchSource take_batch, ReadPriority priority, DiskTasks::Completion completion);

  /// Adds a job for the generations [begin, end) of `file`, which has each at its offset in the content.
  void read_generations(File& file, GenerationIndex begin, GenerationIndex end, GenerationWork work,
                        DiskTasks::Completion completion);

 private:
  struct Job {
    BatchSource take_batch;
    ReadPriority priority = ReadPriority::kNormal;
    DiskTasks::Completion completion;
    std::optional<ReadBatch> next_batch;
    size_t running_count = 0;
  };

  void start_batches();
  void process_batch(const std::shared_ptr<Job>& job, DiskTasks::Work work);

  DiskTasks* tasks_;
  std::deque<std::shared_ptr<Job>> jobs_;  ///< Those that have a next batch, by priority.
  std::vector<size_t> queued_counts_;      ///< Of batches, for each reader queue.
  size_t running_count_ = 0;
};

}  // namespace rankcast
