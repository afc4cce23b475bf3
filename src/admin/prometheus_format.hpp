// The Prometheus text exposition of metrics.
#pragma once

#include "base/metric.hpp"

namespace rankcast {

/// Adds up the entries that have the same name and labels, and sorts the result by name.
std::string format_prometheus_text(const MetricList& list);

}  // namespace rankcast
