// Keeps the deltas of the pieces that only the versions inside a chain have. Those pieces are never written.
// The methods block, and are thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "update/delta_schedule.hpp"

namespace rankcast {

class DeltaSpool {
 public:
  struct SpooledPiece {
    const ScheduledSegment* segment = nullptr;  ///< It has the sources of `delta`.
    Bytes delta;
  };

  /// The first piece creates a file in `directory`, which loses its name at once.
  DeltaSpool(FileSystem& file_system, std::filesystem::path directory)
      : file_system_(&file_system), directory_(std::move(directory)) {}

  Result<> write_piece(const ShortHash& hash, const ScheduledSegment& segment, ByteSpan delta);

  /// Fails if the piece was not written.
  Result<SpooledPiece> read_piece(const ShortHash& hash);

 private:
  Result<> create_file();

  FileSystem* file_system_;
  std::filesystem::path directory_;
  std::mutex mutex_;
  std::shared_ptr<File> file_;
  uint64_t size_bytes_ = 0;
  std::map<ShortHash, std::pair<const ScheduledSegment*, ByteRange>> frames_;
};

}  // namespace rankcast
