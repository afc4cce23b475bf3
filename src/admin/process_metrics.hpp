// The metrics that Prometheus expects of every process.
#pragma once

#include "base/metric.hpp"

namespace rankcast {

/// Adds the CPU time, the resident memory and the start time of this process.
void collect_process_metrics(MetricList& metrics);

}  // namespace rankcast
