#include "client/service_client.hpp"

#include <climits>
#include <utility>

namespace rankcast {
namespace {

// A router knows what it has sent itself, so declarations add only the progress on other faces.
constexpr Duration kActiveDemandInterval = 2s;
constexpr Duration kWaitingDemandInterval = 10s;

/// A declaration is sent early if a rate has changed by more than a fifth, but at most this often.
constexpr Duration kMinDemandInterval = 250ms;

/// From a declaration until the next console receives Data: a sample of the router, and two round trips.
constexpr Duration kSuccessorDelay = 250ms;

// A full link holds a queue of at least 1.5 ms for most of the time. A waiting face takes one sample per
// second.
constexpr Duration kMaxIdleQueueDelay = 500us;
constexpr Duration kMinIdlePathTime = 3s;

uint64_t to_content_rate_bps(double rate_pps) {
  return static_cast<uint64_t>(std::min<double>(rate_pps * kSliceBytes * CHAR_BIT, kMaxServiceQuantity));
}

bool has_changed_significantly(const ServiceDemand& previous, const ServiceDemand& demand) {
  const auto has_changed = [&](uint64_t ServiceDemand::* field) {
    const auto [low, high] = std::minmax(previous.*field, demand.*field);
    return 5 * (high - low) > high;
  };
  return previous.fetch_id != demand.fetch_id || previous.is_path_idle != demand.is_path_idle ||
         previous.is_background != demand.is_background ||
         (previous.remaining_bytes == 0) != (demand.remaining_bytes == 0) ||
         has_changed(&ServiceDemand::console_rate_bps) || has_changed(&ServiceDemand::face_rate_bps) ||
         has_changed(&ServiceDemand::free_rate_bps);
}

}  // namespace

ServiceClient::ServiceClient(FaceTable& faces, Consumer& consumer) : faces_(&faces), consumer_(&consumer) {
  faces.add_listener(*this);
}

void ServiceClient::begin_fetch(uint64_t fetch_id) {
  demand_ = {.fetch_id = fetch_id, .is_background = demand_.is_background};
  start_time_.reset();
  fetch_wait_end_time_.reset();
}

void ServiceClient::set_download_size(uint64_t received_bytes, uint64_t remaining_bytes) {
  demand_.remaining_bytes = remaining_bytes;
  demand_.total_bytes = received_bytes + remaining_bytes;
}

bool ServiceClient::is_waiting(FaceId face_id) const {
  const auto entry = declarations_.find(face_id);
  return entry != declarations_.end() && entry->second.is_waiting;
}

bool ServiceClient::has_waiting_face() const {
  return std::ranges::any_of(declarations_, [](const auto& entry) { return entry.second.is_waiting; });
}

void ServiceClient::handle_face_down(TimePoint /*now*/, FaceId face_id) {
  if (is_waiting(face_id)) consumer_->invalidate_routes();
  declarations_.erase(face_id);
}

void ServiceClient::handle_message(TimePoint now, FaceId face_id, MessageChannel channel,
                                   ByteSpan /*message*/) {
  if (channel == MessageChannel::kService) update_wait(now, face_id, TimePoint::min());
}

void ServiceClient::update_wait(TimePoint now, FaceId face_id, TimePoint progress_time) {
  const auto entry = declarations_.find(face_id);
  if (entry == declarations_.end()) return;
  Declaration& declaration = entry->second;
  const FaceInfo& face = *faces_->find_face(face_id);
  if (!declaration.is_waiting || face.latest_rtt == 0s || face.latest_rtt > face.min_rtt + kMaxIdleQueueDelay)
    declaration.queue_time = now;
  if (declaration.is_waiting) declaration.is_path_idle = now >= declaration.queue_time + kMinIdlePathTime;
  const FaceService& service = face.service;
  std::optional<TimePoint>& end_time = declaration.wait_end_time;
  if (end_time && progress_time > (service.is_waiting() ? *end_time : now - kPathUpdateInterval))
    end_time.reset();
  if (service.is_waiting() && !end_time) end_time = now + (2 * (service.start_time - now));
  if (service.is_waiting() && !fetch_wait_end_time_) fetch_wait_end_time_ = end_time;
  const bool is_waiting =
      service.is_waiting() && now < std::min(*end_time, *fetch_wait_end_time_) && demand_.remaining_bytes > 0;
  if (std::exchange(declaration.is_waiting, is_waiting) != is_waiting) consumer_->invalidate_routes();
}

void ServiceClient::update_faces(TimePoint now, std::span<const PathCapacity> paths, double rate_limit_pps) {
  if (!start_time_) start_time_ = now;
  const TimePoint progress_time = consumer_->get_last_progress_time();
  if (std::exchange(progress_time_, progress_time) != progress_time) fetch_wait_end_time_.reset();
  double rate_pps = 0;
  for (const PathCapacity& path : paths) rate_pps += path.rate_pps;
  if (rate_pps == 0) return;
  const double scale = std::min(1.0, rate_limit_pps / rate_pps);
  update_finish_time(now, paths);
  demand_.age = now - *start_time_;
  demand_.console_rate_bps = to_content_rate_bps(scale * rate_pps);
  for (const PathCapacity& path : paths) {
    if (path.rate_pps > 0) declare_path(now, {path.table, scale * path.rate_pps}, demand_);
  }
}

// The remainder falls by whole generations, so the estimate is exact when it has just changed.
void ServiceClient::update_finish_time(TimePoint now, std::span<const PathCapacity> paths) {
  if (std::exchange(timed_remaining_bytes_, demand_.remaining_bytes) == demand_.remaining_bytes) return;
  double goodput_pps = 0;
  for (const PathCapacity& path : paths) goodput_pps += path.table->get_goodput_pps();
  const double duration_s = static_cast<double>(demand_.remaining_bytes) / kSliceBytes / (goodput_pps + 1);
  finish_time_ = now + from_seconds(std::min(duration_s, to_seconds(kMaxServiceDuration)));
}

void ServiceClient::declare_path(TimePoint now, const PathCapacity& path, ServiceDemand demand) {
  const std::vector<const Endpoint*> endpoints = path.table->list_endpoints([&](const Endpoint& endpoint) {
    return endpoint.is_open() && path.table->get_face(endpoint).state == FaceState::kUp;
  });
  double active_count = 0;
  for (const Endpoint* endpoint : endpoints) {
    update_wait(now, endpoint->face_id, endpoint->progress_time);
    active_count += is_waiting(endpoint->face_id) ? 0 : 1;
  }
  for (const Endpoint* endpoint : endpoints) {
    if (!path.table->get_face(*endpoint).remote_parameters.accepts_demand) continue;
    demand.face_rate_bps = to_content_rate_bps(path.rate_pps / static_cast<double>(endpoints.size()));
    demand.free_rate_bps =
        to_content_rate_bps(path.rate_pps / (active_count + (is_waiting(endpoint->face_id) ? 1 : 0)));
    if (!is_waiting(endpoint->face_id) && now + kSuccessorDelay >= finish_time_ &&
        now < finish_time_ + kPathIdleTime)
      demand.free_rate_bps = 0;
    declare_face(now, endpoint->face_id, demand);
  }
}

void ServiceClient::declare_face(TimePoint now, FaceId face_id, ServiceDemand demand) {
  MessageUrgency urgency = MessageUrgency::kCritical;
  if (const auto entry = declarations_.find(face_id); entry != declarations_.end()) {
    const Declaration& previous = entry->second;
    demand.is_path_idle = previous.is_path_idle;
    Duration interval = previous.is_waiting ? kWaitingDemandInterval : kActiveDemandInterval;
    if (16 * demand.remaining_bytes < 15 * previous.demand.remaining_bytes) interval = kActiveDemandInterval;
    if (has_changed_significantly(previous.demand, demand)) {
      interval = kMinDemandInterval;
    } else if (demand.remaining_bytes == 0) {
      return;
    } else {
      urgency = MessageUrgency::kRoutine;
    }
    if (now < previous.send_time + interval) return;
  } else if (demand.remaining_bytes == 0) {
    return;
  }
  Declaration& declaration = declarations_[face_id];
  declaration.demand = demand;
  declaration.send_time = now;
  faces_->send_message(face_id, MessageChannel::kService, encode_service_message(demand), urgency);
}

}  // namespace rankcast
