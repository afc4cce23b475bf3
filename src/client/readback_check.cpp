#include "client/readback_check.hpp"

#include "client/read_queue.hpp"
#include "wire/crc32c.hpp"

namespace rankcast {

void ReadbackCheck::record_generation(GenerationIndex index, ByteSpan verified_bytes) {
  checksums_[index] = compute_crc32c(verified_bytes, 0);
}

void ReadbackCheck::check_file(DiskTasks& tasks, DiskTasks::Completion completion) {
  tasks.run_task(
      DiskQueue::kScanAndCommit, [this] { return staging_->seal_data_file(size_bytes_); },
      [this, &tasks, completion = std::move(completion)](TimePoint /*now*/) {
        tasks.get_read_queue().read_generations(
            staging_->get_data_file(), 0, layout_.get_data_generation_count(),
            std::bind_front(&ReadbackCheck::check_generations, this), completion);
      });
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
