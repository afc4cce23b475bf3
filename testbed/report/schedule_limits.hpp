// The two fluid schedules over all usable ports, with headers, that a crowd is measured against.
// docs/testbed-limits.md defines them.
#pragma once

#include "testbed/report/fluid_model.hpp"

namespace rankcast::testbed {

/// Completion times from the arrival; one per element of RunRecord::clients.
struct ScheduleLimits {
  std::vector<double> pooled_fair_times_s;
  std::vector<double> ordered_times_s;
};

/// Of `record`, only the clients' indices and the times of the publishes are used.
ScheduleLimits compute_schedule_limits(const Scenario& scenario, const RunRecord& record,
                                       double relative_tolerance = kFluidTolerance);

}  // namespace rankcast::testbed
