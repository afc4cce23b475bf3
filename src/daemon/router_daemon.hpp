// The router daemon.
#pragma once

#include "daemon/settings.hpp"
#include "forwarder/router_options.hpp"

namespace rankcast {

/// Runs a router as run_daemon() describes. `modify_options` can change any option but `worker_count`; the
/// testbed injects faults and baselines through it, which no setting can do.
Result<> run_router_daemon(const DaemonArguments& arguments,
                           const std::function<void(RouterOptions&)>& modify_options = {});

}  // namespace rankcast
