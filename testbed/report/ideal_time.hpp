// The ideal time of each client: the integral of its maximum flow from the origins over the fault timeline.
#pragma once

#include "testbed/faults/fault_state.hpp"
#include "testbed/record/run_record.hpp"

namespace rankcast::testbed {

inline constexpr double kInfinity = std::numeric_limits<double>::infinity();

struct IdealFetch {
  double ideal_time_s = kInfinity;  ///< From the arrival.
  double last_path_loss_s = 0;      ///< For a failed fetch: when it last lost all paths, or its arrival.
};

/// Returns all fault events in time order, including those that the publishes of `record` triggered.
std::vector<FaultEvent> list_fault_events(const Scenario& scenario, const RunRecord& record);

/// Returns one element per element of `record.clients`.
std::vector<IdealFetch> compute_ideal_fetches(const Scenario& scenario, const RunRecord& record);

}  // namespace rankcast::testbed
