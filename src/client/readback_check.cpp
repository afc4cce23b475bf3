#include "client/readback_check.hpp"

#include "wire/crc32c.hpp"

namespace rankcast {
namespace {

/// Bounds the time for which a cancellation waits.
constexpr GenerationIndex kGenerationsPerReadback = 64;

}  // namespace

void ReadbackCheck::record_generation(GenerationIndex index, ByteSpan verified_bytes) {
  checksums_[index] = compute_crc32c(verified_bytes, 0);
}

void ReadbackCheck::check_file(DiskTasks& tasks, DiskTasks::Completion completion) {
  tasks.run_task(
      DiskQueue::kScanAndCommit, [this] { return staging_->seal_data_file(size_bytes_); },
      [this, &tasks, completion = std::move(completion)](TimePoint /*now*/) {
        tasks.run_on_all_queues(std::bind_front(&ReadbackCheck::take_batch, this), completion);
      });
}

DiskTasks::Work ReadbackCheck::take_batch() {
  const GenerationIndex begin = next_index_;
  next_index_ = std::min(begin + kGenerationsPerReadback, layout_.get_data_generation_count());
  if (begin == next_index_) return {};
  return std::bind_front(&ReadbackCheck::check_generations, this, begin, next_index_);
}

Result<> ReadbackCheck::check_generations(GenerationIndex begin, GenerationIndex end) const {
  Bytes buffer;
  for (GenerationIndex index = begin; index < end; ++index) {
    buffer.resize(layout_.get_generation_size(index));
    const Result<size_t> size_bytes =
        staging_->get_data_file().read_at(uint64_t{index} * kGenerationBytes, buffer);
    RANKCAST_RETURN_IF_ERROR(size_bytes);
    if (*size_bytes != buffer.size() || compute_crc32c(buffer, 0) != checksums_[index])
      return staging_->make_damage_error();
  }
  return {};
}

}  // namespace rankcast
