// The ideal time of each client: the integral of its maximum flow from the origins over the fault timeline.
#pragma once

#include "testbed/report/capacity_model.hpp"

namespace rankcast::testbed {

struct IdealFetch {
  double ideal_time_s = kInfinity;  ///< From the arrival.
  double last_path_loss_s = 0;      ///< For a failed fetch: when it last lost all paths, or its arrival.
};

/// Returns one element per element of `record.clients`.
std::vector<IdealFetch> compute_ideal_fetches(const Scenario& scenario, const RunRecord& record);

}  // namespace rankcast::testbed
