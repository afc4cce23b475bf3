#include "update/scan/range_jobs.hpp"

#include <algorithm>
#include <utility>

namespace rankcast {
namespace {

/// Opening a file takes about as long as reading this much.
constexpr uint64_t kRangeOverheadBytes = 16384;

/// Bounds the time for which other tasks wait.
constexpr size_t kLocatedFilesPerTask = 256;

struct RangeJob {
  std::vector<LocalRange> ranges;
  RangeWork work;
  size_t next_index = 0;

  std::span<const LocalRange> take_ranges() {
    const size_t first_index = next_index;
    for (uint64_t size_bytes = 0; size_bytes < kReadBatchBytes && next_index < ranges.size();)
      size_bytes += ranges[next_index++].range.size_bytes + kRangeOverheadBytes;
    return std::span(ranges).subspan(first_index, next_index - first_index);
  }
};

/// Sorts the ranges of a RangeJob by the positions of their files on the disk, and then reads them.
class OrderedRangeJob : public std::enable_shared_from_this<OrderedRangeJob> {
 public:
  OrderedRangeJob(DiskTasks& tasks, RangeJob job, RangeOpener open_file, ReadPriority priority,
                  DiskTasks::Completion completion)
      : tasks_(&tasks),
        job_(std::move(job)),
        open_file_(std::move(open_file)),
        priority_(priority),
        completion_(std::move(completion)) {}

  void start_job() {
    const auto self = shared_from_this();
    if (unlocated_index_ < job_.ranges.size()) {
      tasks_->run_task(
          DiskQueue::kDevice, [self] { return Result<>().map([&] { self->locate_files(); }); },
          [self](TimePoint /*now*/) { self->start_job(); });
      return;
    }
    const auto take_batch = [self]() -> std::optional<ReadBatch> {
      const std::span<const LocalRange> batch = self->job_.take_ranges();
      if (batch.empty()) return std::nullopt;
      return ReadBatch{[=] { self->load_ranges(batch); }, [=] { return self->job_.work(batch); }};
    };
    tasks_->get_read_queue().add_job(take_batch, priority_, completion_);
  }

 private:
  struct LocatedFile {
    uint64_t device_offset = 0;
    std::span<const LocalRange> ranges;
  };

  void locate_files() {
    for (size_t count = 0; count < kLocatedFilesPerTask && unlocated_index_ < job_.ranges.size(); ++count) {
      const std::span<const LocalRange> ranges =
          take_file_ranges(std::span(job_.ranges).subspan(unlocated_index_));
      const auto file = open_file_(ranges.front().path_index);
      const std::optional<uint64_t> offset = file ? (*file)->find_device_offset() : 0;
      if (!offset) {
        unlocated_index_ = job_.ranges.size();  // The order of the paths is that of an installation.
        return;
      }
      files_.push_back({*offset, ranges});
      unlocated_index_ += ranges.size();
    }
    if (unlocated_index_ < job_.ranges.size()) return;
    std::ranges::stable_sort(files_, {}, &LocatedFile::device_offset);
    std::vector<LocalRange> sorted_ranges;
    sorted_ranges.reserve(job_.ranges.size());
    for (const LocatedFile& file : std::exchange(files_, {}))
      sorted_ranges.insert(sorted_ranges.end(), file.ranges.begin(), file.ranges.end());
    job_.ranges = std::move(sorted_ranges);
  }

  void load_ranges(std::span<const LocalRange> batch) const {
    while (!batch.empty()) {
      const std::span<const LocalRange> ranges = take_file_ranges(batch);
      if (const auto file = open_file_(ranges.front().path_index)) {
        for (const LocalRange& range : ranges)
          (*file)->load_range(range.range.offset, range.range.size_bytes);
      }
      batch = batch.subspan(ranges.size());
    }
  }

  /// Returns the leading `ranges` that are in one file.
  static std::span<const LocalRange> take_file_ranges(std::span<const LocalRange> ranges) {
    return {ranges.begin(), std::ranges::find_if(ranges, [&](const LocalRange& range) {
              return range.path_index != ranges.front().path_index;
            })};
  }

  DiskTasks* tasks_;
  RangeJob job_;
  RangeOpener open_file_;
  ReadPriority priority_;
  DiskTasks::Completion completion_;
  std::vector<LocatedFile> files_;
  size_t unlocated_index_ = 0;  ///< Of the first range whose file is not in `files_`.
};

}  // namespace

void process_ranges(DiskTasks& tasks, std::vector<LocalRange> ranges, RangeWork work,
                    DiskTasks::Completion completion) {
  const auto take_work = [job = std::make_shared<RangeJob>(std::move(ranges), std::move(work))] {
    const std::span<const LocalRange> batch = job->take_ranges();
    return batch.empty() ? DiskTasks::Work() : [job, batch] { return job->work(batch); };
  };
  tasks.run_on_all_queues(take_work, std::move(completion));
}

void read_ranges(DiskTasks& tasks, std::vector<LocalRange> ranges, RangeOpener open_file, RangeWork work,
                 DiskTasks::Completion completion, ReadPriority priority) {
  std::make_shared<OrderedRangeJob>(tasks, RangeJob{std::move(ranges), std::move(work)}, std::move(open_file),
                                    priority, std::move(completion))
      ->start_job();
}

}  // namespace rankcast
