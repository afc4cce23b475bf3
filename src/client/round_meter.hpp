// Measures the goodput of one path in rounds, and compares it with what the path has shown to be possible.
#pragma once

#include "client/endpoint_table.hpp"

namespace rankcast {

/// A smaller relative difference of two goodputs is noise.
inline constexpr double kGoodputTolerance = 0.05;

/// A goodput below this fraction of an earlier one has slowed.
inline constexpr double kSlowdownFraction = 0.7;

/// An endpoint of a higher tier must multiply the goodput by this. Any second face doubles the share of a
/// fair queue, and each of the two goodputs has its own noise.
inline constexpr double kFallbackGain = 2 * (1 + (2 * kGoodputTolerance));

/// The shortest time between two cycles of the selector. A round is no longer, unless the round trip is long.
inline constexpr Duration kMinCycleInterval = 1s;

/// The time between probes that will probably gain nothing.
inline constexpr Duration kRareProbeInterval = 60s;

struct Round {
  Duration duration{};
  double goodput_pps = 0;
  double sustained_pps = 0;  ///< Also reached by the previous round, so it includes no burst of late slices.
  double capacity_pps = 0;   ///< The most that the path is known to be able to receive.
  bool is_rising = false;    ///< Since the previous round.
  bool has_slowed = false;   ///< Against the last few rounds.
  bool was_link_full =
      false;  ///< In a recent round, if the round trip is so long that a round misses the peaks.
  TimePoint collapse_time = kNoDeadline;  ///< Since when the goodput is kFallbackGain below its recent peak.

  [[nodiscard]] bool is_link_full() const {
    return was_link_full || goodput_pps >= (1 - kGoodputTolerance) * capacity_pps;
  }
  [[nodiscard]] bool has_collapsed() const { return collapse_time != kNoDeadline; }

  /// Is valid until RoundMeter::start_round().
  [[nodiscard]] double get_goodput_pps(const Endpoint& endpoint) const {
    return static_cast<double>(endpoint.face.round_slice_count) / to_seconds(duration);
  }
};

class RoundMeter {
 public:
  /// `table` outlives the meter.
  explicit RoundMeter(EndpointTable& table) : table_(&table) {}

  void start_round(TimePoint now);

  /// Returns false while the round is too short. The path may not receive more than `rate_limit_pps`.
  bool finish_round(TimePoint now, double rate_limit_pps);

  /// Keeps the next round from being compared with the previous ones.
  void clear_trend() { round_.goodput_pps = baseline_pps_ = 0; }

  [[nodiscard]] const Round& get_last_round() const { return round_; }

  /// Returns the highest goodput of the last few rounds.
  [[nodiscard]] double get_recent_peak_pps() const { return recent_peak_pps_; }
  [[nodiscard]] Duration get_round_duration() const;

 private:
  EndpointTable* table_;
  TimePoint start_time_;
  Round round_;
  TimePoint full_link_time_ = TimePoint::min();  ///< The end of the latest round that filled the link.
  double baseline_pps_ = 0;                      ///< The smoothed goodput.
  double recent_peak_pps_ = 0;
  double peak_pps_ = 0;  ///< Follows the goodput downwards only slowly.
};

}  // namespace rankcast
