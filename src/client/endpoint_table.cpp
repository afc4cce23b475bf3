#include "client/endpoint_table.hpp"

#include <cmath>
#include <utility>

#include "consumer/quarantine.hpp"
#include "discovery/ip_prefix.hpp"

namespace rankcast {
namespace {

/// A router that repeats one combination still sends one innovative slice per stripe, which is not progress.
constexpr uint64_t kMaxDependentSlicesPerInnovative = 2;

constexpr ptrdiff_t kMaxReferredEndpoints = 64;

/// It covers several offers at a short backlog. The doublings reach the interval of those at a long one.
constexpr Duration kMinUnusableTime = 8s;

bool has_network_path(const Endpoint& endpoint, const NetworkPath& network_path) {
  return endpoint.network_path.socket_index == network_path.socket_index &&
         endpoint.network_path.protocol == network_path.protocol &&
         endpoint.network_path.remote == network_path.remote;
}

}  // namespace

EndpointTable::EndpointTable(FaceTable& faces, Consumer& consumer, const PathOptions& options)
    : faces_(&faces), consumer_(&consumer), is_pinned_(options.is_pinned) {
  set_listed_routers(options.routers);
}

void EndpointTable::set_listed_routers(const std::vector<NetworkPath>& network_paths) {
  remove_endpoints([&](const Endpoint& endpoint) {
    return endpoint.is_listed && std::ranges::count(network_paths, endpoint.network_path.copy_with_protocol(
                                                                       TransportProtocol::kUdp)) == 0;
  });
  for (const NetworkPath& network_path : network_paths) {
    if (find_endpoint(network_path) == nullptr) add_router({.network_path = network_path});
    const Endpoint& endpoint = *find_endpoint(network_path);
    get_entry(endpoint).is_listed = get_entry(get_other_transport(endpoint)).is_listed = true;
  }
}

Endpoint& EndpointTable::get_entry(const Endpoint& endpoint) {
  return *std::ranges::find(endpoints_, &endpoint, [](const Endpoint& entry) { return &entry; });
}

void EndpointTable::add_router(Endpoint endpoint) {
  for (const TransportProtocol protocol : {TransportProtocol::kUdp, TransportProtocol::kTcp}) {
    endpoint.network_path.protocol = protocol;
    endpoints_.push_back(endpoint);
  }
}

void EndpointTable::update_open_endpoints() {
  open_endpoints_.clear();
  for (const Endpoint& endpoint : endpoints_) {
    if (endpoint.is_open()) open_endpoints_.emplace_back(endpoint);
  }
}

void EndpointTable::remove_endpoints(const Filter& filter) {
  close_endpoints(measurement_time_, filter);
  endpoints_.remove_if(filter);
}

void EndpointTable::set_router_state(const Endpoint& endpoint, RouterLoad load, bool is_remote) {
  for (Endpoint* entry : {&get_entry(endpoint), &get_entry(get_other_transport(endpoint))}) {
    entry->load = load;
    entry->is_remote = is_remote;
  }
}

bool EndpointTable::accepts_redirect(TimePoint now, const Endpoint& sender) const {
  if (is_pinned_ || sender.has_redirected) return false;
  if (sender.is_draining()) return now >= progress_time_ + kPathIdleTime;
  // A referred router does not redirect unless it is unsuitable, so redirects cannot form a cycle of equals.
  return progress_time_ == TimePoint::min() && (sender.is_listed || sender.is_remote);
}

const Endpoint* EndpointTable::add_referral(TimePoint now, const Endpoint& sender, const Referral& referral) {
  set_router_state(sender, referral.load, referral.is_remote && !is_pinned_);
  if (is_pinned_) return nullptr;
  if (referral.is_remote && sender.is_listed && progress_time_ == TimePoint::min()) {
    // The listed routers are bootstrap addresses. A referral names those that are near.
    for (Endpoint& endpoint : endpoints_)
      endpoint.is_remote |= endpoint.is_listed && endpoint.open_time == TimePoint::min();
  }
  add_referred_routers(sender.network_path, referral.routers);
  if (!referral.is_redirect || referral.routers.empty() || !accepts_redirect(now, sender)) return nullptr;
  NetworkPath target_path = sender.network_path;
  target_path.remote = referral.routers.front().address;
  const Endpoint* target = find_endpoint(target_path);
  if (target == nullptr || !may_open_face(now, *target)) return nullptr;
  get_entry(sender).has_redirected = true;
  return target;
}

const Endpoint* EndpointTable::add_load_notice(TimePoint now, const Endpoint& sender,
                                               const LoadNotice& notice) {
  FaceMeasurement& face = get_entry(sender).face;
  face.overload = notice.overload;
  face.rate_limit_pps = notice.rate_limit_pps ? static_cast<double>(*notice.rate_limit_pps) : INFINITY;
  if (is_pinned_) return nullptr;
  for (const ReferredRouter& offer : notice.offers) {
    add_referred_routers(sender.network_path, {offer});
    NetworkPath target_path = sender.network_path;
    target_path.remote = offer.address;
    const Endpoint* target = find_endpoint(target_path);
    if (target == nullptr || (!target->is_open() && now < target->unusable_end_time)) continue;
    if (target->is_open() || now < target->retry_time) return nullptr;
    get_entry(*target).was_offered = true;
    return target;
  }
  return nullptr;
}

void EndpointTable::add_referred_routers(const NetworkPath& network_path,
                                         const std::vector<ReferredRouter>& routers) {
  const auto is_router_open = [this](const Endpoint& endpoint) {
    return endpoint.is_open() || get_other_transport(endpoint).is_open();
  };
  for (const auto& [address, is_remote] : routers) {
    if (!is_referable_address(address, network_path.remote.ip)) continue;
    const NetworkPath referred_path{address, network_path.local, network_path.socket_index};
    if (const Endpoint* endpoint = find_endpoint(referred_path)) {
      // An open router describes itself. Nobody refers to a draining one.
      if (!is_router_open(*endpoint)) set_router_state(*endpoint, RouterLoad::kNormal, is_remote);
      continue;
    }
    if (std::ranges::count(endpoints_, false, &Endpoint::is_listed) >= kMaxReferredEndpoints) {
      const auto replaced = std::ranges::find_if(endpoints_, [&](const Endpoint& endpoint) {
        return !endpoint.is_listed && !is_router_open(endpoint) &&
               (endpoint.is_remote || endpoint.unanswered_count > 1);
      });
      if (replaced == endpoints_.end()) return;
      remove_endpoints([remote = replaced->network_path.remote](const Endpoint& endpoint) {
        return endpoint.network_path.remote == remote;
      });
    }
    add_router({.network_path = referred_path, .is_remote = is_remote});
  }
}

void EndpointTable::set_remembered_routers(uint16_t socket_index,
                                           const std::vector<SocketAddress>& addresses) {
  remove_endpoints(std::not_fn(&Endpoint::is_listed));
  for (const SocketAddress& address : addresses)
    add_referred_routers({.remote = address, .socket_index = socket_index}, {{address}});
}

std::vector<SocketAddress> EndpointTable::list_good_routers() const {
  if (progress_time_ == TimePoint::min() || std::ranges::all_of(endpoints_, &Endpoint::is_listed)) return {};
  std::vector<const Endpoint*> endpoints = list_endpoints([](const Endpoint& endpoint) {
    return !endpoint.is_remote && !endpoint.is_draining() && endpoint.unanswered_count == 0 &&
           (!endpoint.is_tcp() || endpoint.progress_time != TimePoint::min());
  });
  std::ranges::stable_sort(endpoints, std::greater{}, &Endpoint::progress_time);
  std::vector<SocketAddress> addresses;
  for (const Endpoint* endpoint : endpoints) {
    const SocketAddress& address = endpoint->network_path.remote;
    if (addresses.size() < kMaxPathRouterCount && std::ranges::count(addresses, address) == 0)
      addresses.push_back(address);
  }
  return addresses;
}

void EndpointTable::set_home(const Endpoint& endpoint) {
  endpoints_.splice(endpoints_.begin(), endpoints_,
                    std::ranges::find(endpoints_, endpoint.network_path, &Endpoint::network_path));
  update_open_endpoints();
}

void EndpointTable::set_state(TimePoint now, const Endpoint& endpoint, EndpointState state) {
  Endpoint& entry = get_entry(endpoint);
  if (entry.is_open() != (state != EndpointState::kClosed)) consumer_->invalidate_routes();
  if (entry.is_open() && state == EndpointState::kClosed) close_face(now, entry);
  if (!entry.is_open() && state != EndpointState::kClosed) {
    entry.face_id = faces_->open_face(
        entry.network_path, accepts_redirect(now, entry) ? RedirectPolicy::kAccept : RedirectPolicy::kRefuse);
    entry.open_time = now;
    // The router may have restarted, and one that still drains tells the new session.
    if (entry.is_draining() && !get_other_transport(entry).is_open())
      set_router_state(entry, RouterLoad::kNormal, entry.is_remote);
  }
  entry.state = state;
  update_open_endpoints();
}

void EndpointTable::close_endpoints(TimePoint now, const Filter& filter) {
  for (const Endpoint& endpoint : endpoints_) {
    if (endpoint.is_open() && filter(endpoint)) set_state(now, endpoint, EndpointState::kClosed);
  }
}

void EndpointTable::open_all_routers(TimePoint now) {
  const Endpoint* main = find_main_endpoint();
  for (const Endpoint& endpoint : endpoints_) {
    if (endpoint.is_tcp() == main->is_tcp() && may_open_face(now, endpoint) &&
        !get_other_transport(endpoint).is_open())
      set_state(now, endpoint, EndpointState::kRacing);
  }
}

void EndpointTable::close_face(TimePoint now, Endpoint& endpoint) {
  const FaceInfo& face = get_face(endpoint);
  endpoint.unanswered_count = face.has_had_session() ? 0 : endpoint.unanswered_count + 1;
  if (endpoint.face.status.is_quarantined) {
    endpoint.retry_time = now + Quarantine::kInitialDuration;
  } else if (face.state != FaceState::kUp || !endpoint.has_delivered()) {
    // The delay doubles for a referred address that does not answer.
    const int doubling_count = endpoint.is_listed ? 0 : endpoint.unanswered_count - 1;
    endpoint.retry_time =
        now + apply_doublings(kEndpointConnectTimeout, doubling_count, kMaxEndpointRetryDoublings);
  }
  faces_->close_face(endpoint.face_id);
  endpoint.face = {};
}

void EndpointTable::delay_retry(const Endpoint& endpoint, TimePoint retry_time) {
  get_entry(endpoint).retry_time = std::max(endpoint.retry_time, retry_time);
}

void EndpointTable::mark_unusable(TimePoint now, const Endpoint& endpoint) {
  get_entry(endpoint).unusable_end_time =
      now +
      apply_doublings(kMinUnusableTime, get_entry(endpoint).unusable_count++, kMaxEndpointRetryDoublings);
}

void EndpointTable::reopen_faces(TimePoint now) {
  for (const Endpoint& endpoint : endpoints_) {
    if (!endpoint.is_open() || endpoint.face.status.is_quarantined) continue;
    // A face without a session already repeats its handshake.
    if (get_face(endpoint).state == FaceState::kConnecting) continue;
    // The session works, and a new one would start at the end of the router's queues.
    if (endpoint.face.status.is_waiting) continue;
    const TimePoint start_time =
        std::max({endpoint.open_time, endpoint.face.connecting_time, progress_time_});
    if (now < start_time + (kRenewalRoundTrips * get_face(endpoint).smoothed_rtt)) continue;
    const EndpointState state = endpoint.state;
    set_state(now, endpoint, EndpointState::kClosed);
    set_state(now, endpoint, state);
  }
}

void EndpointTable::delay_connection_race(const Endpoint& endpoint, TimePoint start_time) {
  faces_->delay_connection_race(endpoint.face_id, start_time);
}

uint64_t EndpointTable::measure_faces(TimePoint now) {
  const Duration interval = now - std::exchange(measurement_time_, now);
  uint64_t lost_packet_count = 0;
  for (Endpoint& endpoint : endpoints_) {
    if (!endpoint.is_open()) continue;
    lost_packet_count += measure_face(interval + 1ns, endpoint);
    const FaceInfo& face = get_face(endpoint);
    if (face.state == FaceState::kConnecting) endpoint.face.connecting_time = now;
    if (!endpoint.is_listed && !face.has_had_session() && now >= endpoint.open_time + kEndpointConnectTimeout)
      set_state(now, endpoint, EndpointState::kClosed);
  }
  if (std::ranges::any_of(open_endpoints_,
                          [](const Endpoint& endpoint) { return endpoint.face.status.is_waiting; })) {
    for (Endpoint& endpoint : endpoints_) {
      FaceMeasurement& face = endpoint.face;
      if (endpoint.is_open() && (face.status.is_waiting || !face.status.has_requests))
        face.waiting_time = now;
    }
  }
  return lost_packet_count;
}

uint64_t EndpointTable::measure_face(Duration interval, Endpoint& endpoint) {
  FaceMeasurement& face = endpoint.face;
  const NextHopStatus previous = std::exchange(face.status, consumer_->get_next_hop_status(endpoint.face_id));
  const uint64_t slice_count = face.status.innovative_slice_count - previous.innovative_slice_count;
  const uint64_t dependent_count = face.status.dependent_slice_count - previous.dependent_slice_count;
  face.goodput_pps = std::lerp(face.goodput_pps, static_cast<double>(slice_count) / to_seconds(interval),
                               -std::expm1(-to_seconds(interval) / to_seconds(kPathUpdateInterval)));
  if (dependent_count <= kMaxDependentSlicesPerInnovative * slice_count) {
    face.round_slice_count += slice_count;
    endpoint.progress_time = std::max(endpoint.progress_time, face.status.last_innovative_slice_time);
    progress_time_ = std::max(progress_time_, endpoint.progress_time);
  }
  const uint64_t previous_lost_count =
      std::exchange(face.link, faces_->get_link_estimate(endpoint.face_id)).lost_packet_count;
  // The loss count restarts with each session.
  const uint64_t lost_count =
      face.link.lost_packet_count - std::min(face.link.lost_packet_count, previous_lost_count);
  face.is_losing_all_data = slice_count == 0 && (face.is_losing_all_data || lost_count > 0);
  face.round_lost_count += lost_count;
  if (face.link.is_policed) face.policed_time = measurement_time_;
  face.is_policed = measurement_time_ < face.policed_time + kEndpointConnectTimeout;
  if (face.link.is_in_group) face.group_time = measurement_time_;
  face.is_in_group = measurement_time_ < face.group_time + kEndpointConnectTimeout;
  return lost_count;
}

void EndpointTable::clear_round_counts() {
  for (Endpoint& endpoint : endpoints_) endpoint.face.round_slice_count = endpoint.face.round_lost_count = 0;
}

std::vector<const Endpoint*> EndpointTable::list_endpoints(const Filter& filter) const {
  std::vector<const Endpoint*> endpoints;
  for (const Endpoint& endpoint : endpoints_) {
    if (filter(endpoint)) endpoints.push_back(&endpoint);
  }
  std::ranges::stable_sort(endpoints, {}, &Endpoint::get_tier);
  return endpoints;
}

const Endpoint* EndpointTable::find_open_endpoint(const NetworkPath& network_path) const {
  const auto endpoint = std::ranges::find_if(
      open_endpoints_, [&](const Endpoint& entry) { return has_network_path(entry, network_path); });
  return endpoint == open_endpoints_.end() ? nullptr : &endpoint->get();
}

const Endpoint* EndpointTable::find_endpoint(const NetworkPath& network_path) const {
  const auto endpoint = std::ranges::find_if(
      endpoints_, [&](const Endpoint& entry) { return has_network_path(entry, network_path); });
  return endpoint == endpoints_.end() ? nullptr : &*endpoint;
}

const Endpoint* EndpointTable::find_endpoint(EndpointState state) const {
  const auto endpoint = std::ranges::find(endpoints_, state, &Endpoint::state);
  return endpoint == endpoints_.end() ? nullptr : &*endpoint;
}

const Endpoint* EndpointTable::find_main_endpoint() const {
  if (endpoints_.empty()) return nullptr;
  if (!has_faces()) return &*std::ranges::max_element(endpoints_, {}, &Endpoint::progress_time);
  const auto get_rank = [this](const Endpoint& endpoint) {
    return std::tuple(get_face(endpoint).state == FaceState::kUp, endpoint.face.goodput_pps,
                      endpoint.progress_time);
  };
  return &std::ranges::max_element(open_endpoints_, {}, get_rank)->get();
}

const Endpoint& EndpointTable::get_other_transport(const Endpoint& endpoint) const {
  return *find_endpoint(endpoint.network_path.copy_with_protocol(
      endpoint.is_tcp() ? TransportProtocol::kUdp : TransportProtocol::kTcp));
}

const FaceInfo& EndpointTable::get_face(const Endpoint& endpoint) const {
  return *faces_->find_face(endpoint.face_id);
}

Duration EndpointTable::get_max_rtt() const {
  Duration rtt{};
  for (const Endpoint& endpoint : open_endpoints_) rtt = std::max(rtt, get_face(endpoint).smoothed_rtt);
  return rtt;
}

double EndpointTable::get_goodput_pps() const {
  double goodput_pps = 0;
  for (const Endpoint& endpoint : open_endpoints_) goodput_pps += endpoint.face.goodput_pps;
  return goodput_pps;
}

}  // namespace rankcast
