// Estimates the rate of the slowest link from the dispersion of bursts.
#pragma once

namespace rankcast {

/// A burst is contiguous in a FIFO queue, so its packets arrive at the whole rate of the link, whatever other
/// traffic the link carries.
class LinkRateEstimator {
 public:
  void start_burst() { ++sums_.burst_count; }

  /// Adds the time between the arrivals of two consecutive packets of one burst.
  void add_pair(double spacing_s);

  /// Lowers the weight of all earlier pairs.
  void advance_time(double duration_s);

  /// Is 0 before the first pair, and infinite if the clock cannot separate the packets.
  [[nodiscard]] double get_rate_pps() const;

  /// Averages over seconds, which removes jitter. Is infinite if it is unknown.
  [[nodiscard]] double get_mean_rate_pps() const;

  /// Returns an upper bound. Jitter spreads the packets of a burst, and makes the bound infinite.
  [[nodiscard]] double get_max_rate_pps() const;

 private:
  struct Sums {
    double burst_count = 0;
    double pair_count = 0;
    double spacing_s = 0;
    double spacing_change_s = 0;
  };

  Sums sums_;

  // Sums for get_mean_rate_pps().
  double recent_pair_count_ = 0;
  double recent_spacing_s_ = 0;
  double previous_spacing_s_ = 0;
  double irregular_fraction_ = 0;  ///< Of the recent spacings, those that differ from the previous one.
};

}  // namespace rankcast
