// Decides which links of a scenario store their packets.
#pragma once

#include "testbed/link/hop_plan.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// Hop i is Scenario::shared_links[i], and the other hops follow. A route ends with the link's own hop. A
/// private FIFO link that no fault slows has no route.
HopPlan plan_hops(const Scenario& scenario);

/// Returns the route of a link to an alternate router, which can be implicit.
HopRoute make_alternate_route(const HopPlan& plan, const ScenarioLink& link);

/// Returns the link's element of HopPlan::route_delays.
inline Duration get_route_delay(const ScenarioLink& link) { return link.remote_rtt.value_or(0s) / 2; }

}  // namespace rankcast::testbed
