// What the admin endpoint derives from the status document of a router or an origin.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/metric.hpp"
#include "base/result.hpp"

namespace rankcast {

/// Fails, with one line per reason, while the node has a service error or has not caught up since its start.
Result<> check_readiness(const nlohmann::json& status);

/// Adds the series of a limited number of neighbors.
void collect_neighbor_metrics(const nlohmann::json& status, MetricList& metrics);

}  // namespace rankcast
