// What each node's metrics show once the setup is complete.
#pragma once

#include "base/metric.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// The lowest value of each gauge, by name.
using GaugeMinimums = std::map<std::string, size_t>;

/// Returns, by node, the objects that an origin stores, or the neighbors, routes and names that a router has.
std::vector<GaugeMinimums> compute_readiness_conditions(const Scenario& scenario);

/// Returns an error that names the first gauge that is too low.
Result<> check_gauges(const MetricList& metrics, const GaugeMinimums& minimums);

}  // namespace rankcast::testbed
