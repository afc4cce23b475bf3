// The metrics that the kernel keeps for a process.
#pragma once

#include "base/metric.hpp"

namespace rankcast {

/// Adds the CPU time, the resident memory and the start time of this process, and the UDP send errors of its
/// network namespace.
void collect_process_metrics(MetricList& metrics);

}  // namespace rankcast
