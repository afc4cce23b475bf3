// The fair time of each client: its completion time in a fluid model of the whole run, in which goodputs are
// max-min fair. docs/testbed-reports.md defines it.
#pragma once

#include "testbed/report/fluid_model.hpp"

namespace rankcast::testbed {

/// A time in which the fluid model fills a link.
struct SaturatedPeriod {
  Duration start_time{};
  Duration end_time{};
  double rate_bps = 0;  ///< What the link can transmit for the clients, before its loss.
};

struct FairSchedule {
  std::vector<double> fair_times_s;  ///< From the arrival; one per element of RunRecord::clients.
  std::vector<std::vector<SaturatedPeriod>> saturated_periods;  ///< By shared link, in time order.
};

/// Of `record`, only the clients' indices and the times of the publishes are used.
FairSchedule compute_fair_schedule(const Scenario& scenario, const RunRecord& record,
                                   double relative_tolerance = kFluidTolerance);

/// Returns the transmitted bytes / the capacity, over the load intervals that `periods` cover completely.
std::optional<double> compute_utilization(const LinkLoad& load, std::span<const SaturatedPeriod> periods);

}  // namespace rankcast::testbed
