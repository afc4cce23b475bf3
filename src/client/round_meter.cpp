#include "client/round_meter.hpp"

#include <cmath>
#include <numeric>

namespace rankcast {
namespace {

// A round lasts for this many slices at the peak goodput, within the limits, and until a new face can
// deliver.
constexpr double kRoundSlices = 100;
constexpr Duration kMinRoundDuration = 250ms;

// The rate on a full link with a long round trip oscillates with a period of up to this many rounds.
constexpr int kOscillationRounds = 5;

}  // namespace

void RoundMeter::start_round(TimePoint now) {
  start_time_ = now;
  table_->clear_round_counts();
}

Duration RoundMeter::get_round_duration() const {
  // The queue of a slow router must not delay the decision to leave it.
  Duration rtt{};
  for (const Endpoint& endpoint : table_->get_endpoints()) {
    const Duration face_rtt = endpoint.is_open() ? table_->get_face(endpoint).min_rtt : 0s;
    if (face_rtt > 0s && (rtt == 0s || face_rtt < rtt)) rtt = face_rtt;
  }
  const Duration duration = peak_pps_ > 0 ? from_seconds(kRoundSlices / std::max(peak_pps_, 1.0)) : 0s;
  return std::max(std::clamp(duration, kMinRoundDuration, kMinCycleInterval), (kConnectRoundTrips - 1) * rtt);
}

bool RoundMeter::finish_round(TimePoint now, double rate_limit_pps) {
  if (now < start_time_ + get_round_duration()) return false;
  Round round{.duration = now - start_time_};
  double link_goodput_pps = 0;
  for (const Endpoint& endpoint : table_->get_endpoints()) {
    const LinkEstimate& link = endpoint.face.link;
    round.goodput_pps += round.get_goodput_pps(endpoint);
    link_goodput_pps = std::max(link_goodput_pps, link.link_rate_pps * (1 - link.loss_rate));
  }
  round.sustained_pps = std::min(round.goodput_pps, round_.goodput_pps);
  // A collapse causes one fallback probe, and is mostly forgotten before the next one.
  peak_pps_ = std::max(round.sustained_pps, peak_pps_ * std::exp(-to_seconds(round.duration) /
                                                                 to_seconds(kRareProbeInterval / 2)));
  round.capacity_pps = std::min(std::max(peak_pps_, link_goodput_pps), rate_limit_pps);
  // Each of the two rounds has its own noise.
  round.is_rising =
      (1 - kGoodputTolerance) * round.goodput_pps > (1 + kGoodputTolerance) * round_.goodput_pps;
  round.has_slowed = round.goodput_pps < kSlowdownFraction * baseline_pps_;
  if (round.is_link_full()) full_link_time_ = now;
  if (round.has_slowed) full_link_time_ = TimePoint::min();
  round.was_link_full = get_round_duration() > kMinCycleInterval &&
                        now < full_link_time_ + (kOscillationRounds * round.duration);
  if (kFallbackGain * round.goodput_pps < peak_pps_)
    round.collapse_time = std::min(round_.collapse_time, now);
  baseline_pps_ = round.has_slowed ? round.goodput_pps : std::midpoint(baseline_pps_, round.sustained_pps);
  recent_peak_pps_ = std::max(round.goodput_pps, std::midpoint(recent_peak_pps_, baseline_pps_));
  round_ = round;
  return true;
}

}  // namespace rankcast
