// Keeps the deltas of the pieces that only the versions inside a chain have. Those pieces are never written.
// The file outlasts an interruption, so that the next fetch resumes. The methods block, and are thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "tree/delta_codec.hpp"
#include "update/download/delta_schedule.hpp"

namespace rankcast {

/// Each block of a piece has its own delta, so that a short copy parses little.
inline constexpr size_t kSpoolBlockBytes = 32768;

struct ScheduledPiece {
  const ScheduledSegment* segment = nullptr;
  uint64_t size_bytes = 0;
};

class DeltaSpool {
 public:
  struct SpooledPiece {
    const ScheduledSegment* segment = nullptr;  ///< It has the sources of the deltas.
    std::span<const ByteRange> block_frames;
  };

  /// The first piece creates the file `path`, with no more access than `output_path` has.
  DeltaSpool(FileSystem& file_system, std::filesystem::path path, std::filesystem::path output_path)
      : file_system_(&file_system), path_(std::move(path)), output_path_(std::move(output_path)) {}

  /// Adopts the pieces of `schedule` that an earlier fetch has written, from a bounded part of the file.
  /// Returns false if another call is needed. It precedes write_piece(), and `schedule` must outlive the
  /// object.
  bool adopt_pieces(const DeltaSchedule& schedule);

  /// Returns whether `segment` has a target to stage, or one that the spool lacks.
  bool needs_segment(const ScheduledSegment& segment);

  /// `piece` is at `target_offset` of `delta`, which belongs to `segment`.
  Result<> write_piece(const PieceId& piece, const ScheduledSegment& segment, const DeltaTable& delta,
                       uint64_t target_offset);
  std::optional<SpooledPiece> find_piece(const ShortHash& hash);
  [[nodiscard]] Result<Bytes> read_block(ByteRange frame_range) const;

  /// Takes the result of staging pieces. If the disk is full and the spool has a file, it frees that for
  /// good, and returns success. The packs then supply the missing pieces.
  Result<> yield_space(Result<> result);

 private:
  Result<> open_file();

  /// Adopts the record at `size_bytes_`, and moves behind it. Returns false if it is incomplete or damaged.
  bool adopt_record(uint64_t file_size_bytes);

  FileSystem* file_system_;
  std::filesystem::path path_;
  std::filesystem::path output_path_;
  std::map<ShortHash, ScheduledPiece> scheduled_pieces_;
  std::mutex mutex_;
  std::shared_ptr<File> file_;
  uint64_t size_bytes_ = 0;
  bool has_yielded_space_ = false;
  std::map<ShortHash, std::pair<const ScheduledSegment*, std::vector<ByteRange>>> pieces_;
};

/// Returns the segment that produces each piece with PieceUse::kSpool.
std::map<ShortHash, ScheduledPiece> list_spooled_pieces(const DeltaSchedule& schedule);

/// Also removes the directory if it is then empty. Returns whether it has removed a file. It blocks.
bool remove_spool_file(FileSystem& file_system, const std::filesystem::path& path);

}  // namespace rankcast
