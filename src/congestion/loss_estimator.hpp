// Separates the random loss of a path from the loss and the marks that congestion adds.
#pragma once

#include "congestion/path_model.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {

/// The packets of the baseline phases show the random loss, and a two-proportion test compares the recent
/// packets with them. The test counts runs of missing packets, so that one loss burst is one event.
class LossEstimator {
 public:
  void add_sample(const PathSample& sample, const PathModel& model);

  /// Sets the loss rates of `model`.
  void update_model(PathModel& model) const;

  /// Returns the fraction of packets that are lost for any reason, over a long time.
  [[nodiscard]] double get_loss_rate() const;

 private:
  /// Returns only the marks, and the loss that no supported random loss explains. It needs no baseline.
  [[nodiscard]] double compute_certain_loss(const PathModel& model) const;

  [[nodiscard]] bool has_heavy_random_loss(const PathModel& model) const;

  PacketCounts recent_;
  double longest_gap_packets_ = 0;  ///< Of `recent_`, with the same decay.
  PacketCounts current_baseline_;

  /// The prior is one gap at half of kSupportedLoss. A slow flow's first baselines often have none.
  PacketCounts baseline_{.sent = 2 / kSupportedLoss, .received = (2 / kSupportedLoss) - 1, .gaps = 1};
  PacketCounts total_;
};

}  // namespace rankcast
