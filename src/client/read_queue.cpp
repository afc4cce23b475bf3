#include "client/read_queue.hpp"

#include <algorithm>
#include <utility>

#include "base/geometry.hpp"

namespace rankcast {
namespace {

/// The disk reads one batch while each thread processes another one.
constexpr size_t kBatchesPerReader = 2;

}  // namespace

ReadQueue::ReadQueue(DiskTasks& tasks, size_t core_count)
    : tasks_(&tasks), queued_counts_(std::clamp<size_t>(core_count, 2, kMaxReaderQueueCount)) {}

void ReadQueue::add_job(BatchSource take_batch, ReadPriority priority, DiskTasks::Completion completion) {
  const auto job = std::make_shared<Job>(Job{std::move(take_batch), priority, std::move(completion)});
  job->next_batch = job->take_batch();
  if (!job->next_batch) {
    tasks_->run_task(DiskQueue::kDevice, [] { return Result<>(); }, job->completion);
    return;
  }
  jobs_.insert(std::ranges::upper_bound(jobs_, priority, {}, &Job::priority), job);
  start_batches();
}

void ReadQueue::read_generations(File& file, GenerationIndex begin, GenerationIndex end, GenerationWork work,
                                 DiskTasks::Completion completion) {
  auto take_batch = [&file, next_index = begin, end,
                     work = std::make_shared<GenerationWork>(std::move(work))]() mutable {
    const GenerationIndex first_index = next_index;
    next_index = std::min<uint64_t>(end, first_index + (kReadBatchBytes / kGenerationBytes));
    const auto load_ranges = [&file, first_index, count = next_index - first_index] {
      file.load_range(uint64_t{first_index} * kGenerationBytes, uint64_t{count} * kGenerationBytes);
    };
    const auto process_ranges = [=] { return (*work)(first_index, next_index); };
    return first_index < end ? std::optional(ReadBatch{load_ranges, process_ranges}) : std::nullopt;
  };
  add_job(std::move(take_batch), ReadPriority::kNormal, std::move(completion));
}

void ReadQueue::start_batches() {
  while (!jobs_.empty() && running_count_ < kBatchesPerReader * queued_counts_.size()) {
    const std::shared_ptr<Job> job = jobs_.front();
    ReadBatch batch = *std::exchange(job->next_batch, job->take_batch());
    if (!job->next_batch) jobs_.pop_front();
    ++running_count_;
    ++job->running_count;
    tasks_->run_task(
        DiskQueue::kDevice,
        [load_ranges = std::move(batch.load_ranges)] { return Result<>().map(load_ranges); },
        [this, job, work = std::move(batch.process_ranges)](TimePoint /*now*/) { process_batch(job, work); });
  }
}

void ReadQueue::process_batch(const std::shared_ptr<Job>& job, DiskTasks::Work work) {
  const size_t reader_index = std::ranges::min_element(queued_counts_) - queued_counts_.begin();
  ++queued_counts_[reader_index];
  tasks_->run_task(static_cast<DiskQueue>(static_cast<size_t>(DiskQueue::kFirstReader) + reader_index),
                   std::move(work), [this, job, reader_index](TimePoint now) {
                     --queued_counts_[reader_index];
                     --running_count_;
                     --job->running_count;
                     start_batches();
                     // It can cancel the tasks, which destroys this object.
                     if (!job->next_batch && job->running_count == 0) job->completion(now);
                   });
}

}  // namespace rankcast
