// Produces whole pieces from those at the output: by copying them, or by applying deltas to them.
#pragma once

#include "update/local_tree.hpp"
#include "update/remote_tree.hpp"
#include "update/staged_pieces.hpp"

namespace rankcast {

/// A piece whose sources cannot be read, or have changed since the scan, stays missing.
void reuse_pieces(DiskTasks& tasks, RemoteTree& remote, const LocalTree& local, StagedPieces& staged,
                  DiskTasks::Completion completion);

}  // namespace rankcast
