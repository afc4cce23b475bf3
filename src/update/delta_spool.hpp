// Keeps the deltas of the pieces that only the versions inside a chain have. Those pieces are never written.
// The methods block, and are thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "tree/delta_codec.hpp"
#include "update/delta_schedule.hpp"

namespace rankcast {

/// Each block of a piece has its own delta, so that a short copy parses little.
inline constexpr size_t kSpoolBlockBytes = 32768;

class DeltaSpool {
 public:
  struct SpooledPiece {
    const ScheduledSegment* segment = nullptr;  ///< It has the sources of the deltas.
    std::span<const ByteRange> block_frames;
  };

  /// The first piece creates a file in `directory`, which loses its name at once.
  DeltaSpool(FileSystem& file_system, std::filesystem::path directory)
      : file_system_(&file_system), directory_(std::move(directory)) {}

  /// `piece` is at `target_offset` of `delta`, which belongs to `segment`.
  Result<> write_piece(const PieceId& piece, const ScheduledSegment& segment, const DeltaTable& delta,
                       uint64_t target_offset);
  std::optional<SpooledPiece> find_piece(const ShortHash& hash);
  [[nodiscard]] Result<Bytes> read_block(ByteRange frame_range) const;

  /// Takes the result of staging pieces. If the disk is full and the spool has a file, it frees that for
  /// good, and returns success. The packs then supply the missing pieces.
  Result<> yield_space(Result<> result);

 private:
  Result<> create_file();

  FileSystem* file_system_;
  std::filesystem::path directory_;
  std::mutex mutex_;
  std::shared_ptr<File> file_;
  uint64_t size_bytes_ = 0;
  bool has_yielded_space_ = false;
  std::map<ShortHash, std::pair<const ScheduledSegment*, std::vector<ByteRange>>> pieces_;
};

}  // namespace rankcast
