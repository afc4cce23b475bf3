// Keeps each node revocation in a file of its own, so that a restarted router refuses a revoked node before
// any other neighbor has connected, and so that a damaged file loses only one.
#pragma once

#include "base/task_scope.hpp"
#include "forwarder/router_options.hpp"
#include "identity/revocation.hpp"

namespace rankcast {

inline constexpr const char* kRevokedNodesDirectory = "revoked-nodes";

/// Creates the directory, and returns the revocations that were stored under `root_key`, or all. It skips
/// damaged files, and blocks.
Result<std::vector<NodeRevocation>> load_revoked_nodes(const StateDirectoryOptions& options,
                                                       const std::optional<PublicKey>& root_key = {});

/// Worker 0 calls it.
class RevokedNodeWriter {
 public:
  explicit RevokedNodeWriter(const StateDirectoryOptions& options)
      : options_(options), tasks_(*options.executor) {}

  /// Stores it under `root_key`, the router's current one, which by default is the one that has signed it.
  void add_revocation(const NodeRevocation& revocation, const std::optional<PublicKey>& root_key = {}) {
    unwritten_revocations_.emplace_back(revocation, root_key.value_or(revocation.root_key));
  }

  /// Starts the writes, and repeats those that have failed. Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  StateDirectoryOptions options_;
  TaskScope tasks_;
  std::vector<std::pair<NodeRevocation, PublicKey>> unwritten_revocations_;
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace rankcast
