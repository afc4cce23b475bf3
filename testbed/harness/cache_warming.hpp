// The setup of `warm_groups` on real processes.
#pragma once

#include <functional>

#include "testbed/harness/run_context.hpp"

namespace rankcast::testbed {

/// Loads the routers `host_indices`, and calls `handle_events` periodically. Throws std::runtime_error if a
/// prefetch fails or `deadline` passes.
void load_warm_contents(const RunContext& context, const std::set<size_t>& host_indices, TimePoint deadline,
                        const std::function<void()>& handle_events);

}  // namespace rankcast::testbed
