// Lets the shards of a run end together, when the fetches and publishes of all have ended.
#pragma once

#include <atomic>
#include <set>

#include "testbed/emulator/tunnel.hpp"

namespace rankcast::testbed {

class ShardCompletion {
 public:
  ShardCompletion(Reactor& reactor, Tunnel& tunnel, const TunnelOptions& options);

  /// Call it once, when this shard's fetches and publishes have ended.
  void finish_shard(TimePoint now);

  /// Any thread may call it.
  [[nodiscard]] bool is_run_finished() const { return is_run_finished_; }

 private:
  void send_announcements(TimePoint now);

  Reactor* reactor_;
  Tunnel* tunnel_;
  const TunnelOptions* options_;
  std::set<size_t> finished_shard_indices_;
  size_t final_round_count_ = 0;  ///< The announcements since all shards have finished.
  Timer timer_;
  std::atomic<bool> is_run_finished_ = false;
};

}  // namespace rankcast::testbed
