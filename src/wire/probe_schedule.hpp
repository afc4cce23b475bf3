// The probes with which receivers measure their paths. Every sender varies the rates of all its faces at the
// same times, so the probes add up at each bottleneck. A pulse sends packets early, and the delay that this
// adds gives the mean rate of the flows there. A pause then empties the queue, which gives the base delay.
// All times here are on the clock of the Data timestamps.
#pragma once

#include <array>

#include "wire/packet_header.hpp"

namespace rankcast {

/// About 1.05 s. It divides the range of a timestamp, so a timestamp determines its phase.
inline constexpr Duration kProbePeriod = kTimestampUnit * (1 << 18);

enum class ProbePhase : uint8_t {
  kPause,      ///< Starts with the pause.
  kBaseline,   ///< The queue is empty.
  kPulse,      ///< Sends the pulse.
  kPlateau,    ///< The queue holds the pulse.
  kReturn,     ///< Starts with the second pause.
  kReference,  ///< The queue is near its target again.
  kNormal,
};
inline constexpr size_t kProbePhaseCount = 7;

/// Returns the end of `phase`, from the start of a period.
constexpr Duration get_phase_end(ProbePhase phase) {
  constexpr std::array<int, kProbePhaseCount> kEnds{3, 8, 11, 15, 17, 22, 64};
  return kProbePeriod * kEnds[static_cast<size_t>(phase)] / kEnds.back();
}

constexpr Duration get_phase_duration(ProbePhase phase) {
  if (phase == ProbePhase::kPause) return get_phase_end(phase);
  return get_phase_end(phase) - get_phase_end(static_cast<ProbePhase>(static_cast<int>(phase) - 1));
}

/// Returns the time since the start of the period that contains `time`.
constexpr Duration get_probe_offset(Duration time) {
  return ((time % kProbePeriod) + kProbePeriod) % kProbePeriod;
}

constexpr ProbePhase get_probe_phase(Duration time) {
  const Duration offset = get_probe_offset(time);
  ProbePhase phase{};
  while (offset >= get_phase_end(phase)) phase = static_cast<ProbePhase>(static_cast<int>(phase) + 1);
  return phase;
}

inline constexpr Duration kMaxProbePause = get_phase_end(ProbePhase::kPause);
inline constexpr double kMaxProbeDepth = 0.5;

/// How one face takes part in each period. The default leaves its rate constant. Each time is at most
/// kMaxProbePause, and stands for the packets that the face's rate sends in it.
struct ProbePlan {
  Duration pause{};               ///< Nothing is sent for this long from the start of kPause.
  double depth = 0;               ///< The relative rate reduction from then until the end of kBaseline.
  Duration pulse{};               ///< Sent in addition during kPulse.
  bool has_return_pause = false;  ///< Nothing is sent for half of `pulse` from the start of kReturn.
  bool restores_stalls = false;   ///< A late sender also sends what it has missed, for up to `pulse`.

  bool operator==(const ProbePlan&) const = default;

  /// Returns the time in which a constant rate sends what this plan sends from `start_time` to `end_time`.
  [[nodiscard]] double compute_sending_time_s(Duration start_time, Duration end_time) const;

  /// The inverse of compute_sending_time_s(): returns the time that passes from `start_time`.
  [[nodiscard]] Duration compute_elapsed_time(Duration start_time, double sending_time_s) const;
};

}  // namespace rankcast
