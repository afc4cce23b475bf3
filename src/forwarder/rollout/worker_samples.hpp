// What the workers tell the RolloutMonitor.
#pragma once

#include "rollout/rollout_messages.hpp"
#include "tables/demand.hpp"

namespace rankcast {

struct FetchReportMessage {
  WorkerFaceId face;
  FetchReport report;
};

/// The faces of one worker that have open Interests.
struct StarvationSample {
  size_t face_count = 0;
  size_t starved_face_count = 0;  ///< All their Interests wait for a miss, so they have nothing to send.
};

}  // namespace rankcast
