// Reads the Prometheus text that the daemons serve at /metrics.
#pragma once

#include <string_view>

#include "base/metric.hpp"

namespace rankcast::testbed {

/// Skips comments and malformed lines. A name that ends in _total is a counter. Label values with escaped
/// quotes are not supported.
MetricList parse_metric_text(std::string_view text);

}  // namespace rankcast::testbed
