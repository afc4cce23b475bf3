// Estimates the goodput that a path would have if no router limited it.
#pragma once

#include <deque>

#include "client/endpoint_table.hpp"

namespace rankcast {

class LinkRateMeter {
 public:
  /// Call it after EndpointTable::measure_faces(). A path that delivers nothing keeps its estimate.
  void add_sample(const EndpointTable& table);

  /// Returns slices per second, or 0 while there are too few samples.
  [[nodiscard]] double get_rate_pps() const { return std::min(rate_pps_, max_rate_pps_); }

 private:
  struct Sample {
    double dispersion_pps = 0;  ///< The rate at which bursts arrive, less the loss. 0 if it is unknown.
    double goodput_pps = 0;
  };

  [[nodiscard]] double compute_rate_pps() const;

  std::deque<Sample> samples_;
  double rate_pps_ = 0;
  double max_rate_pps_ = INFINITY;  ///< Beside TCP flows, the path can use only its share of the link.
  TimePoint progress_time_ = TimePoint::min();
};

}  // namespace rankcast
