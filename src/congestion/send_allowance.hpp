// Sizes the window, the bursts and the drain for a pacing rate.
#pragma once

#include "congestion/path_model.hpp"

namespace rankcast {

/// The result has an empty report.
SendAllowance compute_send_allowance(const PathModel& model, ControlState state, double pacing_rate_pps);

DrainPlan compute_drain_plan(const PathModel& model, ControlState state);

}  // namespace rankcast
