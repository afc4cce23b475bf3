// Tells a private policer from one that several flows share.
#pragma once

#include "congestion/path_model.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {

/// A private policer always delivers the same rate. A share of a common one varies with the other flows.
class PolicerClassifier {
 public:
  void add_sample(const PathSample& sample, const PathModel& model);

  [[nodiscard]] bool is_private() const;

 private:
  double interval_s_ = 0;
  double interval_packet_count_ = 0;
  int interval_count_ = 0;
  double min_rate_pps_ = INFINITY;
  double max_rate_pps_ = 0;
};

}  // namespace rankcast
