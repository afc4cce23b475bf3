// Sizes the window, the bursts and the drain for a pacing rate.
#pragma once

#include "congestion/path_model.hpp"

namespace rankcast {

enum class ControlState : uint8_t {
  kStartup,  ///< No congestion yet. The rate rises to the link rate, or on a busy link towards the fair rate.
  kJoining,  ///< The base delay can include a queue until a drain, so the rate stays below the fair rate.
  kSteady,   ///< The rate laws decide.
  kCompeting,  ///< Other traffic keeps the queue above the target, so the rate has a lower bound.
};

/// The result has an empty report.
SendAllowance compute_send_allowance(const PathModel& model, ControlState state, double pacing_rate_pps);

/// `hidden_queue_s` is how much longer than its estimate the queue may be.
DrainPlan compute_drain_plan(const PathModel& model, ControlState state, double hidden_queue_s);

}  // namespace rankcast
