#include "discovery/overload_detector.hpp"

#include "wire/probe_schedule.hpp"

namespace rankcast {
namespace {

/// Consoles overestimate their links by up to this factor.
constexpr double kMinOverloadRatio = 1.2;

/// The send rate of a full port stays above this fraction of its capacity.
constexpr double kFullFraction = 1 - kLoadReportTolerance;

/// A port that has just passed on its excess demand has no room, so it attracts no consoles for this long.
constexpr Duration kOverloadHoldTime = 4s;

/// The moves between two samples cannot divide the send rate by more.
constexpr double kMaxRateFall = 4;

// After an overload whose bottleneck was not the port. The delay doubles to about four minutes.
constexpr Duration kMinOverloadRetryDelay = 16s;
constexpr int kMaxOverloadRetryDoublings = 4;

}  // namespace

bool OverloadDetector::is_overload_refuted(TimePoint now, const PortStatus& port) {
  if (!is_overloaded(overload_)) move_count_ = 0;
  if (port.demand_bps == 0) refutation_count_ = 0;
  reference_bps_ = move_count_ == 0 ? port.send_bps : std::max(reference_bps_, port.send_bps);
  is_rate_held_ = port.send_bps >= kFullFraction * reference_bps_;
  // With less demand, the port has room. After a steeper fall, it has slowed.
  if (port.demand_bps < kMinOverloadRatio * reference_bps_ || kMaxRateFall * port.send_bps < reference_bps_)
    move_count_ = 0;
  if (move_count_ == 0 || port.send_bps >= kFullFraction * kFullFraction * reference_bps_) held_time_ = now;
  return now >= held_time_ + kProbePeriod;
}

void OverloadDetector::add_sample(TimePoint now, const PortStatus& port) {
  const bool is_demand_high = port.send_bps > 0 && port.demand_bps > kMinOverloadRatio * port.send_bps;
  if (!is_demand_high || kFullFraction * port.send_bps > plateau_bps_) {
    plateau_bps_ = port.send_bps;
    plateau_time_ = now;
  }
  const bool is_confirmed = port.is_rate_confirmed && port.waiting_count > 0;
  if (is_overload_refuted(now, port)) {
    overload_ = Overload::kRefuted;
    retry_time_ =
        now + apply_doublings(kMinOverloadRetryDelay, refutation_count_++, kMaxOverloadRetryDoublings);
  }
  if (now < retry_time_) return;
  if (overload_ == Overload::kRefuted) overload_ = Overload::kNone;
  if (!is_confirmed && overload_ == Overload::kNone && now < plateau_time_ + kProbePeriod) return;
  overload_ = is_confirmed ? Overload::kConfirmed : Overload::kSuspected;
  if (is_confirmed || is_demand_high) {
    high_demand_time_ = now;
    capacity_bps_ = is_confirmed ? port.rate_bps : port.send_bps;
  } else if (port.send_bps < kFullFraction * capacity_bps_ || now >= high_demand_time_ + kOverloadHoldTime) {
    overload_ = Overload::kNone;
  }
}

}  // namespace rankcast
