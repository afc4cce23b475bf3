// The configuration of a router.
#pragma once

#include <filesystem>
#include <functional>

#include "base/executor.hpp"
#include "base/file_system.hpp"
#include "discovery/router_discovery.hpp"
#include "face/face_options.hpp"
#include "ordering/port_scheduler.hpp"

namespace rankcast {

/// The optional second cache tier. `file_system` and `executor` outlive the router.
struct DiskCacheOptions {
  FileSystem* file_system = nullptr;
  Executor* executor = nullptr;  ///< Runs its completions on the thread of worker 0.
  std::filesystem::path directory;
  uint64_t capacity_bytes = 0;
};

/// Where a router keeps what must survive a restart. The pointers are as in DiskCacheOptions.
struct StateDirectoryOptions {
  FileSystem* file_system = nullptr;
  Executor* executor = nullptr;
  std::filesystem::path directory;

  /// Is set if routers of other networks may use the directory. It names this router's files of earlier
  /// roots.
  std::string instance_label;
};

/// The requests that a client keeps open on one face: 10 Gbit/s with 200 ms from Interest to last repair.
inline constexpr size_t kMaxClientRequests = 1024;

/// Limits on the Interests that wait in the PIT. Each occupies about 400 bytes.
struct PitLimits {
  size_t max_demands = 65'536;
  size_t max_demands_per_address = 49'152;  ///< Many consoles can share one carrier NAT address.
  size_t max_demands_per_client_face = kMaxClientRequests;
};

struct RouterOptions {
  /// The router sets `role`, `worker_index` and `worker_count`, derives one seed per worker, and divides the
  /// face limits among the workers.
  FaceTableOptions faces;
  size_t worker_count = 1;
  bool has_dedicated_forwarder = false;  ///< The driver steers almost no clients to worker 0.

  /// Covers cached generations, generations that faces still send from, and decoders.
  uint64_t cache_size_bytes = uint64_t{8} << 30;
  std::optional<DiskCacheOptions> disk_cache;
  std::optional<StateDirectoryOptions> state_directory;
  ExecutorQueues hash_executor;  ///< See ConsumerOptions. Runs its completions on the thread of worker 0.
  PitLimits pit_limits;
  std::optional<double> egress_limit_bps;  ///< Caps the IP traffic of all workers to clients.
  ServicePolicy service_policy = ServicePolicy::kOrdered;

  /// Without the declarations of consoles, it neither orders them nor makes offers, like a router of 0.4.0.
  bool accepts_demand = true;
  BackgroundRunner run_in_background;  ///< Optional.
  DiscoveryOptions discovery;

  /// Makes the driver call poll() on a worker soon. Any worker's thread calls it. Unused with one worker.
  std::function<void(size_t worker_index)> wake_worker;
};

}  // namespace rankcast
