// Runs all fetches of a scenario as fluids, at the rates that a policy assigns.
#pragma once

#include "testbed/report/fluid_client.hpp"

namespace rankcast::testbed {

inline constexpr double kFluidTolerance = 0.002;

/// Divides the links among clients that are connected through shared and egress links.
class SharingPolicy {
 public:
  virtual ~SharingPolicy() = default;

  /// Assigns the rates of all `clients`, which it may reorder. Returns when the policy changes them by
  /// itself.
  virtual Duration assign_rates(std::vector<FluidClient>& clients, Duration time) = 0;

  /// The latest rates have held until `end_time`.
  virtual void handle_step_end(Duration /*end_time*/) {}
};

/// Returns one completion time per element of `record.clients`, from its arrival. Where many fetches share
/// links, events within `relative_tolerance` of their mean duration are handled together.
std::vector<double> run_fluid_model(CapacityModel& capacities, const RunRecord& record, FluidScope scope,
                                    double relative_tolerance,
                                    const std::function<std::unique_ptr<SharingPolicy>()>& make_policy);

}  // namespace rankcast::testbed
