#include "congestion/stream_controller.hpp"

#include <utility>

#include "congestion/share_estimator.hpp"

namespace rankcast {
namespace {

/// Samples and feedback both wait for retransmissions, so the control loop takes this many round trips.
constexpr int kStreamLoopRoundTrips = 2;

/// On a full shared link, the plateau has about one pulse of queue. Less than this shows spare capacity.
constexpr double kMinPlateauPulses = 0.25;

/// The departure of another flow can empty a single plateau.
constexpr int kMinSparePeriods = 2;

/// The time without pacing doubles up to this limit, if pacing keeps leaving capacity unused.
constexpr int kMaxUnpacedPeriods = 30;

/// The rate after pacing first rises by this factor, which each period then squares. The link may have
/// emptied only briefly.
constexpr double kReleaseGain = 1.4;

/// A burst is one TLS record, and delays the face's own probes.
constexpr double kStreamBurstSeconds = 0.002;

}  // namespace

StreamController::StreamController(Duration handshake_rtt)
    : controller_(
          make_congestion_controller(kStreamLoopRoundTrips * handshake_rtt, kClientInitialWindowPackets)) {}

bool StreamController::handle_data(TimePoint now, const DataArrival& arrival) {
  sample_deadline_ = std::min(sample_deadline_, now + kProbePeriod);
  sampler_.add_slice(now, arrival);
  return handle_samples();
}

bool StreamController::handle_delay_probe(TimePoint now, Duration send_time) {
  sampler_.add_probe(now, send_time);
  return handle_samples();
}

bool StreamController::handle_samples() {
  bool is_urgent = false;
  while (auto sample = sampler_.take_sample()) {
    sample_deadline_ = kNoDeadline;
    measure_plateau(*sample);
    // Without pauses, the controller would take the kernel's queue for base delay or for a competitor.
    withheld_packet_count_ += sample->arrival.stream_packet_count;
    if (!is_paced_ && !controller_->is_in_startup()) continue;
    sample->arrival.sequence_number = sample_count_++;
    sample->arrival.stream_packet_count = std::exchange(withheld_packet_count_, 0);
    is_urgent = controller_->handle_data(sample->arrival_time, sample->arrival) || is_urgent;
  }
  return is_urgent && is_paced_;
}

void StreamController::measure_plateau(const StreamSample& sample) {
  const double delay_s = to_seconds(sample.arrival_time.time_since_epoch() - sample.arrival.send_time);
  if (get_probe_phase(sample.arrival.send_time) == ProbePhase::kPlateau) {
    plateau_delay_s_ = std::min(plateau_delay_s_.value_or(delay_s), delay_s);
  } else if (const auto plateau_delay_s = std::exchange(plateau_delay_s_, std::nullopt)) {
    update_mode(*plateau_delay_s - base_delay_s_ <
                kMinPlateauPulses * encode_rate_s(controller_->get_delivery_rate_pps()));
    base_delay_s_ += kIdleNoiseSeconds;  // Follows the drift of the clocks.
  }
  base_delay_s_ = std::min(base_delay_s_, delay_s);
}

void StreamController::set_background(bool is_background) {
  is_background_ = is_background;
  is_paced_ = is_paced_ || is_background;
  controller_->set_background(is_background);
}

void StreamController::update_mode(bool has_spare_capacity) {
  if (is_background_) return;
  if (!is_paced_) {
    is_paced_ = ++unpaced_period_count_ >= min_unpaced_periods_ && !has_spare_capacity && may_share_link();
  } else if (!has_spare_capacity) {
    spare_period_count_ = 0;
    min_unpaced_periods_ = std::max(0, min_unpaced_periods_ - 1);
  } else if (++spare_period_count_ >= kMinSparePeriods) {
    is_paced_ = false;
    spare_period_count_ = unpaced_period_count_ = 0;
    min_unpaced_periods_ = std::min(2 * (min_unpaced_periods_ + 1), kMaxUnpacedPeriods);
  }
}

void StreamController::handle_pong(TimePoint now, Duration rtt, const TcpPong& pong) {
  is_paced_ = is_paced_ || (pong.has_shared_faces && min_unpaced_periods_ == 0);
  last_pong_ = pong;
  controller_->handle_rtt_sample(now, kStreamLoopRoundTrips * rtt);
  controller_->handle_rate_hint(pong.rate_hint_pps);
}

SendAllowance StreamController::update_allowance(TimePoint now) {
  SendAllowance allowance = controller_->update_allowance(now);
  const bool lacks_samples = now > sample_deadline_;
  if (!is_paced_ || lacks_samples) {
    const bool is_released = min_unpaced_periods_ > 0 && !lacks_samples;
    allowance.pacing_rate_pps = is_released ? controller_->get_delivery_rate_pps() *
                                                  std::pow(kReleaseGain, std::exp2(unpaced_period_count_))
                                            : INFINITY;
    // The sender limits the rate of a new face.
    const bool is_new = sample_count_ == 0 && !lacks_samples;
    allowance.report = {.link_use = is_new ? LinkUse::kUnknown : LinkUse::kPrivate};
  }
  allowance.burst_packets =
      static_cast<uint32_t>(std::min<double>(kStreamBurstSeconds * allowance.pacing_rate_pps, UINT8_MAX));
  // On a private link, the face's own pulse would give it the signature of some group.
  if (last_pong_.rate_hint_pps == 0) allowance.report.probe_plan.pulse = {};
  return allowance;
}

}  // namespace rankcast
