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

// Only the first trials of an overload can divide the send rate by more. Later, the port has slowed.
constexpr double kMaxRateFall = 3;
constexpr Duration kFirstTrialsTime = 4s;

// After an overload whose bottleneck was not the port. The delay doubles to about four minutes.
constexpr Duration kMinOverloadRetryDelay = 32s;
constexpr int kMaxOverloadRetryDoublings = 3;
constexpr double kMaxRefutedGrowth = 1.5;

/// With more demand, the rate of a slow port varies as much as trials would lower it. A false refutation then
/// idles all other ports, whereas a missing one only costs traffic between regions.
constexpr double kMaxRefutedLoad = 5;

bool exceeds_rate(double demand_bps, double rate_bps) {
  return rate_bps > 0 && demand_bps > kMinOverloadRatio * rate_bps;
}

}  // namespace

bool OverloadDetector::is_overload_refuted(TimePoint now, const PortStatus& port) {
  if (!is_overloaded(overload_)) has_trials_ = false;
  if (port.demand_bps == 0) refutation_count_ = 0;
  reference_bps_ = has_trials_ ? std::max(reference_bps_, port.send_bps) : port.send_bps;
  if (!has_trials_) trial_start_time_ = now;
  const bool has_slowed =
      kMaxRateFall * port.send_bps < reference_bps_ && now >= trial_start_time_ + kFirstTrialsTime;
  // With less demand, the port has room.
  if (has_slowed || port.demand_bps < kMinOverloadRatio * reference_bps_) has_trials_ = false;
  // A console moves only if it then fills its link. A fall below half of that is the noise of a slow port.
  const double mean_link_bps = port.link_bps / static_cast<double>(std::max<size_t>(port.console_count, 1));
  const double min_fall_bps =
      std::max((1 - (kFullFraction * kFullFraction)) * reference_bps_, mean_link_bps / 2);
  const bool is_testable = has_trials_ && port.demand_bps <= kMaxRefutedLoad * reference_bps_;
  if (!is_testable || reference_bps_ - port.send_bps <= min_fall_bps) held_time_ = now;
  return now >= held_time_ + kProbePeriod;
}

void OverloadDetector::update_refutation(TimePoint now, const PortStatus& port) {
  if (is_overload_refuted(now, port)) {
    overload_ = Overload::kRefuted;
    refuted_bps_ = reference_bps_;
    refutation_time_ = now;
    retry_time_ =
        now + apply_doublings(kMinOverloadRetryDelay, refutation_count_++, kMaxOverloadRetryDoublings);
  }
  // The rate returns with the consoles, unless the port has slowed during their trials.
  if (is_plateau_ && kMaxRateFall * port.send_bps < refuted_bps_ &&
      now >= refutation_time_ + kFirstTrialsTime)
    retry_time_ = now;
  // A much higher rate goes to consoles on other links, which can fill the port.
  if (port.send_bps > kMaxRefutedGrowth * refuted_bps_) retry_time_ = now;
  if (port.demand_bps > kMaxRefutedLoad * refuted_bps_) retry_time_ = now;
}

void OverloadDetector::add_sample(TimePoint now, const PortStatus& port) {
  if (!exceeds_rate(port.link_bps, port.send_bps) || kFullFraction * port.send_bps > plateau_bps_) {
    plateau_bps_ = port.send_bps;
    plateau_time_ = now;
  }
  is_plateau_ = now >= plateau_time_ + kProbePeriod;
  const bool has_recovered = kFullFraction * port.send_bps > capacity_bps_;
  if (is_overloaded(overload_)) {
    invites_return_ = false;
  } else if (capacity_bps_ > 0) {
    invites_return_ |= has_recovered || 2 * port.send_bps < capacity_bps_;
    if (has_recovered || now > high_demand_time_ + (2 * kOverloadHoldTime)) capacity_bps_ = 0;
  }
  // A port that has reached its known rate again needs no plateau.
  const bool is_full_again = overload_ == Overload::kNone && exceeds_rate(port.link_bps, capacity_bps_) &&
                             port.send_bps >= kFullFraction * capacity_bps_;
  const bool is_demand_high = is_full_again || exceeds_rate(port.demand_bps, port.send_bps);
  const bool is_confirmed = port.is_rate_confirmed && port.waiting_count > 0;
  update_refutation(now, port);
  if (now < retry_time_) return;
  if (overload_ == Overload::kRefuted) overload_ = Overload::kNone;
  const bool has_started = is_confirmed || is_full_again || (is_plateau_ && is_demand_high);
  if (overload_ == Overload::kNone && !has_started) return;
  overload_ = is_confirmed ? Overload::kConfirmed : Overload::kSuspected;
  if (is_confirmed || is_demand_high) {
    high_demand_time_ = now;
    capacity_bps_ = is_confirmed ? port.rate_bps : port.send_bps;
  } else if (has_recovered || port.send_bps < kFullFraction * capacity_bps_ ||
             now >= high_demand_time_ + kOverloadHoldTime) {
    overload_ = Overload::kNone;
  }
}

PortLoad OverloadDetector::get_port_load(const PortStatus& port) const {
  const auto make_load = [&](double rate_bps) {
    return PortLoad{compute_send_time(port.trusted_backlog_bytes, rate_bps), static_cast<uint64_t>(rate_bps)};
  };
  if (is_overloaded(overload_)) return make_load(capacity_bps_);
  if (overload_ == Overload::kRefuted) return {.invites_return = true};
  const double rate_bps = std::max(capacity_bps_, port.send_bps);
  // A plateau without an overload is due to an uplink or to probes, which request little.
  if (is_plateau_ || !exceeds_rate(port.link_bps, rate_bps))
    return {.capacity_bps = static_cast<uint64_t>(capacity_bps_), .invites_return = invites_return_};
  PortLoad load = make_load(rate_bps);
  load.is_filling = true;
  load.invites_return = invites_return_;
  return load;
}

}  // namespace rankcast
