// Keeps each node revocation in a file of its own, so that a restarted router refuses a revoked node before
// any other neighbor has connected, and so that a damaged file loses only one.
#pragma once

#include "base/task_scope.hpp"
#include "forwarder/router_options.hpp"
#include "identity/revocation.hpp"

namespace rankcast {

inline constexpr const char* kRevokedNodesDirectory = "revoked-nodes";

/// Creates the directory, and returns its revocations of all roots, or those of `root_key` and of this
/// instance if it has a label. It skips damaged files, and blocks.
Result<std::vector<NodeRevocation>> load_revoked_nodes(const StateDirectoryOptions& options,
                                                       const PublicKey& root_key = {});

/// Worker 0 calls it.
class RevokedNodeWriter {
 public:
  explicit RevokedNodeWriter(const StateDirectoryOptions& options)
      : options_(options), tasks_(*options.executor) {}

  void add_revocation(const NodeRevocation& revocation) { unwritten_revocations_.push_back(revocation); }

  /// Starts the writes, and repeats those that have failed. Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  StateDirectoryOptions options_;
  TaskScope tasks_;
  std::vector<NodeRevocation> unwritten_revocations_;
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace rankcast
