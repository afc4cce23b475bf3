// The settings of a run on real processes that are not part of the scenario.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/address.hpp"

namespace rankcast::testbed {

struct ShardOptions {
  std::vector<SocketAddress>
      addresses;  ///< Of every shard. Each uses one port per thread, starting at this one.
  size_t index = 0;
  std::chrono::sys_seconds start_time;  ///< Time 0.
  std::filesystem::path key_directory;  ///< Written by `rankcast keygen`, and the same for all shards.
  size_t mtu_bytes = 1500;
};

struct RunOptions {
  std::filesystem::path rankcast_path;
  std::filesystem::path testbed_path;

  /// It is created and kept. If empty, the run uses a temporary directory and removes it.
  std::filesystem::path work_directory;
  size_t thread_count = 1;
  size_t router_thread_count = 0;  ///< 0: by each router's share of the traffic.

  /// Runs the emulator's threads under SCHED_FIFO, so that they do not wait for a core. It is off
  /// because it needs CAP_SYS_NICE, and starves the nodes unless `thread_count` leaves cores for them. See
  /// journal/cluster-runs.md.
  bool has_realtime_priority = false;

  /// Passes --reserve-cache to the routers, so that page faults cause no lag. It is off because older routers
  /// lack the option, and it inflates their RSS. Turn it on for large caches; see journal/cluster-runs.md.
  bool reserves_caches = false;
  std::optional<ShardOptions> shard;
};

}  // namespace rankcast::testbed
