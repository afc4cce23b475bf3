// Derives the sender's instructions, other than the rate, from the model of the path.
#pragma once

#include "congestion/path_model.hpp"

namespace rankcast {

/// Leaves the report empty.
SendAllowance compute_send_allowance(const PathModel& model, double pacing_rate_pps);

/// `pulse_s` is the result of ShareEstimator::compute_pulse_s().
ProbePlan compute_probe_plan(const PathModel& model, double pulse_s);

}  // namespace rankcast
