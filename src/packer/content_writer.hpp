// Appends the sections of a tree's content to a file.
#pragma once

#include "base/file_system.hpp"
#include "packer/work_pool.hpp"
#include "tree/footer.hpp"

namespace rankcast {

/// The zstd level of indexes and deltas, which every console downloads.
inline constexpr int kHighCompressionLevel = 19;

class ContentWriter {
 public:
  ContentWriter(File& file, std::optional<ReleaseKey> key) : file_(&file), key_(key) {}

  /// Encodes the results of `produce` in parallel, and returns the ranges of the frames.
  Result<std::vector<ByteRange>> write_frames(size_t thread_count, size_t frame_count, int compression_level,
                                              const std::function<Result<Bytes>(size_t)>& produce);
  Result<ByteRange> write_frame(const Bytes& bytes);
  Result<ByteRange> write_unencrypted_frame(ByteSpan bytes);
  Result<> write_footer(const TreeFooter& footer);
  Result<> pad_to_generation() { return write_bytes(Bytes((0 - size_bytes_) % kGenerationBytes)); }

  [[nodiscard]] uint64_t get_size() const { return size_bytes_; }

 private:
  Result<> write_bytes(ByteSpan bytes);

  File* file_;
  std::optional<ReleaseKey> key_;
  uint64_t size_bytes_ = 0;
};

}  // namespace rankcast
