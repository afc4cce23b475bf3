// Finds the chunks of the missing pieces in whatever the output holds: an older version, or a damaged one.
#pragma once

#include "update/download/staged_pieces.hpp"
#include "update/reader/remote_tree.hpp"
#include "update/scan/local_tree.hpp"

namespace rankcast {

struct ChunkQuery {
  const LocalTree* local = nullptr;
  const StagedPieces* staged = nullptr;
  std::vector<ByteRange> missing_ranges;  ///< Of the stream, sorted.

  /// Receives each chunk that is found, once for each of its offsets.
  RemoteTree::StreamHandler store_chunk = [](uint64_t /*stream_offset*/, ByteSpan /*bytes*/) {
    return Result<>();
  };
};

/// Receives the sorted ranges of the stream that are still missing.
using RemainderHandler = std::function<void(std::span<const ByteRange>)>;

/// `remote` must have its layout.
void reuse_chunks(DiskTasks& tasks, RemoteTree& remote, const ChunkQuery& query,
                  const RemainderHandler& handle_remainder);

}  // namespace rankcast
