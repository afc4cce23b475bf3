// Sizes the window, the bursts and the drain for a pacing rate.
#pragma once

#include "congestion/path_model.hpp"

namespace rankcast {

/// The result has an empty report.
SendAllowance compute_send_allowance(const PathModel& model, ControlState state, double pacing_rate_pps);

/// `hidden_queue_s` is how much longer than its estimate the queue may be.
DrainPlan compute_drain_plan(const PathModel& model, ControlState state, double hidden_queue_s);

}  // namespace rankcast
