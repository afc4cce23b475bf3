// Separates the random loss of a path from the loss and the marks that congestion adds.
#pragma once

#include "congestion/path_model.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {

/// The packets of drains are the baseline, and a two-proportion test compares the recent packets with them.
/// The test counts runs of missing packets, so that one loss burst is one event.
class LossEstimator {
 public:
  void add_sample(const PathSample& sample, const PathModel& model);

  /// Returns the loss rate that congestion causes. That is the mean of the sender's faces, unless the counts
  /// of this face contradict it. Marks count as losses.
  [[nodiscard]] double get_congestion_loss(const PathModel& model) const;

  /// Returns the congestion loss that is nearest to the crowd's among those that this face's counts allow.
  [[nodiscard]] double get_own_loss(const PathModel& model) const;

  /// Returns only the marks, and the loss that no supported random loss explains. It needs no drain.
  [[nodiscard]] double get_certain_congestion_loss(const PathModel& model) const;

  /// Returns the unbiased estimate that the sender pools. It can be negative.
  [[nodiscard]] std::optional<double> get_excess_loss() const;

  /// Return the fraction of packets that are lost for any reason, in the loss window and over a longer time.
  [[nodiscard]] double get_recent_loss() const;
  [[nodiscard]] double get_loss_rate() const;

 private:
  PacketCounts recent_;
  PacketCounts current_drain_;
  PacketCounts baseline_;
  PacketCounts total_;
  double max_random_gap_rate_ = kMaxRandomLoss;
};

}  // namespace rankcast
