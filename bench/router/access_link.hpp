// The private link of each console of a load.
#pragma once

#include "base/random.hpp"
#include "testbed/link/link_parameters.hpp"

namespace rankcast {

/// A link has a log-uniform rate, a round trip of 20 to 60 ms, and 1 to 8% loss in both directions.
struct AccessLinkClass {
  double min_rate_mbps = 0;
  double max_rate_mbps = 0;
  double buffer_ms = 0;  ///< 0 is one round trip.

  [[nodiscard]] bool is_emulated() const { return max_rate_mbps > 0; }

  [[nodiscard]] testbed::DirectionParameters sample_link(size_t client_index) const {
    if (!is_emulated()) return {};
    Random random(client_index);
    const double rate_mbps = random.sample_log_uniform(min_rate_mbps, max_rate_mbps);
    const Duration rtt = from_seconds(random.sample_log_uniform(0.02, 0.06));
    auto link = testbed::make_symmetric_link(rate_mbps, rtt, random.sample_log_uniform(0.01, 0.08)).downlink;
    if (buffer_ms > 0) link.buffer = from_seconds(buffer_ms / 1000);
    return link;
  }
};

}  // namespace rankcast
