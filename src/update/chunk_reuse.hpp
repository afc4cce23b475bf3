// Finds the chunks of the missing pieces in whatever the output holds: an older version, or a damaged one.
#pragma once

#include "update/local_tree.hpp"
#include "update/remote_tree.hpp"
#include "update/staged_pieces.hpp"

namespace rankcast {

/// Receives the sorted ranges of the stream that are still not staged.
using RemainderHandler = std::function<void(std::span<const ByteRange>)>;

/// `remote` must have its layout.
void reuse_chunks(DiskTasks& tasks, RemoteTree& remote, const LocalTree& local, StagedPieces& staged,
                  const RemainderHandler& handle_remainder);

}  // namespace rankcast
