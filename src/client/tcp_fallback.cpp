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

/// The shortest time between UDP probes. It doubles with each further fallback, which limits flapping.
constexpr Duration kMinUdpProbeInterval = 4s;
constexpr int kMaxUdpProbeDoublings = 7;

/// Below this goodput, a face in a congested crowd can lose all packets of a window by chance.
constexpr double kMinCertainLossPps = 100;

bool is_session_impaired(TimePoint now, const Candidate& udp) {
  const bool is_loss_certain =
      udp.goodput_pps >= kMinCertainLossPps || now >= udp.progress_time + kUnproductiveSessionTimeout;
  return (udp.is_losing_all_data && is_loss_certain) ||
         (!udp.has_delivered() &&
          now >= std::max(udp.usage_time, udp.connecting_time) + kUnproductiveSessionTimeout);
}

}  // namespace

TcpFallback::TcpFallback(RouterSet& routers, uint64_t seed)
    : routers_(&routers), random_(seed), evidence_(random_) {}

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
  // Racing connections would all complete their handshakes when the router returns.
  next_endpoint->connection_race_time = connect_deadline_;
}

bool TcpFallback::allows_trial(TimePoint /*now*/, const Candidate& candidate) const {
  return candidate.network_path.is_tcp() ? is_in_use() : !throttling_;
}

Candidate* TcpFallback::select_probe(Duration window_duration, double peak_goodput_pps) {
  const Candidate& router = *routers_->find_main_candidate();
  if (is_in_use()) {
    if (!throttling_) return nullptr;
    throttling_->probe_delay -= window_duration;
    return throttling_->probe_delay > 0s ? nullptr : &routers_->get_endpoint(router, TransportProtocol::kUdp);
  }
  throttling_.reset();
  const FaceInfo& face = routers_->get_face(router);
  udp_window_ = {.duration = window_duration,
                 .goodput_pps = router.goodput_pps,
                 .capacity_pps = routers_->get_capacity_pps(router),
                 .peak_goodput_pps = peak_goodput_pps,
                 .is_policed = router.is_policed,
                 .queue_delay = face.smoothed_rtt - face.min_rtt,
                 .remaining_time_s = routers_->get_remaining_time_s()};
  return evidence_.add_window(udp_window_) ? &routers_->get_endpoint(router, TransportProtocol::kTcp)
                                           : nullptr;
}

void TcpFallback::start_probe(Candidate& endpoint, double baseline_pps) {
  if (!throttling_) {
    endpoint.trial_rate_pps =
        probe_.emplace<TcpProbe>(baseline_pps, udp_window_.duration).get_tcp_limit_pps();
    return;
  }
  const double tcp_limit_pps =
      probe_.emplace<UdpProbe>(baseline_pps, throttling_->udp_pps).get_tcp_limit_pps();
  double tcp_pps = 0;
  for (const Candidate& candidate : routers_->get_candidates()) tcp_pps += candidate.goodput_pps;
  for (Candidate& candidate : routers_->get_candidates()) {
    if (candidate.goodput_pps > 0) candidate.trial_rate_pps = tcp_limit_pps * candidate.goodput_pps / tcp_pps;
  }
}

std::optional<TrialResult> TcpFallback::update_probe(TimePoint now, Candidate& endpoint,
                                                     Duration window_duration, double goodput_pps) {
  const double endpoint_pps = static_cast<double>(endpoint.window_slice_count) / to_seconds(window_duration);
  std::optional<TrialResult> result;
  if (auto* tcp_probe = std::get_if<TcpProbe>(&probe_)) {
    if (const Candidate& udp = routers_->get_endpoint(endpoint, TransportProtocol::kUdp);
        udp_window_.has_unexplained_queue() && udp.is_open() && endpoint_pps > 0)
      tcp_probe->compare_delays(routers_->get_face(endpoint), routers_->get_face(udp));
    result = tcp_probe->add_window(goodput_pps, endpoint_pps);
    endpoint.trial_rate_pps = tcp_probe->get_tcp_limit_pps();
    if (result == TrialResult::kKept) {
      const Duration interval =
          apply_doublings(kMinUdpProbeInterval, fallback_count_++, kMaxUdpProbeDoublings);
      throttling_ = {tcp_probe->get_baseline_pps(), interval, interval};
      evidence_ = ThrottlingEvidence(random_);
    }
  } else if (auto& udp_probe = std::get<UdpProbe>(probe_); throttling_) {
    result = udp_probe.add_window(window_duration, endpoint_pps);
    throttling_->probe_delay = std::max(throttling_->min_probe_interval, udp_probe.get_retry_delay());
  }
  if (result) {
    const bool keeps_tcp = (result == TrialResult::kKept) == endpoint.network_path.is_tcp();
    close_endpoints(now, keeps_tcp ? TransportProtocol::kUdp : TransportProtocol::kTcp);
  }
  return result;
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
