// Decides which links of a scenario store their packets.
#pragma once

#include "testbed/link/hop_plan.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// Hop i is Scenario::shared_links[i], and the other hops follow. A route ends with the link's own hop. A
/// private FIFO link that no fault slows has no route.
HopPlan plan_hops(const Scenario& scenario);

}  // namespace rankcast::testbed
