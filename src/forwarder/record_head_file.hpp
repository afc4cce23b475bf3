// Keeps the router's RecordHeads in its state directory, so that it still reports them after a restart.
// Worker 0 calls it, and the file is written on the executor.
#pragma once

#include "base/task_scope.hpp"
#include "control_plane/routing_agent.hpp"
#include "forwarder/router_options.hpp"

namespace rankcast {

class RecordHeadFile {
 public:
  /// Gives `routing` the records that an earlier run has saved for the network of the identity of `faces`. It
  /// blocks.
  RecordHeadFile(const StateDirectoryOptions& options, const FaceTable& faces, RoutingAgent& routing);

  /// Call it after RoutingAgent::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  [[nodiscard]] std::filesystem::path get_path() const;

  StateDirectoryOptions options_;
  const FaceTable* faces_;
  TaskScope tasks_;
  PublicKey root_key_;  ///< A reload can rotate it, and the file then moves.
  std::filesystem::path written_path_;
  const RecordHeads* heads_;
  std::optional<uint64_t> written_revision_;      ///< Empty after a failed write.
  TimePoint next_write_time_ = TimePoint::min();  ///< kNoDeadline during a write.
  bool has_failed_ = false;
};

}  // namespace rankcast
