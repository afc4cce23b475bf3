// Sizes the window and the bursts for a pacing rate.
#pragma once

#include "congestion/congestion_controller.hpp"
#include "congestion/path_model.hpp"

namespace rankcast {

SendAllowance compute_send_allowance(const PathModel& model, double pacing_rate_pps);

}  // namespace rankcast
