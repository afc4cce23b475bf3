// The drain: a short, periodic reduction of the rate that a sender applies to all its faces at the same time.
// It empties the queues that they share, so that each receiver can measure its path without congestion.
// All times here are on the clock of the Data timestamps.
#pragma once

#include "wire/packet_header.hpp"

namespace rankcast {

/// About 1.05 s. It divides the range of a timestamp, so a timestamp determines its phase.
inline constexpr Duration kDrainPeriod = kTimestampUnit * (1 << 18);

/// The ends of the phases, from the start of a period.
inline constexpr Duration kMaxDrainPause = kDrainPeriod * 3 / 64;
inline constexpr Duration kDrainMeasureEnd = kDrainPeriod * 8 / 64;
inline constexpr Duration kDrainRefillEnd = kDrainPeriod * 11 / 64;

inline constexpr double kMaxDrainDepth = 0.5;

enum class DrainPhase : uint8_t { kPause, kMeasure, kRefill, kNormal };

/// How one face takes part in each drain. The default leaves its rate constant.
struct DrainPlan {
  Duration pause{};   ///< Nothing is sent for this long, at most kMaxDrainPause.
  double depth = 0;   ///< The relative rate reduction from then until kDrainMeasureEnd.
  Duration refill{};  ///< The sending time that kRefill makes up for, at most kMaxDrainPause.

  bool operator==(const DrainPlan&) const = default;

  /// Returns the time in which a constant rate sends what this plan sends from `start_time` to `end_time`.
  [[nodiscard]] double compute_sending_time_s(Duration start_time, Duration end_time) const;

  /// The inverse of compute_sending_time_s(): returns the time that passes from `start_time`.
  [[nodiscard]] Duration compute_elapsed_time(Duration start_time, double sending_time_s) const;
};

/// Returns the time since the start of the period that contains `time`.
constexpr Duration get_drain_offset(Duration time) {
  return ((time % kDrainPeriod) + kDrainPeriod) % kDrainPeriod;
}

constexpr DrainPhase get_drain_phase(Duration time) {
  const Duration offset = get_drain_offset(time);
  if (offset >= kDrainRefillEnd) return DrainPhase::kNormal;
  if (offset >= kDrainMeasureEnd) return DrainPhase::kRefill;
  return offset >= kMaxDrainPause ? DrainPhase::kMeasure : DrainPhase::kPause;
}

}  // namespace rankcast
