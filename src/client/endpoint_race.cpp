#include "client/endpoint_race.hpp"

#include <utility>

namespace rankcast {
namespace {

/// Below this goodput, a face on a congested link can lose several packets in a row by chance.
constexpr double kMinCertainLossPps = 100;

/// A path that has had no progress for this long connects to all of its routers.
constexpr Duration kMaxOutageDuration = 10s;

/// A face at a port that drops nine in ten Data packets delivers within this time. It leaves TCP a third of
/// the default timeout of a fetch.
constexpr Duration kMaxDeliveryGap = 20s;

/// A UDP session that has delivered nothing may be losing its large Control packets.
bool is_session_impaired(TimePoint now, const Endpoint& udp) {
  const bool is_loss_certain =
      udp.face.goodput_pps >= kMinCertainLossPps || now >= udp.progress_time + kEndpointDeliveryTimeout;
  return (udp.face.is_losing_all_data && is_loss_certain) ||
         (!udp.has_delivered() &&
          now >= std::max({udp.open_time, udp.face.connecting_time, udp.face.waiting_time}) +
                     kEndpointDeliveryTimeout);
}

}  // namespace

void EndpointRace::open_next_endpoints(TimePoint now, RaceLimit limit) {
  const bool is_full = limit == RaceLimit::kPathRouterCount && !make_room(now);
  const bool is_outage = is_outage_likely(now);
  std::vector<const Endpoint*> endpoints = table_->list_endpoints([&](const Endpoint& endpoint) {
    return may_race(now, endpoint) && !(is_outage && endpoint.is_tcp()) &&
           (!is_full || table_->get_other_transport(endpoint).is_open());
  });
  // The routers that make_room() has closed follow all others, in the order of their last attempts.
  std::ranges::stable_sort(endpoints, {},
                           [this](const Endpoint* endpoint) { return get_attempt_time(*endpoint); });
  // If one more endpoint has not helped, its whole tier may be unreachable.
  const bool opens_each_tier = is_running();
  if (is_outage) connect_during_outage(now);
  const Endpoint* previous = nullptr;
  bool has_opened_tcp = false;
  for (const Endpoint* endpoint : endpoints) {
    const bool is_first_tcp = endpoint->is_tcp() && !std::exchange(has_opened_tcp, true);
    if (previous == nullptr || is_first_tcp ||
        (opens_each_tier && endpoint->get_tier() != previous->get_tier()))
      table_->set_state(now, *endpoint, EndpointState::kRacing);
    if (has_replaced_router_) break;
    previous = endpoint;
  }
  // An outage is more likely than blocked UDP, so TCP does not postpone remote routers and backup paths.
  if (!endpoints.empty() && !endpoints.front()->is_tcp()) open_time_ = now;
}

TimePoint EndpointRace::get_attempt_time(const Endpoint& endpoint) const {
  return has_replaced_router_ && endpoint.open_time > table_->get_progress_time() ? endpoint.open_time
                                                                                  : TimePoint::min();
}

std::vector<const Endpoint*> EndpointRace::list_responding_routers() const {
  const auto is_responding = [this](const Endpoint& endpoint) {
    return endpoint.is_open() && !endpoint.face.status.is_quarantined &&
           table_->get_face(endpoint).state == FaceState::kUp;
  };
  std::vector<const Endpoint*> routers = table_->list_endpoints([&](const Endpoint& endpoint) {
    return is_responding(endpoint) &&
           (endpoint.is_tcp() || !is_responding(table_->get_other_transport(endpoint)));
  });
  std::ranges::stable_sort(routers, {}, &Endpoint::open_time);
  return routers;
}

// Each responding router keeps a session and expedites a miss. The first one stays, and with it the position
// of the console in the queues upstream.
bool EndpointRace::make_room(TimePoint now) {
  std::vector<const Endpoint*> routers = list_responding_routers();
  if (routers.size() < kMaxPathRouterCount) return true;
  const std::vector<const Endpoint*> candidates = table_->list_endpoints([&](const Endpoint& endpoint) {
    return may_open_face(now, endpoint) && !endpoint.is_tcp() &&
           !table_->get_other_transport(endpoint).is_open();
  });
  const bool has_untried_router = std::ranges::any_of(candidates, [this](const Endpoint* endpoint) {
    return endpoint->open_time <= table_->get_progress_time();
  });
  const auto has_had_turn = [&](const Endpoint* router) {
    return (has_untried_router && router->face.status.last_nack_reason && !router->face.status.is_waiting) ||
           now >= router->open_time + (kConnectRoundTrips * table_->get_face(*router).smoothed_rtt) +
                      kEndpointDeliveryTimeout;
  };
  const size_t max_count = kMaxPathRouterCount - (candidates.empty() ? 0 : 1);
  while (routers.size() > max_count) {
    const auto router = std::find_if(std::next(routers.begin()), routers.end(), has_had_turn);
    if (router == routers.end()) return false;
    table_->close_endpoints(now, [remote = (*router)->network_path.remote](const Endpoint& endpoint) {
      return endpoint.network_path.remote == remote && !endpoint.face.status.is_quarantined;
    });
    routers.erase(router);
    has_replaced_router_ = true;
  }
  return routers.size() < kMaxPathRouterCount;
}

bool EndpointRace::may_race(TimePoint now, const Endpoint& endpoint) const {
  if (!may_open_face(now, endpoint)) return false;
  if (!endpoint.is_tcp()) return true;
  const Endpoint& udp = table_->get_other_transport(endpoint);
  if (!udp.is_open()) {
    return std::ranges::any_of(table_->get_endpoints(),
                               [](const Endpoint& other) { return other.is_open() && other.is_tcp(); });
  }
  // At a tiny share, UDP delivers with long gaps, and handshakes would lengthen them.
  if (!table_->has_handshake_credit() && now < udp.progress_time + kMaxDeliveryGap) return false;
  // A router that responds and loses nothing waits for its upstream, over any transport.
  return !udp.face.status.is_quarantined && (!is_udp_responding(udp) || is_session_impaired(now, udp));
}

bool EndpointRace::is_udp_responding(const Endpoint& endpoint) const {
  return !endpoint.is_tcp() && endpoint.is_open() && !endpoint.face.status.is_quarantined &&
         table_->get_face(endpoint).state == FaceState::kUp;
}

bool EndpointRace::is_outage_likely(TimePoint now) const {
  const std::list<Endpoint>& endpoints = table_->get_endpoints();
  const auto is_impaired = [&](const Endpoint& endpoint) {
    return is_udp_responding(endpoint) && is_session_impaired(now, endpoint);
  };
  return now < table_->get_progress_time() + kMaxOutageDuration && !endpoints.empty() &&
         !std::ranges::max_element(endpoints, {}, &Endpoint::progress_time)->is_tcp() &&
         std::ranges::none_of(endpoints, is_impaired);
}

void EndpointRace::connect_during_outage(TimePoint now) {
  const bool has_outage_ended =
      std::ranges::any_of(table_->get_endpoints(), [this](const Endpoint& endpoint) {
        return is_udp_responding(endpoint) && endpoint.face.connecting_time > table_->get_progress_time();
      });
  const auto is_connecting = [this](const Endpoint& endpoint) {
    return endpoint.is_tcp() && endpoint.is_open() && !table_->get_face(endpoint).has_had_session();
  };
  const std::vector<const Endpoint*> endpoints = table_->list_endpoints(
      [&](const Endpoint& endpoint) { return endpoint.is_tcp() && may_race(now, endpoint); });
  if (has_outage_ended || now >= connect_deadline_) table_->close_endpoints(now, is_connecting);
  if (has_outage_ended || endpoints.empty() || std::ranges::any_of(table_->get_endpoints(), is_connecting))
    return;
  const Endpoint& endpoint = *std::ranges::min(endpoints, {}, &Endpoint::unanswered_count);
  connect_deadline_ =
      now + (kConnectRoundTrips * table_->get_max_rtt()) + add_jitter(kEndpointConnectTimeout, *random_);
  table_->set_state(now, endpoint, EndpointState::kRacing);
  // Racing connections would all complete their handshakes when the router returns.
  table_->delay_connection_race(endpoint, connect_deadline_);
}

void EndpointRace::replace_endpoint(TimePoint now, const Endpoint& endpoint, const Endpoint& replacement) {
  table_->set_home(replacement);
  table_->set_state(now, replacement, EndpointState::kRacing);
  table_->set_state(now, endpoint, EndpointState::kClosed);
  open_time_ = now;
}

void EndpointRace::try_to_finish(TimePoint now, Duration max_response_time) {
  if (table_->get_progress_time() <= open_time_) return;
  has_replaced_router_ = false;
  const std::vector<const Endpoint*> endpoints = table_->list_endpoints(&Endpoint::is_open);
  const Endpoint* winner = std::ranges::max(endpoints, {}, [this](const Endpoint* endpoint) {
    return std::pair(endpoint->progress_time > open_time_, endpoint->face.goodput_pps);
  });
  // If the winner has failed too, the outage says nothing about the routers, and there is none to return to.
  if (now > winner->open_time + max_response_time) table_->set_home(*winner);
  for (const Endpoint* endpoint : endpoints) {
    // An endpoint of a lower tier that has just been opened gets one round to deliver.
    const bool is_kept = endpoint == winner ||
                         (endpoint->open_time == open_time_ && endpoint->get_tier() < winner->get_tier());
    table_->set_state(now, *endpoint, is_kept ? EndpointState::kActive : EndpointState::kClosed);
  }
}

}  // namespace rankcast
