#include "client/readback_check.hpp"

#include "wire/packet_protection.hpp"

namespace rankcast {
namespace {

/// Older bytes have been written back. Reusing their page cache costs less than growing it.
constexpr uint64_t kMaxCachedBytes = uint64_t{64} << 20;

}  // namespace

StagedGeneration::StagedGeneration(GenerationIndex generation_index, ByteSpan verified_bytes)
    : index(generation_index), checksum(compute_crc32c(verified_bytes, 0)) {}

Result<bool> ReadbackCheck::check_batch(File& file, std::vector<StagedGeneration> batch) {
  std::ranges::sort(batch, {}, &StagedGeneration::index);
  std::vector<Extent> extents;
  for (const StagedGeneration& generation : batch) {
    const uint64_t offset = uint64_t{generation.index} * kGenerationBytes;
    buffer_.resize(layout_.get_generation_size(generation.index));
    const Result<size_t> size_bytes = file.read_at(offset, buffer_);
    RANKCAST_RETURN_IF_ERROR(size_bytes);
    if (*size_bytes != buffer_.size() ||
        StagedGeneration(generation.index, buffer_).checksum != generation.checksum)
      return false;
    if (extents.empty() || extents.back().offset + extents.back().size_bytes != offset)
      extents.push_back({offset});
    extents.back().size_bytes += buffer_.size();
  }
  for (const Extent& extent : extents) retire_extent(file, extent);
  return true;
}

void ReadbackCheck::retire_extent(File& file, const Extent& extent) {
  file.start_writeback(extent.offset, extent.size_bytes);
  cached_extents_.push_back(extent);
  for (cached_bytes_ += extent.size_bytes; cached_bytes_ > kMaxCachedBytes; cached_extents_.pop_front()) {
    const Extent& oldest = cached_extents_.front();
    file.release_cached_range(oldest.offset, oldest.size_bytes);
    cached_bytes_ -= oldest.size_bytes;
  }
}

}  // namespace rankcast
