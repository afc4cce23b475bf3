// Relates one face to the crowd that its sender's summaries describe.
#pragma once

#include "congestion/path_model.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {

/// Tests whether the face shares the crowd's bottleneck, and counts the packets by which it is behind the
/// fair rate. That deficit raises its weight, so a long handshake or start-up does not lower its total share.
class ShareTracker {
 public:
  void add_sample(const PathSample& sample, const PathModel& model, ControlState state);

  /// Records that the crowd's queue is not on the path of this face.
  void clear_agreement() { agreement_ = 0; }

  /// See CongestionReport.
  [[nodiscard]] double get_agreement() const { return agreement_; }
  [[nodiscard]] double get_weight() const { return weight_; }

  /// See PathModel.
  [[nodiscard]] double get_confidence(const PathModel& model) const;

 private:
  void update_agreement(const PathSample& sample, const PathModel& model);
  void update_weight(const PathSample& sample, const PathModel& model, ControlState state);

  double agreement_ = 1;
  double deviation_ = 0;  ///< From the crowd, in multiples of the tolerance.

  double weight_ = 1;
  double deficit_packets_ = 0;
  double elapsed_time_s_ = 0;  ///< Since the first Hello, without the sender's idle time.
  double received_packets_ = 0;
};

}  // namespace rankcast
