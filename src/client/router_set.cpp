#include "client/router_set.hpp"

namespace rankcast {
namespace {

/// A router that repeats one combination still sends one innovative slice per stripe, which is not progress.
constexpr uint64_t kMaxDependentSlicesPerInnovative = 2;

}  // namespace

void RouterSet::set_routers(const std::vector<NetworkPath>& network_paths) {
  const auto is_removed = [&](const Router& router) {
    return std::ranges::count(network_paths, router.network_path) == 0;
  };
  for (Router& router : routers_) {
    if (is_removed(router)) close_face(router);
  }
  std::erase_if(routers_, is_removed);
  for (const NetworkPath& network_path : network_paths) {
    if (!has_router(network_path)) routers_.push_back({.network_path = network_path});
  }
}

void RouterSet::open_face(Router& router) {
  router = {.network_path = router.network_path, .face_id = faces_->open_face(router.network_path)};
  consumer_->invalidate_routes();
}

void RouterSet::close_face(Router& router) {
  if (!router.face_id) return;
  faces_->close_face(*router.face_id);
  router.face_id.reset();
  consumer_->invalidate_routes();
}

void RouterSet::open_next_face(TimePoint now) {
  const auto router = std::ranges::find_if(routers_, [](const Router& entry) { return !entry.face_id; });
  if (router == routers_.end()) return;
  open_face(*router);
  open_time_ = now;
}

void RouterSet::reopen_faces() {
  for (Router& router : routers_) {
    if (!router.face_id || consumer_->get_next_hop_status(*router.face_id).is_quarantined) continue;
    // A face without a session already repeats its handshake.
    if (faces_->find_face(*router.face_id)->state == FaceState::kConnecting) continue;
    close_face(router);
    open_face(router);
  }
}

void RouterSet::close_faces() {
  for (Router& router : routers_) close_face(router);
}

void RouterSet::close_alternate_faces() {
  for (size_t index = 1; index < routers_.size(); ++index) close_face(routers_[index]);
}

RouterSet::Deliveries RouterSet::collect_deliveries() {
  Deliveries deliveries;
  auto best_router = routers_.begin();
  uint64_t best_slice_count = 0;
  for (auto router = routers_.begin(); router != routers_.end(); ++router) {
    if (!router->face_id) continue;
    const NextHopStatus status = consumer_->get_next_hop_status(*router->face_id);
    const uint64_t slice_count = status.innovative_slice_count - router->status.innovative_slice_count;
    // The loss count restarts with each session.
    const uint64_t lost_count = faces_->get_link_estimate(*router->face_id).lost_packet_count;
    deliveries.lost_packet_count += lost_count - std::min(lost_count, router->lost_packet_count);
    deliveries.innovative_slice_count += slice_count;
    const uint64_t dependent_count = status.dependent_slice_count - router->status.dependent_slice_count;
    router->status = status;
    router->lost_packet_count = lost_count;
    if (dependent_count > kMaxDependentSlicesPerInnovative * slice_count) continue;
    progress_time_ = std::max(progress_time_, status.last_innovative_slice_time);
    if (slice_count > best_slice_count) {
      best_slice_count = slice_count;
      best_router = router;
    }
  }
  std::ranges::rotate(routers_, best_router);
  return deliveries;
}

bool RouterSet::has_router(const NetworkPath& network_path) const {
  return std::ranges::any_of(routers_,
                             [&](const Router& router) { return router.matches_path(network_path); });
}

bool RouterSet::has_face(const NetworkPath& network_path) const {
  return std::ranges::any_of(
      routers_, [&](const Router& router) { return router.face_id && router.matches_path(network_path); });
}

bool RouterSet::has_faces() const {
  return std::ranges::any_of(routers_, [](const Router& router) { return router.face_id.has_value(); });
}

std::vector<FaceId> RouterSet::list_faces() const {
  std::vector<FaceId> face_ids;
  for (const Router& router : routers_) {
    if (router.face_id) face_ids.push_back(*router.face_id);
  }
  return face_ids;
}

std::optional<FaceId> RouterSet::find_face() const {
  const std::vector<FaceId> face_ids = list_faces();
  if (face_ids.empty()) return std::nullopt;
  const auto first_up = std::ranges::find_if(
      face_ids, [this](FaceId face_id) { return faces_->find_face(face_id)->state == FaceState::kUp; });
  return first_up == face_ids.end() ? face_ids.front() : *first_up;
}

std::optional<SocketAddress> RouterSet::get_current_router() const {
  return routers_.empty() ? std::nullopt : std::optional(routers_.front().network_path.remote);
}

Duration RouterSet::get_max_rtt() const {
  Duration rtt{};
  for (const FaceId face_id : list_faces()) rtt = std::max(rtt, faces_->find_face(face_id)->smoothed_rtt);
  return rtt;
}

}  // namespace rankcast
