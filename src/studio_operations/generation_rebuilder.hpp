// Computes stored generations again from the files of a version, so that a publish can repair reused data
// that is damaged on every origin.
#pragma once

#include <atomic>

#include "io/posix_file_system.hpp"
#include "packer/source_tree.hpp"
#include "tree/pack_layout.hpp"

namespace rankcast {

/// Thread-safe.
class GenerationRebuilder {
 public:
  /// `layout` is that of the version with the files of `source`. `compression_level` is tried first.
  GenerationRebuilder(SourceTree source, PackLayout layout, int compression_level);

  /// Fails unless the version has every byte of each frame that overlaps the generation. The origin checks
  /// the hash of the result.
  [[nodiscard]] Result<> rebuild_generation(const GenerationKey& key, MutableByteSpan destination);

 private:
  [[nodiscard]] std::optional<Bytes> read_decoded_frame(size_t frame_index) const;

  /// The layout does not have the compression level, so this searches for one that gives the stored size.
  [[nodiscard]] Result<Bytes> rebuild_frame(size_t frame_index);

  PosixFileSystem file_system_;
  SourceTree source_;
  PackLayout layout_;
  std::atomic<int> compression_level_;
};

}  // namespace rankcast
