#include "client/throttling_probes.hpp"

namespace rankcast {
namespace {

/// The weighted seconds of evidence that justify the first probe. They grow fourfold with each probe.
constexpr Duration kFirstProbeTime = 60s;
constexpr int kMaxProbeTimeDoublings = 5;

/// Start-up and short disturbances end within this time.
constexpr Duration kMinSuspectedTime = 2s;

// A shaper looks like a full link, and is more likely if that link is slow. A policer, or a link that has
// become much slower, is stronger evidence.
constexpr double kShapedLinkFraction = 0.8;
constexpr double kSlowLinkPps = 1000;
constexpr double kSlowLinkWeight = 6;
constexpr double kSlowedLinkFraction = 0.15;
constexpr double kStrongEvidenceWeight = 40;

/// A shorter delay can be jitter.
constexpr Duration kMinShaperQueueDelay = 3ms;

/// Each path scales weaker evidence randomly, so that clients that start together do not probe together.
constexpr double kMinWeakEvidenceScale = 0.5;

/// Long windows mean a slow or distant link, on which a probe costs the most.
constexpr Duration kMaxEvidenceWindow = 500ms;

/// On a link that is really full, a probe at this fraction of the goodput builds only a short queue.
constexpr double kInitialProbeFraction = 0.12;

/// Fewer slices per window cannot be told from the variation of UDP's goodput.
constexpr double kMinProbeSlices = 10;
constexpr double kMinProbeScore = -0.12;
constexpr int kMaxProbeWindowCount = 12;

/// A second face alone can double a path's share of a bottleneck.
constexpr double kMinTcpGain = 2.2;

// UDP's share in its probe: a multiple of its throttled rate, but at most a fraction of the path's goodput.
constexpr double kUdpShareGain = 2;
constexpr double kMaxUdpShare = 0.9;
constexpr double kMinUdpShareUse = 0.75;

/// The tokens that a policer has saved let UDP be fast for fewer windows.
constexpr int kMinFastWindowCount = 3;
constexpr int kMaxSlowWindowCount = 6;

/// The part of its goodput that a throttled path spends on UDP probes, unless they would be further apart
/// than the delay.
constexpr double kUdpProbeCost = 0.02;
constexpr Duration kMaxUdpRetryDelay = 15s;

}  // namespace

bool ThrottlingEvidence::Window::has_unexplained_queue() const {
  return !is_policed && kMinTcpGain * goodput_pps < capacity_pps && queue_delay >= kMinShaperQueueDelay;
}

ThrottlingEvidence::ThrottlingEvidence(Random& random)
    : weak_evidence_scale_(std::lerp(kMinWeakEvidenceScale, 1.0, random.sample_uniform())) {}

double ThrottlingEvidence::weigh_window(const Window& window) const {
  if (window.is_policed && kMinTcpGain * window.goodput_pps < window.capacity_pps)
    return kStrongEvidenceWeight;
  if (window.has_unexplained_queue()) return weak_evidence_scale_;
  if (window.capacity_pps == 0 || window.goodput_pps < kShapedLinkFraction * window.capacity_pps)
    return -weak_evidence_scale_ * kSlowLinkWeight;
  if (window.goodput_pps < kSlowedLinkFraction * window.peak_goodput_pps) return kStrongEvidenceWeight;
  return weak_evidence_scale_ * (window.goodput_pps < kSlowLinkPps ? kSlowLinkWeight : 1);
}

bool ThrottlingEvidence::add_window(const Window& window) {
  const double weight =
      weigh_window(window) * std::min(1.0, to_seconds(kMaxEvidenceWindow) / to_seconds(window.duration));
  evidence_s_ = std::max(0.0, evidence_s_ + (weight * to_seconds(window.duration)));
  suspected_time_ += window.duration;
  // After a slowdown, the trials of other routers come first.
  if (weight < 0 || kMinTcpGain * window.goodput_pps < suspected_pps_) suspected_time_ = {};
  suspected_pps_ = suspected_time_ == 0s ? window.goodput_pps : std::max(suspected_pps_, window.goodput_pps);
  if (weight < 0) return false;
  // Earlier probes say nothing about a much lower rate.
  const int64_t probe_count = kMinTcpGain * window.goodput_pps < probed_pps_ ? 0 : probe_count_;
  // A first probe that would be due before the fetch ends costs no more now, and can gain more.
  const bool is_early = probe_count == 0 && weak_evidence_scale_ * suspected_time_ >= kMinSuspectedTime;
  const double evidence_s = evidence_s_ + (is_early ? weight * window.remaining_time_s : 0);
  if (evidence_s < to_seconds(apply_doublings(kFirstProbeTime, 2 * probe_count, kMaxProbeTimeDoublings)))
    return false;
  evidence_s_ = 0;
  suspected_time_ = {};
  probed_pps_ = std::min(probed_pps_, window.goodput_pps);
  probe_count_ = probe_count + 1;
  return true;
}

TcpProbe::TcpProbe(double baseline_pps, Duration window_duration)
    : baseline_pps_(std::max(baseline_pps, 1.0)),
      min_limit_pps_(std::max(kInitialProbeFraction * baseline_pps_,
                              std::min(kMinProbeSlices / to_seconds(window_duration), baseline_pps_))),
      tcp_limit_pps_(min_limit_pps_) {}

void TcpProbe::compare_delays(const FaceInfo& tcp, const FaceInfo& udp) {
  shared_queue_score_ += tcp.smoothed_rtt > (udp.min_rtt + udp.smoothed_rtt) / 2 ? 1 : -1;
}

std::optional<TrialResult> TcpProbe::add_window(double goodput_pps, double tcp_pps) {
  if (shared_queue_score_ > 0) return TrialResult::kUndone;
  if (const double tcp_share = tcp_pps / baseline_pps_; tcp_share > 0) {
    // A rise of UDP's own goodput is not counted.
    const double added_share = std::min((goodput_pps / baseline_pps_) - 1, tcp_share);
    if (1 + added_share >= kMinTcpGain) return TrialResult::kKept;
    score_ += added_share - (tcp_share / 2);
    if (score_ > 0)
      tcp_limit_pps_ = std::max(min_limit_pps_, std::min(3 * added_share, kMinTcpGain) * baseline_pps_);
  }
  if (score_ >= kMinProbeScore && ++window_count_ < kMaxProbeWindowCount) return std::nullopt;
  return TrialResult::kUndone;
}

UdpProbe::UdpProbe(double baseline_pps, double throttled_pps)
    : baseline_pps_(std::max(baseline_pps, 1.0)),
      udp_share_pps_(std::min(kUdpShareGain * throttled_pps, kMaxUdpShare * baseline_pps_)) {}

std::optional<TrialResult> UdpProbe::add_window(Duration duration, double udp_pps) {
  lost_time_ += from_seconds(to_seconds(duration) * std::max(0.0, udp_share_pps_ - udp_pps) / baseline_pps_);
  fast_window_count_ = udp_pps >= kMinUdpShareUse * udp_share_pps_ ? fast_window_count_ + 1 : 0;
  if (fast_window_count_ == kMinFastWindowCount) return TrialResult::kKept;
  if (fast_window_count_ == 0 && ++slow_window_count_ == kMaxSlowWindowCount) return TrialResult::kUndone;
  return std::nullopt;
}

Duration UdpProbe::get_retry_delay() const {
  return std::min(from_seconds(to_seconds(lost_time_) / kUdpProbeCost), kMaxUdpRetryDelay);
}

}  // namespace rankcast
