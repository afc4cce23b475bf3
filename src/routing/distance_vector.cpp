#include "routing/distance_vector.hpp"

namespace rankcast {

void DistanceVector::originate_route(NodeId node_id) {
  destinations_[node_id] = {.route = {.distance = 0}, .is_local = true};
}

void DistanceVector::apply_update(FaceId face_id, const RouteUpdate& update) {
  for (const RouteAdvertisement& advertisement : update.advertisements) {
    if (!has_destination(advertisement.origin_id) &&
        (advertisement.distance == kInfiniteDistance || !reserve_destination())) {
      continue;
    }
    Destination& destination = destinations_[advertisement.origin_id];
    destination.exchanges[face_id].received = advertisement;
    destination.is_stale = true;
  }
  for (const SequenceRequest& request : update.requests) {
    if (!has_destination(request.origin_id)) continue;
    Destination& destination = destinations_[request.origin_id];
    if (request.sequence_number <= destination.requested_sequence_number) continue;
    destination.requested_sequence_number = request.sequence_number;
    destination.is_stale = true;
  }
}

void DistanceVector::remove_neighbor(FaceId face_id) {
  for (auto& [origin_id, destination] : destinations_) destination.exchanges.erase(face_id);
}

void DistanceVector::invalidate_routes() {
  for (auto& [origin_id, destination] : destinations_) destination.is_stale = true;
}

bool DistanceVector::update_routes(TimePoint now) {
  bool has_changed = false;
  std::map<FaceId, RouteUpdate> updates;
  for (auto& [origin_id, destination] : destinations_) {
    if (!destination.is_stale) continue;
    destination.is_stale = false;
    if (destination.is_local) {
      destination.sequence_number = destination.requested_sequence_number;
    } else if (Route route = select_route(destination); route != destination.route) {
      destination.route = std::move(route);
      destination.change_time = now;
      has_changed = true;
    }
    collect_changes(origin_id, destination, updates);
  }
  for (auto& [face_id, update] : updates) send_message_(face_id, std::move(update));
  return has_changed;
}

const Route& DistanceVector::get_route(NodeId origin_id) const {
  static const Route kNoRoute;
  const auto iterator = destinations_.find(origin_id);
  return iterator == destinations_.end() ? kNoRoute : iterator->second.route;
}

std::vector<NodeId> DistanceVector::list_remote_origins() const {
  std::vector<NodeId> origin_ids;
  for (const auto& [origin_id, destination] : destinations_) {
    if (!destination.route.next_hops.empty()) origin_ids.push_back(origin_id);
  }
  return origin_ids;
}

bool DistanceVector::has_reachable_origin() const {
  return std::ranges::any_of(destinations_, [this](const auto& item) { return is_reachable(item.first); });
}

Distance DistanceVector::get_nearest_distance(std::optional<FaceId> face_id) const {
  Distance distance = kInfiniteDistance;
  for (const auto& [origin_id, destination] : destinations_) {
    if (!face_id) {
      distance = std::min(distance, destination.route.distance);
    } else if (destination.exchanges.contains(*face_id)) {
      distance = std::min(distance, destination.exchanges.at(*face_id).received.distance);
    }
  }
  return distance;
}

Route DistanceVector::get_anycast_route(std::span<const NodeId> origin_ids) const {
  Route result;
  for (const NodeId origin_id : origin_ids) {
    const Route& route = get_route(origin_id);
    if (route.next_hops.empty() || route.distance >= kOriginTransitCost) continue;
    if (route.distance < result.distance) result = {.distance = route.distance};
    if (route.distance == result.distance)
      std::ranges::copy(route.next_hops, std::back_inserter(result.next_hops));
  }
  std::ranges::sort(result.next_hops);
  result.next_hops.erase(std::ranges::unique(result.next_hops).begin(), result.next_hops.end());
  return result;
}

bool DistanceVector::is_feasible(const Destination& destination, const RouteAdvertisement& advertisement) {
  return advertisement.sequence_number == destination.sequence_number
             ? advertisement.distance < destination.feasible_distance
             : advertisement.sequence_number > destination.sequence_number;
}

Distance DistanceVector::get_distance_via(FaceId face_id, const RouteAdvertisement& advertisement) const {
  const Neighbor& neighbor = neighbors_->at(face_id);
  if (neighbor.state == NeighborState::kSilent || neighbor.state == NeighborState::kDuplicate)
    return kInfiniteDistance;
  const int rank_cost = std::min<int>(neighbor.quarantine_rank * kQuarantineRankCost, kQuarantineCost / 2);
  const int quarantine_cost = (kQuarantineCost + rank_cost) >> neighbor.quarantine_age;
  int cost = neighbor.state == NeighborState::kQuarantined ? quarantine_cost : 1;
  if (neighbor.role != Role::kRouter && advertisement.distance > 0) cost += kOriginTransitCost;
  return static_cast<Distance>(std::min<int>(advertisement.distance + cost, kInfiniteDistance));
}

// An unreachable destination keeps its feasible distance for as long as possible: without it, a delayed
// advertisement could start a loop.
bool DistanceVector::reserve_destination() {
  if (destinations_.size() < kMaxOriginCount - 1) return true;  // One slot is for originate_route().
  const auto get_eviction_order = [](const auto& item) {
    const bool is_in_use = item.second.is_stale || item.second.route.distance != kInfiniteDistance;
    return is_in_use ? kNoDeadline : item.second.change_time;
  };
  const auto oldest = std::ranges::min_element(destinations_, {}, get_eviction_order);
  if (get_eviction_order(*oldest) == kNoDeadline) {
    ++overflow_count_;
    return false;
  }
  destinations_.erase(oldest);
  return true;
}

Route DistanceVector::select_route(Destination& destination) const {
  // Among the shortest feasible paths, the oldest sequence number keeps all of them feasible, so a new number
  // does not shrink the set of next hops while it spreads. A requested number takes precedence.
  std::tuple<Distance, bool, uint64_t> best{kInfiniteDistance, false, 0};
  Distance infeasible_distance = kInfiniteDistance;
  for (const auto& [face_id, exchange] : destination.exchanges) {
    const Distance distance = get_distance_via(face_id, exchange.received);
    const uint64_t sequence_number = exchange.received.sequence_number;
    if (is_feasible(destination, exchange.received)) {
      best = std::min(best,
                      {distance, sequence_number < destination.requested_sequence_number, sequence_number});
    } else if (sequence_number == destination.sequence_number) {
      infeasible_distance = std::min(infeasible_distance, distance);
    }
  }
  const auto [distance, is_request_pending, sequence_number] = best;
  if (infeasible_distance < distance) {
    destination.requested_sequence_number =
        std::max(destination.requested_sequence_number, destination.sequence_number + 1);
  }
  if (distance == kInfiniteDistance) return {};

  if (sequence_number > destination.sequence_number || distance < destination.feasible_distance) {
    destination.sequence_number = sequence_number;
    destination.feasible_distance = distance;
  }
  Route route{.distance = distance};
  for (const auto& [face_id, exchange] : destination.exchanges) {
    if (is_feasible(destination, exchange.received) &&
        get_distance_via(face_id, exchange.received) == distance) {
      route.next_hops.push_back(face_id);
    }
  }
  return route;
}

void DistanceVector::collect_changes(NodeId origin_id, Destination& destination,
                                     std::map<FaceId, RouteUpdate>& updates) const {
  const RouteAdvertisement advertisement{.origin_id = origin_id,
                                         .sequence_number = destination.sequence_number,
                                         .distance = destination.route.distance};
  const uint64_t requested = destination.requested_sequence_number;
  for (const auto& [face_id, neighbor] : *neighbors_) {
    // A silent neighbor receives the net change when it returns, so its backlog does not grow.
    if (neighbor.state == NeighborState::kSilent) continue;
    if (advertisement.distance == kInfiniteDistance && !destination.exchanges.contains(face_id)) continue;
    Exchange& exchange = destination.exchanges[face_id];
    if (advertisement != exchange.sent &&
        std::min(advertisement.distance, exchange.sent.distance) != kInfiniteDistance) {
      exchange.sent = advertisement;
      updates[face_id].advertisements.push_back(advertisement);
    }
    // A request stays pending until it is satisfied, and follows every later route change.
    if (requested <=
        std::max({destination.sequence_number, exchange.sent_request, exchange.received.sequence_number})) {
      continue;
    }
    const Distance distance = get_distance_via(face_id, exchange.received);
    if (distance != kInfiniteDistance && distance <= advertisement.distance) {
      exchange.sent_request = requested;
      updates[face_id].requests.push_back({.origin_id = origin_id, .sequence_number = requested});
    }
  }
}

}  // namespace rankcast
