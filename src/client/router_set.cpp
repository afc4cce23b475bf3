#include "client/router_set.hpp"

#include <cmath>
#include <utility>

#include "discovery/ip_prefix.hpp"

namespace rankcast {
namespace {

/// A router that repeats one combination still sends one innovative slice per stripe, which is not progress.
constexpr uint64_t kMaxDependentSlicesPerInnovative = 2;

/// Each one that has gone delays the start by one stall timeout.
constexpr size_t kMaxRememberedRouters = 4;
constexpr std::array kTransportProtocols{TransportProtocol::kUdp, TransportProtocol::kTcp};
constexpr ptrdiff_t kMaxReferredCandidates = 32 * kTransportProtocols.size();
constexpr double kGoodputSmoothingSeconds = 0.07;

/// Bounds the Hellos to a referred address at which no router listens.
constexpr Duration kReferredConnectTimeout = 1500ms;
constexpr Duration kUnansweredRetryDelay = 2s;

// How long a router gets no trial after it was slow or silent, and after it was draining or quarantined.
constexpr Duration kShortRetrialDelay = 3s;
constexpr Duration kLongRetrialDelay = 30s;

/// A path without progress for this long has no transfer that the change of a router could slow.
constexpr Duration kIdleTime = 1s;

}  // namespace

bool Candidate::may_open_face(TimePoint now) const {
  return !is_open() && (is_listed || unanswered_count == 0 ||
                        now >= usage_time + apply_doublings(kUnansweredRetryDelay, unanswered_count - 1, 8));
}

RouterSet::RouterSet(FaceTable& faces, Consumer& consumer, const PathOptions& options)
    : faces_(&faces), consumer_(&consumer), is_pinned_(options.is_pinned) {
  set_listed_routers(options.routers);
}

void RouterSet::set_listed_routers(const std::vector<NetworkPath>& network_paths) {
  const auto is_removed = [&](const Candidate& candidate) {
    return candidate.is_listed && std::ranges::count(network_paths, candidate.network_path.copy_with_protocol(
                                                                        TransportProtocol::kUdp)) == 0;
  };
  remove_candidates(is_removed);
  for (const NetworkPath& network_path : network_paths) {
    if (find_candidate(network_path) == nullptr) add_router({.network_path = network_path});
    for (const TransportProtocol protocol : kTransportProtocols)
      find_candidate(network_path.copy_with_protocol(protocol))->is_listed = true;
  }
}

void RouterSet::add_router(Candidate candidate) {
  for (const TransportProtocol protocol : kTransportProtocols) {
    candidate.network_path.protocol = protocol;
    candidates_.push_back(candidate);
  }
}

void RouterSet::set_router_state(const Candidate& candidate, RouterLoad load, bool is_remote) {
  for (const TransportProtocol protocol : kTransportProtocols) {
    Candidate& endpoint = get_endpoint(candidate, protocol);
    endpoint.load = load;
    endpoint.is_remote = is_remote;
  }
}

bool RouterSet::accepts_redirect(TimePoint now, const Candidate& sender) const {
  if (is_pinned_ || sender.has_redirected) return false;
  if (sender.is_draining()) return now >= progress_time_ + kIdleTime;
  // A referred router does not redirect unless it is unsuitable, so redirects cannot form a cycle of equals.
  return progress_time_ == TimePoint::min() && (sender.is_listed || sender.is_remote);
}

Candidate* RouterSet::add_referral(TimePoint now, Candidate& sender, const Referral& referral) {
  set_router_state(sender, referral.load, referral.is_remote && !is_pinned_);
  if (is_pinned_) return nullptr;
  if (referral.is_remote && sender.is_listed && progress_time_ == TimePoint::min()) {
    // The listed routers are bootstrap addresses. A referral names those that are near.
    for (Candidate& candidate : candidates_)
      candidate.is_remote |= candidate.is_listed && candidate.usage_time == TimePoint::min();
  }
  add_referred_routers(sender.network_path, referral.routers);
  if (!referral.is_redirect || referral.routers.empty() || !accepts_redirect(now, sender)) return nullptr;
  NetworkPath target_path = sender.network_path;
  target_path.remote = referral.routers.front().address;
  Candidate* target = find_candidate(target_path);
  sender.has_redirected = target != nullptr && target->may_open_face(now);
  return sender.has_redirected ? target : nullptr;
}

void RouterSet::add_referred_routers(const NetworkPath& network_path,
                                     const std::vector<ReferredRouter>& routers) {
  const auto is_router_open = [this](const Candidate& candidate) {
    return std::ranges::any_of(kTransportProtocols, [&](TransportProtocol protocol) {
      return get_endpoint(candidate, protocol).is_open();
    });
  };
  for (const auto& [address, is_remote] : routers) {
    if (!is_referable_address(address, network_path.remote.ip)) continue;
    const NetworkPath referred_path{address, network_path.local, network_path.socket_index};
    if (const Candidate* candidate = find_candidate(referred_path)) {
      // An open router describes itself. Nobody refers to a draining one.
      if (!is_router_open(*candidate)) set_router_state(*candidate, RouterLoad::kNormal, is_remote);
      continue;
    }
    if (std::ranges::count(candidates_, false, &Candidate::is_listed) >= kMaxReferredCandidates) {
      const auto replaced = std::ranges::find_if(candidates_, [&](const Candidate& candidate) {
        return !candidate.is_listed && !is_router_open(candidate) &&
               (candidate.is_remote || candidate.unanswered_count > 1);
      });
      if (replaced == candidates_.end()) return;
      remove_candidates([remote = replaced->network_path.remote](const Candidate& candidate) {
        return candidate.network_path.remote == remote;
      });
    }
    add_router({.network_path = referred_path, .is_remote = is_remote});
  }
}

void RouterSet::set_remembered_routers(uint16_t socket_index, const std::vector<SocketAddress>& addresses) {
  remove_candidates(std::not_fn(&Candidate::is_listed));
  for (const SocketAddress& address : addresses)
    add_referred_routers({.remote = address, .socket_index = socket_index}, {{address}});
}

std::vector<SocketAddress> RouterSet::list_good_routers() const {
  if (progress_time_ == TimePoint::min() || std::ranges::all_of(candidates_, &Candidate::is_listed))
    return {};
  std::vector<Candidate> routers(candidates_.begin(), candidates_.end());
  std::ranges::stable_sort(routers, std::greater{}, &Candidate::progress_time);
  std::vector<SocketAddress> addresses;
  for (const Candidate& router : routers) {
    if (router.network_path.is_tcp() && router.progress_time == TimePoint::min()) continue;
    const bool is_good = !router.is_remote && !router.is_draining() && router.unanswered_count == 0;
    if (is_good && addresses.size() < kMaxRememberedRouters &&
        std::ranges::count(addresses, router.network_path.remote) == 0)
      addresses.push_back(router.network_path.remote);
  }
  return addresses;
}

void RouterSet::remove_candidates(const std::function<bool(const Candidate&)>& is_removed) {
  for (Candidate& candidate : candidates_) {
    if (is_removed(candidate)) close_face(candidate);
  }
  candidates_.remove_if(is_removed);
}

void RouterSet::prefer_candidate(const Candidate& candidate) {
  candidates_.splice(candidates_.begin(), candidates_,
                     std::ranges::find(candidates_, candidate.network_path, &Candidate::network_path));
}

void RouterSet::set_usage(TimePoint now, Candidate& candidate, RouterUsage usage) {
  if (usage == RouterUsage::kClosed) {
    close_face(candidate);
  } else if (!candidate.is_open()) {
    candidate.face_id =
        faces_->open_face(candidate.network_path, accepts_redirect(now, candidate) ? RedirectPolicy::kAccept
                                                                                   : RedirectPolicy::kRefuse);
    faces_->delay_connection_race(candidate.face_id, candidate.connection_race_time);
  }
  candidate.usage = usage;
  candidate.usage_time = now;
  consumer_->invalidate_routes();
}

void RouterSet::reject_router(TimePoint now, Candidate& candidate) {
  const bool is_unusable = candidate.status.is_quarantined || candidate.is_draining();
  candidate.trial_time = now + (is_unusable ? kLongRetrialDelay : kShortRetrialDelay);
  set_usage(now, candidate, RouterUsage::kClosed);
}

void RouterSet::clear_trial_rates() {
  for (Candidate& candidate : candidates_) candidate.trial_rate_pps.reset();
}

void RouterSet::close_face(Candidate& candidate) {
  if (!candidate.is_open()) return;
  candidate.unanswered_count = get_face(candidate).has_had_session() ? 0 : candidate.unanswered_count + 1;
  faces_->close_face(candidate.face_id);
  candidate.usage = RouterUsage::kClosed;
  candidate.goodput_pps = 0;
  candidate.trial_rate_pps.reset();
  candidate.status = {};
  candidate.lost_packet_count = 0;
  consumer_->invalidate_routes();
}

void RouterSet::reopen_faces(TimePoint now) {
  for (Candidate& candidate : candidates_) {
    if (!candidate.is_active() || candidate.status.is_quarantined) continue;
    // A face without a session already repeats its handshake.
    if (get_face(candidate).state == FaceState::kConnecting) continue;
    // The session works, and a new one would start at the end of the router's queues.
    if (candidate.status.is_waiting) continue;
    close_face(candidate);
    set_usage(now, candidate, RouterUsage::kActive);
  }
}

void RouterSet::close_faces() {
  for (Candidate& candidate : candidates_) close_face(candidate);
}

uint64_t RouterSet::collect_deliveries(TimePoint now) {
  const Duration interval = now - std::exchange(collection_time_, now);
  uint64_t lost_packet_count = 0;
  for (Candidate& candidate : candidates_) {
    if (!candidate.is_open()) continue;
    lost_packet_count += collect_face_deliveries(interval, candidate);
    if (get_face(candidate).state == FaceState::kConnecting) candidate.connecting_time = now;
    if (has_expired(now, candidate)) set_usage(now, candidate, RouterUsage::kClosed);
  }
  return lost_packet_count;
}

uint64_t RouterSet::collect_face_deliveries(Duration interval, Candidate& candidate) {
  const NextHopStatus previous =
      std::exchange(candidate.status, consumer_->get_next_hop_status(candidate.face_id));
  const uint64_t slice_count = candidate.status.innovative_slice_count - previous.innovative_slice_count;
  const uint64_t dependent_count = candidate.status.dependent_slice_count - previous.dependent_slice_count;
  const double interval_ratio = to_seconds(interval + 1ns) / kGoodputSmoothingSeconds;
  candidate.goodput_pps =
      std::lerp(candidate.goodput_pps, static_cast<double>(slice_count) / to_seconds(interval + 1ns),
                -std::expm1(-interval_ratio));
  if (dependent_count <= kMaxDependentSlicesPerInnovative * slice_count) {
    candidate.window_slice_count += slice_count;
    candidate.progress_time = std::max(candidate.progress_time, candidate.status.last_innovative_slice_time);
    progress_time_ = std::max(progress_time_, candidate.progress_time);
  }
  const LinkEstimate estimate = faces_->get_link_estimate(candidate.face_id);
  candidate.loss_rate = estimate.loss_rate;
  candidate.is_policed = estimate.is_policed;
  // The loss count restarts with each session.
  const uint64_t lost_count = estimate.lost_packet_count;
  candidate.is_losing_all_data =
      slice_count == 0 && (candidate.is_losing_all_data || lost_count > candidate.lost_packet_count);
  return lost_count - std::min(lost_count, std::exchange(candidate.lost_packet_count, lost_count));
}

bool RouterSet::has_expired(TimePoint now, const Candidate& candidate) const {
  return !candidate.is_listed && !get_face(candidate).has_had_session() &&
         now >= candidate.usage_time + kReferredConnectTimeout;
}

Candidate* RouterSet::find_candidate(const NetworkPath& network_path) {
  const auto candidate = std::ranges::find_if(candidates_, [&](const Candidate& entry) {
    return entry.network_path.socket_index == network_path.socket_index &&
           entry.network_path.protocol == network_path.protocol &&
           entry.network_path.remote == network_path.remote;
  });
  return candidate == candidates_.end() ? nullptr : &*candidate;
}

std::vector<Candidate*> RouterSet::list_candidates(const std::function<bool(const Candidate&)>& filter) {
  std::vector<Candidate*> candidates;
  for (Candidate& candidate : candidates_) {
    if (filter(candidate)) candidates.push_back(&candidate);
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::get_tier);
  return candidates;
}

bool RouterSet::has_faces() const { return std::ranges::any_of(candidates_, &Candidate::is_open); }

const Candidate* RouterSet::find_main_candidate() const {
  if (candidates_.empty()) return nullptr;
  return &*std::ranges::max_element(candidates_, {}, [this](const Candidate& candidate) {
    const bool is_up = candidate.is_open() && get_face(candidate).state == FaceState::kUp;
    return std::tuple(candidate.is_active(), is_up, candidate.goodput_pps, candidate.progress_time);
  });
}

const FaceInfo& RouterSet::get_face(const Candidate& candidate) const {
  return *faces_->find_face(candidate.face_id);
}

Duration RouterSet::get_max_rtt() const {
  Duration rtt{};
  for (const Candidate& candidate : candidates_) {
    if (candidate.is_active()) rtt = std::max(rtt, get_face(candidate).smoothed_rtt);
  }
  return rtt;
}

double RouterSet::get_goodput_pps() const {
  double goodput_pps = 0;
  for (const Candidate& candidate : candidates_) goodput_pps += candidate.goodput_pps;
  return goodput_pps;
}

double RouterSet::get_capacity_pps(const Candidate& candidate) const {
  const LinkEstimate estimate = faces_->get_link_estimate(candidate.face_id);
  return estimate.link_rate_pps * (1 - estimate.loss_rate);
}

}  // namespace rankcast
