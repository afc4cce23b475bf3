#include "client/path_set.hpp"

#include <cmath>
#include <utility>

#include "wire/data_packet.hpp"
#include "wire/packet_protection.hpp"

namespace rankcast {
namespace {

constexpr Duration kUpdateInterval = 50ms;

/// With the handshake of the next router, this keeps a gap in progress below 1 s on usual links.
constexpr Duration kStallTimeout = 400ms;

/// Prevents a flapping path from restarting the backup path's congestion controller repeatedly.
constexpr Duration kBackupHoldTime = 500ms;

/// How long all routers stay open after a verification failure, so that the consumer can identify the source.
constexpr Duration kDistrustTime = 3s;

/// Covers the initial window of a face, and the packets in flight when the path is closed.
constexpr uint64_t kBudgetReserveBytes = 64'000;

/// A path may spend its remaining budget in no less than this time plus four round trips, so that the packets
/// in flight never exceed it.
constexpr Duration kBudgetHorizon = 4 * kUpdateInterval;

/// The part of the rate limit that is shared equally, so that an idle path can grow. At most this is unused.
constexpr double kEqualRateShare = 0.04;
constexpr double kPacketCountDecay = 0.5;

}  // namespace

size_t PathSet::Path::count_faces() const {
  return std::ranges::count_if(face_ids, [](const auto& face_id) { return face_id.has_value(); });
}

size_t PathSet::Path::get_data_packet_size() const {
  return get_data_body_size({}, PayloadMode::kIncluded) + kChecksumBytes +
         get_ip_header_bytes(options.routers[router_index]);
}

bool PathSet::Path::is_budget_exhausted() const {
  return options.budget_bytes && ip_bytes + kBudgetReserveBytes >= *options.budget_bytes;
}

PathIndex PathSet::add_path(PathOptions options) {
  if (options.label.empty() && !options.routers.empty())
    options.label = options.routers[0].remote.to_string();
  Path& path = paths_.emplace_back(Path{.options = std::move(options)});
  path.face_ids.resize(path.options.routers.size());
  update_time_ = TimePoint::min();
  return paths_.size() - 1;
}

void PathSet::remove_path(PathIndex index) {
  paths_.at(index).is_removed = true;
  update_time_ = TimePoint::min();
}

void PathSet::set_routers(PathIndex index, std::vector<NetworkPath> routers, std::string problem) {
  Path& path = paths_.at(index);
  path.problem = routers.empty() ? std::move(problem) : "";
  if (routers == path.options.routers) return;
  close_faces(path);
  path.options.routers = std::move(routers);
  path.face_ids.resize(path.options.routers.size());
  path.router_index = 0;
  update_time_ = TimePoint::min();
}

void PathSet::set_rate_limit(std::optional<double> rate_limit_bps) {
  rate_limit_bps_ = rate_limit_bps;
  update_time_ = TimePoint::min();
}

void PathSet::pause_paths() {
  is_paused_ = true;
  update_time_ = TimePoint::min();
}

void PathSet::resume_paths() {
  is_paused_ = false;
  update_time_ = TimePoint::min();
}

PathSet::RouterLocation PathSet::find_router(const NetworkPath& network_path) {
  RouterLocation location;
  for (Path& path : paths_) {
    for (size_t index = 0; index < path.face_ids.size(); ++index) {
      const NetworkPath& router = path.options.routers[index];
      if (router.socket_index != network_path.socket_index || router.remote != network_path.remote) continue;
      location = {&path, index};
      if (path.face_ids[index]) return location;
    }
  }
  return location;
}

void PathSet::count_received_datagram(TimePoint now, const NetworkPath& network_path, ByteSpan datagram) {
  const auto [path, router_index] = find_router(network_path);
  if (path == nullptr) return;
  size_t size_bytes = datagram.size();
  if (is_data_packet(datagram)) {
    if (faces_->get_options().payload_mode == PayloadMode::kOmitted) size_bytes += kSliceBytes;
    if (path->face_ids[router_index]) {
      path->router_index = router_index;
      path->last_data_time = now;
      path->recent_packet_count += 1;
    }
  }
  path->bytes_received += size_bytes;
  path->ip_bytes += size_bytes + get_ip_header_bytes(network_path);
  if (path->is_budget_exhausted()) close_faces(*path);
}

void PathSet::count_sent_datagrams(const NetworkPath& network_path, size_t size_bytes, size_t count) {
  if (Path* path = find_router(network_path).path) {
    path->bytes_sent += size_bytes * count;
    path->ip_bytes += (size_bytes + get_ip_header_bytes(network_path)) * count;
  }
}

void PathSet::count_lost_packets(Path& path) {
  uint64_t count = 0;
  for (const auto& face_id : path.face_ids) {
    if (face_id) count += faces_->get_link_estimate(*face_id).lost_packet_count;
  }
  if (count > path.lost_packet_count)
    path.ip_bytes += (count - path.lost_packet_count) * path.get_data_packet_size();
  path.lost_packet_count = count;
}

TimePoint PathSet::poll(TimePoint now) {
  if (now < update_time_) return update_time_;
  const uint64_t failure_count = consumer_->get_counters().verification_failures;
  if (std::exchange(verification_failure_count_, failure_count) != failure_count) {
    distrust_end_time_ = now + kDistrustTime;
  }

  bool needs_backup = !is_paused_;
  for (Path& path : paths_) {
    if (path.options.is_backup) continue;
    update_faces(now, path);
    if (path.count_faces() > 0 && !is_stalled(now, path)) needs_backup = false;
  }
  if (needs_backup) backup_end_time_ = now + kBackupHoldTime;
  for (Path& path : paths_) {
    if (path.options.is_backup) update_faces(now, path);
  }

  update_rate_limits();
  update_time_ = needs_periodic_update() ? now + kUpdateInterval : kNoDeadline;
  return update_time_;
}

bool PathSet::needs_periodic_update() const {
  const auto has_policy = [](const Path& path) {
    return path.options.is_backup || path.options.budget_bytes || path.options.routers.size() > 1;
  };
  return !is_paused_ && (rate_limit_bps_ || std::ranges::any_of(paths_, has_policy));
}

Duration PathSet::get_rtt(const Path& path) const {
  Duration rtt{};
  for (const auto& face_id : path.face_ids) {
    if (face_id) rtt = std::max(rtt, faces_->find_face(*face_id)->smoothed_rtt);
  }
  return rtt;
}

bool PathSet::is_stalled(TimePoint now, const Path& path) const {
  if (now < distrust_end_time_) return true;
  // A new face needs round trips for its handshake and for the name before it can request Data.
  const Duration rtt = get_rtt(path);
  const TimePoint wait_start_time =
      std::max({path.open_time + (3 * rtt), path.last_data_time, last_idle_time_});
  return now >= wait_start_time + rtt + kStallTimeout;
}

/// A stalled path opens one more router per stall timeout, and keeps the first one that delivers Data.
void PathSet::update_faces(TimePoint now, Path& path) {
  count_lost_packets(path);
  const bool is_needed = !is_paused_ && (!path.options.is_backup || now < backup_end_time_);
  if (!is_needed || path.is_removed || path.is_budget_exhausted()) {
    close_faces(path);
  } else if (path.count_faces() == 0 || is_stalled(now, path)) {
    open_next_face(now, path);
  } else if (path.last_data_time > path.open_time) {
    close_faces(path, path.router_index);
  }
}

void PathSet::open_next_face(TimePoint now, Path& path) {
  for (size_t offset = 0; offset < path.face_ids.size(); ++offset) {
    const size_t index = (path.router_index + offset) % path.face_ids.size();
    if (path.face_ids[index]) continue;
    path.face_ids[index] = faces_->open_face(path.options.routers[index]);
    path.open_time = now;
    consumer_->invalidate_routes();
    return;
  }
}

void PathSet::close_faces(Path& path, std::optional<size_t> retained_router_index) {
  for (size_t index = 0; index < path.face_ids.size(); ++index) {
    if (!path.face_ids[index] || index == retained_router_index) continue;
    faces_->close_face(*path.face_ids[index]);
    path.face_ids[index].reset();
    consumer_->invalidate_routes();
  }
}

/// Divides the rate limit in proportion to recent deliveries. A path that cannot use its share loses some of
/// it to the others with each update.
void PathSet::update_rate_limits() {
  double total_packet_count = 0;
  double open_path_count = 0;
  for (const Path& path : paths_) {
    if (path.count_faces() == 0) continue;
    total_packet_count += path.recent_packet_count;
    open_path_count += 1;
  }
  for (Path& path : paths_) {
    const double packet_count = path.recent_packet_count;
    path.recent_packet_count *= kPacketCountDecay;
    if (path.count_faces() == 0) continue;

    double bytes_per_second = INFINITY;
    if (rate_limit_bps_) {
      const double equal_share = 1 / open_path_count;
      const double delivered_share = total_packet_count < 1 ? equal_share : packet_count / total_packet_count;
      bytes_per_second = *rate_limit_bps_ / 8 * std::lerp(delivered_share, equal_share, kEqualRateShare);
    }
    if (path.options.budget_bytes) {
      const auto remaining_bytes = static_cast<double>(*path.options.budget_bytes - path.ip_bytes);
      bytes_per_second =
          std::min(bytes_per_second, remaining_bytes / to_seconds(kBudgetHorizon + (4 * get_rtt(path))));
    }
    const double rate_pps = bytes_per_second / static_cast<double>(path.get_data_packet_size());
    for (const auto& face_id : path.face_ids) {
      if (!face_id) continue;
      faces_->set_receive_rate_limit(*face_id, std::isinf(rate_pps) ? std::nullopt : std::optional(rate_pps));
    }
  }
}

std::vector<FaceId> PathSet::list_faces() const {
  std::vector<FaceId> face_ids;
  for (const Path& path : paths_) {
    for (const auto& face_id : path.face_ids) {
      if (face_id) face_ids.push_back(*face_id);
    }
  }
  return face_ids;
}

std::optional<FaceId> PathSet::find_face(PathIndex index) const {
  const Path& path = paths_.at(index);
  if (path.face_ids.empty()) return std::nullopt;
  const auto is_up = [this](const std::optional<FaceId>& face_id) {
    return face_id && faces_->find_face(*face_id)->state == FaceState::kUp;
  };
  const auto& current_face_id = path.face_ids[path.router_index];
  const auto first_up = std::ranges::find_if(path.face_ids, is_up);
  return is_up(current_face_id) || first_up == path.face_ids.end() ? current_face_id : *first_up;
}

PathStatistics PathSet::get_statistics(PathIndex index) const {
  const Path& path = paths_.at(index);
  PathStatistics statistics{
      path.options.label, PathState::kStandby, {}, path.bytes_received, path.bytes_sent};
  if (path.options.routers.empty()) {
    statistics.state = PathState::kConnecting;
  } else {
    statistics.router = path.options.routers[path.router_index].remote;
  }
  if (path.is_removed) {
    statistics.state = PathState::kRemoved;
  } else if (path.is_budget_exhausted()) {
    statistics.state = PathState::kBudgetExhausted;
  } else if (const auto face_id = find_face(index)) {
    const FaceInfo& face = *faces_->find_face(*face_id);
    statistics.router = face.path.remote;
    statistics.state = PathState::kConnecting;
    if (face.state == FaceState::kUp) statistics.state = PathState::kActive;
    if (face.state == FaceState::kSilent) statistics.state = PathState::kSilent;
  }
  return statistics;
}

}  // namespace rankcast
