#include "client/tcp_fallback.hpp"

#include <cmath>

namespace rankcast {
namespace {

/// A UDP session that has delivered nothing for this long may be losing its large Control packets.
constexpr Duration kUnproductiveSessionTimeout = 3s;

/// A path that has had no progress for this long connects to all of its routers.
constexpr Duration kMaxOutageDuration = 10s;

// A connect timeout is a random time plus these round trips, so that clients do not retry simultaneously.
constexpr double kMinConnectSeconds = 1;
constexpr double kMaxConnectSeconds = 3;
constexpr int kConnectRoundTrips = 4;

/// The weighted time with evidence of throttling before the first probe. It grows fourfold with each probe.
constexpr Duration kFirstProbeTime = 60s;

/// How long a path stays with TCP before it tests UDP again. It doubles with each probe that is kept.
constexpr Duration kFirstUdpRetryDelay = 20s;
constexpr int kMaxDoublingCount = 5;

// A shaper looks like a full link, and is more likely if that link is slow. A policer, or a link that has
// become much slower, is stronger evidence.
constexpr double kShapedLinkFraction = 0.8;
constexpr double kSlowLinkPps = 1000;
constexpr int kSlowLinkWeight = 6;
constexpr double kSlowedLinkFraction = 0.15;
constexpr int kStrongEvidenceWeight = 40;

/// Each path scales weaker evidence randomly, so that clients that start together do not probe together.
constexpr double kMinWeakEvidenceScale = 0.5;

/// Long windows mean a slow or distant link, on which a probe costs the most.
constexpr Duration kMaxEvidenceWindow = 500ms;

/// On a link that is really full, a probe at this fraction of the goodput builds only a short queue.
constexpr double kInitialProbeFraction = 0.12;
constexpr double kMinProbeScore = -0.12;
constexpr int kMaxProbeWindowCount = 12;

/// A second face alone can double a path's share of a bottleneck.
constexpr double kMinTcpGain = 2.2;

int weigh_throttling_evidence(const Candidate& udp, double capacity_pps, double peak_goodput_pps) {
  if (udp.is_policed && kMinTcpGain * udp.goodput_pps < capacity_pps) return kStrongEvidenceWeight;
  if (capacity_pps == 0 || udp.goodput_pps < kShapedLinkFraction * capacity_pps) return -kSlowLinkWeight;
  if (udp.goodput_pps < kSlowedLinkFraction * peak_goodput_pps) return kStrongEvidenceWeight;
  return udp.goodput_pps < kSlowLinkPps ? kSlowLinkWeight : 1;
}

bool is_session_impaired(TimePoint now, const Candidate& udp) {
  return udp.is_losing_all_data ||
         (!udp.has_delivered() &&
          now >= std::max(udp.usage_time, udp.connecting_time) + kUnproductiveSessionTimeout);
}

}  // namespace

TcpFallback::TcpFallback(RouterSet& routers, uint64_t seed)
    : routers_(&routers),
      weak_evidence_scale_(std::lerp(kMinWeakEvidenceScale, 1.0, Random(seed).sample_uniform())) {}

bool TcpFallback::is_in_use() const {
  return std::ranges::any_of(routers_->get_candidates(), [](const Candidate& candidate) {
    return candidate.is_open() && candidate.network_path.is_tcp();
  });
}

bool TcpFallback::allows_failover(TimePoint now, const Candidate& candidate) const {
  if (!candidate.network_path.is_tcp()) return true;
  const Candidate& udp = routers_->get_endpoint(candidate, TransportProtocol::kUdp);
  if (!udp.is_open()) return is_in_use();
  // A router that responds and loses nothing waits for its upstream, over any transport.
  return !udp.status.is_quarantined &&
         (routers_->get_face(udp).state != FaceState::kUp || is_session_impaired(now, udp));
}

bool TcpFallback::is_udp_responding(const Candidate& candidate) const {
  return !candidate.network_path.is_tcp() && candidate.is_open() && !candidate.status.is_quarantined &&
         routers_->get_face(candidate).state == FaceState::kUp;
}

bool TcpFallback::is_outage_likely(TimePoint now) const {
  if (now >= routers_->get_progress_time() + kMaxOutageDuration || routers_->get_candidates().empty())
    return false;
  const Candidate& last_source =
      *std::ranges::max_element(routers_->get_candidates(), {}, &Candidate::progress_time);
  return !last_source.network_path.is_tcp() &&
         std::ranges::none_of(routers_->get_candidates(), [&](const Candidate& candidate) {
           return is_udp_responding(candidate) && is_session_impaired(now, candidate);
         });
}

void TcpFallback::limit_connection_attempts(TimePoint now, std::vector<Candidate*>& candidates,
                                            Random& random) {
  if (!is_outage_likely(now)) return;
  const auto has_new_udp_session = [this](const Candidate& candidate) {
    return is_udp_responding(candidate) && candidate.connecting_time > routers_->get_progress_time();
  };
  const auto is_connecting_tcp = [this](const Candidate& candidate) {
    return candidate.network_path.is_tcp() && candidate.is_open() &&
           !routers_->get_face(candidate).has_had_session();
  };
  const bool has_outage_ended = std::ranges::any_of(routers_->get_candidates(), has_new_udp_session);
  for (Candidate& endpoint : routers_->get_candidates()) {
    if (is_connecting_tcp(endpoint) && (has_outage_ended || now >= connect_deadline_))
      routers_->set_usage(now, endpoint, RouterUsage::kClosed);
  }

  const auto tcp_endpoints = std::ranges::stable_partition(
      candidates, [](const Candidate* candidate) { return !candidate->network_path.is_tcp(); });
  if (tcp_endpoints.empty()) return;
  Candidate* next_endpoint = std::ranges::min(tcp_endpoints, {}, &Candidate::unanswered_count);
  candidates.erase(tcp_endpoints.begin(), tcp_endpoints.end());
  if (has_outage_ended || std::ranges::any_of(routers_->get_candidates(), is_connecting_tcp)) return;
  candidates.push_back(next_endpoint);
  connect_deadline_ =
      now + (kConnectRoundTrips * routers_->get_max_rtt()) +
      from_seconds(std::lerp(kMinConnectSeconds, kMaxConnectSeconds, random.sample_uniform()));
}

bool TcpFallback::allows_trial(TimePoint now, const Candidate& candidate) const {
  return candidate.network_path.is_tcp() ? is_in_use() : !is_in_use() || now >= udp_retry_time_;
}

Candidate* TcpFallback::select_probe(Duration window_duration, double peak_goodput_pps) {
  if (is_in_use()) return nullptr;
  const Candidate& udp = *routers_->find_main_candidate();
  const int weight = weigh_throttling_evidence(udp, routers_->get_capacity_pps(udp), peak_goodput_pps);
  const double scale = weight == kStrongEvidenceWeight ? 1 : weak_evidence_scale_;
  const double evidence_s = scale * weight * to_seconds(std::min(window_duration, kMaxEvidenceWindow));
  throttled_time_ = std::max(0ns, throttled_time_ + from_seconds(evidence_s));
  if (throttled_time_ < apply_doublings(kFirstProbeTime, int64_t{2} * probe_count_, kMaxDoublingCount))
    return nullptr;
  throttled_time_ = {};
  ++probe_count_;
  return &routers_->get_endpoint(udp, TransportProtocol::kTcp);
}

void TcpFallback::start_probe(Candidate& endpoint, double baseline_pps) {
  probe_ = {.baseline_pps = std::max(baseline_pps, 1.0)};
  endpoint.trial_rate_pps = kInitialProbeFraction * probe_.baseline_pps;
}

std::optional<TrialResult> TcpFallback::update_probe(TimePoint now, Candidate& endpoint,
                                                     Duration window_duration, double goodput_pps) {
  const double gain = goodput_pps / probe_.baseline_pps;
  const double tcp_share =
      static_cast<double>(endpoint.window_slice_count) / to_seconds(window_duration) / probe_.baseline_pps;
  if (tcp_share > 0) {
    // A rise of UDP's own goodput is not counted.
    const double added_share = std::min(gain - 1, tcp_share);
    if (1 + added_share >= kMinTcpGain) {
      udp_retry_time_ = now + apply_doublings(kFirstUdpRetryDelay, kept_probe_count_++, kMaxDoublingCount);
      probe_count_ = 0;
      close_endpoints(now, TransportProtocol::kUdp);
      return TrialResult::kKept;
    }
    probe_.score += added_share - (tcp_share / 2);
    if (probe_.score > 0)
      endpoint.trial_rate_pps =
          std::clamp(3 * added_share, kInitialProbeFraction, kMinTcpGain) * probe_.baseline_pps;
  }
  if (probe_.score >= kMinProbeScore && ++probe_.window_count < kMaxProbeWindowCount) return std::nullopt;
  close_endpoints(now, TransportProtocol::kTcp);
  return TrialResult::kUndone;
}

bool TcpFallback::return_to_udp(TimePoint now) {
  const auto is_delivering_udp = [](const Candidate& candidate) {
    return !candidate.network_path.is_tcp() && candidate.is_active() && candidate.window_slice_count > 0;
  };
  if (!is_in_use() || std::ranges::none_of(routers_->get_candidates(), is_delivering_udp)) return false;
  close_endpoints(now, TransportProtocol::kTcp);
  return true;
}

void TcpFallback::close_endpoints(TimePoint now, TransportProtocol protocol) {
  for (Candidate& candidate : routers_->get_candidates()) {
    if (candidate.network_path.protocol == protocol && candidate.is_open())
      routers_->set_usage(now, candidate, RouterUsage::kClosed);
  }
}

}  // namespace rankcast
