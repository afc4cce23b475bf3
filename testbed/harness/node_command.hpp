// Translates a scenario's origin or router into the command line of its daemon.
#pragma once

#include "testbed/harness/run_context.hpp"

namespace rankcast::testbed {

Command make_node_command(const RunContext& context, size_t host_index,
                          const std::vector<SocketAddress>& peers);

/// Replaces `rankcast router` with the testbed's own router, which has options for faults and baselines.
void select_modified_router(Command& command, const RunContext& context);

}  // namespace rankcast::testbed
