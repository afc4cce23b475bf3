// An experimental controller on a published model. journal/congestion-model.md compares it with the default.
#pragma once

#include "congestion/congestion_controller.hpp"

namespace rankcast {

std::unique_ptr<CongestionController> make_fast_controller(Duration handshake_rtt,
                                                           double initial_window_packets);

}  // namespace rankcast
