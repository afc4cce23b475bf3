// How a scenario is simulated.
#pragma once

#include "client/fetch_node.hpp"
#include "forwarder/router_options.hpp"
#include "origin/origin_options.hpp"
#include "testbed/disk/simulated_file_system.hpp"
#include "testbed/report/progress_printer.hpp"

namespace rankcast::testbed {

struct SimulationOptions {
  Duration drain_time = 10s;       ///< From the last fetch to the final metrics.
  Duration replication_timeout{};  ///< How long origins that still replicate may postpone `drain_time`.

  /// The default omits payload bytes from a large run, unless one of its faults needs them.
  std::optional<PayloadMode> payload_mode;

  Duration timer_resolution = 100us;  ///< Nodes wake at multiples of this.
  Duration disk_latency = 50us;       ///< An executor task takes from 1 to 2 times this.

  bool batches_input = true;  ///< See NetworkOptions.
  bool has_torn_writes =
      false;                ///< A power loss keeps a random half of the unsynced changes instead of none.
  size_t thread_count = 1;  ///< It does not change the trace.

  // Each is called at every start of a host, with its index in Scenario::hosts.
  std::function<void(size_t, OriginOptions&)> configure_origin;
  std::function<void(size_t, RouterOptions&)> configure_router;
  std::function<void(size_t, FetchOptions&)> configure_fetch;
  std::function<void(size_t, SimulatedFileSystem&)> configure_disk;

  /// Called once per kSeriesIntervalS from time 0, while no node runs.
  std::function<void(const RunProgress&)> handle_progress;
};

}  // namespace rankcast::testbed
