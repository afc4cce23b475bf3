#include "discovery/discovery_agent.hpp"

#include <nlohmann/json.hpp>

namespace rankcast {
namespace {

/// Route updates share the message stream, and must not wait behind the whole log.
constexpr size_t kMaxFloodBacklogBytes = 16'384;
constexpr Duration kFloodRetryInterval = 10ms;
constexpr Duration kAnnouncementCheckInterval = 250ms;
constexpr Duration kLoadUpdateInterval = 100ms;

/// A certificate contains its key, which is unique unless the node is self-enrolled.
bool is_validator(const FaceInfo& face, const Announcement& announcement) {
  const auto& certificate = face.remote_certificate;
  return certificate && certificate->name != kSelfEnrolledName &&
         !std::ranges::search(announcement.validator.certificate_der, certificate->public_key.bytes).empty();
}

}  // namespace

DiscoveryAgent::DiscoveryAgent(FaceTable& faces, RouterDiscovery* router, UpstreamPredicate is_upstream_face)
    : faces_(&faces),
      router_(router),
      log_(router != nullptr ? &router->referral_table : nullptr),
      load_log_(log_, router != nullptr ? &router->referral_table : nullptr),
      validator_(faces, log_),
      neighbor_monitor_(faces, std::move(is_upstream_face)) {
  if (router != nullptr && router->options.public_address) announcer_.emplace(faces, log_, *router);
  faces.add_listener(*this);
}

bool DiscoveryAgent::handle_challenge(ByteSpan datagram) {
  const std::optional<AddressChallenge> challenge = parse_address_challenge(datagram);
  if (challenge && announcer_) announcer_->handle_challenge(*challenge);
  return challenge.has_value();
}

TimePoint DiscoveryAgent::poll(TimePoint now, DatagramSink& sink) {
  const RevocationList& revocations = faces_->get_revocations();
  if (std::exchange(trust_revision_, revocations.get_revision()) != revocations.get_revision())
    log_.set_trust(faces_->get_trusted_roots(), revocations.list_revoked_names());
  const TimePoint loss_time =
      neighbor_monitor_.poll(now, [this](const NeighborLoss& loss) { handle_neighbor_loss(loss); });
  if (announcer_ && now >= announcement_time_) {
    announcement_time_ = now + kAnnouncementCheckInterval;
    announcer_->update_announcement(now, list_responding_neighbors());
    if (const auto report = announcer_->make_load_report(now))
      load_log_.add_report(now, *report, std::nullopt);
  }
  if (std::exchange(flooded_version_, log_.get_version()) != log_.get_version() || now >= flood_time_) {
    flood_time_ = kNoDeadline;
    for (const FaceId face_id : list_responding_neighbors()) {
      if (!send_changes(now, face_id, sent_versions_.at(face_id))) flood_time_ = now + kFloodRetryInterval;
    }
  }
  return std::min({announcement_time_, flood_time_, loss_time, validator_.poll(now, sink),
                   log_.remove_expired_entries(now), load_log_.remove_expired_entries(now),
                   send_load_updates(now),
                   announcer_ ? announcer_->check_second_address(now, sink) : kNoDeadline});
}

TimePoint DiscoveryAgent::send_load_updates(TimePoint now) {
  if (flooded_load_version_ == load_log_.get_version()) return kNoDeadline;
  if (now < load_update_time_) return load_update_time_;
  load_update_time_ = now + kLoadUpdateInterval;
  flooded_load_version_ = load_log_.get_version();
  for (const FaceId face_id : list_responding_neighbors()) {
    SentVersions& sent = sent_versions_.at(face_id);
    // The backlog also shows that the neighbor may lack announcements, without which it ignores a report.
    if (faces_->get_message_backlog(face_id) <= kMaxFloodBacklogBytes) {
      const LoadUpdate update = load_log_.make_update(face_id, sent.loads);
      if (!update.reports.empty()) send_message(face_id, update);
    }
    flooded_load_version_ = std::min(flooded_load_version_, sent.loads);
  }
  return load_update_time_;
}

bool DiscoveryAgent::send_changes(TimePoint now, FaceId face_id, SentVersions& sent) {
  while (const AnnouncementLog::Entry* entry = log_.find_next_change(sent.announcements)) {
    if (faces_->get_message_backlog(face_id) > kMaxFloodBacklogBytes) return false;
    sent.announcements = entry->version;
    const bool is_from_neighbor = entry->source_face_id == face_id && entry->version > sent.session_start;
    if (is_from_neighbor || now >= entry->expiry_time) continue;
    const auto& [claim, validator, lifetime, received_validator_id] = entry->announcement->get_announcement();
    if (entry->is_withdrawn()) {
      send_message(face_id, Withdrawal{claim.get_announcer_id(), claim.sequence_number});
    } else {
      send_message(face_id, Announcement{claim, validator, entry->expiry_time - now, entry->validator_id});
    }
  }
  return true;
}

void DiscoveryAgent::handle_face_up(TimePoint now, FaceId face_id) {
  const FaceInfo& face = *faces_->find_face(face_id);
  const bool is_daemon = face.remote_role == Role::kRouter || face.remote_role == Role::kOrigin;
  if (!is_daemon || face.remote_node_id == faces_->get_options().node_id) return;
  sent_versions_[face_id] = {.session_start = log_.get_version()};
  neighbor_monitor_.add_face(face_id);
  handle_face_liveness(now, face_id, FaceState::kUp);
}

void DiscoveryAgent::handle_face_down(TimePoint now, FaceId face_id) {
  if (sent_versions_.erase(face_id) == 0) return;
  if (announcer_) announcer_->handle_face_down(face_id);
  if (const auto node_id = neighbor_monitor_.remove_face(now, face_id))
    validator_.withdraw_confirmation(*node_id);
}

// A neighbor can fail together with its validator, and with the routers that it has validated. Those that run
// announce themselves again. The loss of an upstream neighbor is more likely that of this node's own link.
void DiscoveryAgent::handle_neighbor_loss(const NeighborLoss& loss) {
  validator_.withdraw_confirmation(loss.node_id);
  if (!loss.is_upstream) log_.withdraw_node(loss.node_id, loss.silence_time);
}

// With its previous root, the neighbor may have dropped announcements that it could not verify.
void DiscoveryAgent::handle_certificate_change(FaceId face_id) {
  if (!sent_versions_.contains(face_id)) return;
  sent_versions_[face_id].announcements = 0;
  flood_time_ = TimePoint::min();
}

void DiscoveryAgent::handle_face_liveness(TimePoint now, FaceId face_id, FaceState /*state*/) {
  if (!sent_versions_.contains(face_id)) return;
  neighbor_monitor_.update_liveness(now, face_id);
  flood_time_ = now;
  flooded_load_version_ = 0;
  if (announcer_) announcement_time_ = now;
}

void DiscoveryAgent::handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) {
  std::optional<DiscoveryMessage> message = parse_discovery_message(channel, bytes);
  if (!message) return;
  if (const auto* request = std::get_if<RouterDrainRequest>(&*message);
      request != nullptr && router_ != nullptr &&
      faces_->find_face(face_id)->remote_role == Role::kPublisher) {
    router_->load_meter.set_draining(request->is_draining);
    send_message(face_id, RouterDrainStatus{router_->load_meter.get_client_count()});
  }
  if (!sent_versions_.contains(face_id)) return;
  if (auto* announcement = std::get_if<Announcement>(&*message)) {
    if (const FaceInfo& face = *faces_->find_face(face_id);
        !announcement->validator_id && is_validator(face, *announcement))
      announcement->validator_id = face.remote_node_id;
    log_.add_announcement(
        now,
        std::make_shared<const CheckedAnnouncement>(std::move(*announcement), faces_->get_trusted_roots()),
        face_id);
  } else if (const auto* withdrawal = std::get_if<Withdrawal>(&*message)) {
    log_.add_withdrawal(*withdrawal, face_id);
  } else if (auto* claim = std::get_if<AddressClaim>(&*message)) {
    validator_.handle_claim(now, face_id, std::move(*claim));
  } else if (const auto* proof = std::get_if<AddressProof>(&*message)) {
    validator_.handle_proof(now, face_id, *proof);
  } else if (const auto* report = std::get_if<BusyReport>(&*message)) {
    handle_busy_report(now, face_id, *report);
  } else if (const auto* update = std::get_if<LoadUpdate>(&*message)) {
    for (const LoadReport& load_report : update->reports) load_log_.add_report(now, load_report, face_id);
  }
}

void DiscoveryAgent::handle_busy_report(TimePoint now, FaceId face_id, const BusyReport& report) {
  log_.mark_busy(report.announcer_id, now + (2 * kBusyReportInterval));
  const AnnouncementLog::Entry* entry = log_.find_entry(report.announcer_id);
  if (entry == nullptr ||
      entry->announcement->get_claim().node_id != faces_->find_face(face_id)->remote_node_id)
    return;
  for (const FaceId neighbor_face_id : list_responding_neighbors()) {
    if (neighbor_face_id != face_id && faces_->get_message_backlog(neighbor_face_id) <= kMaxFloodBacklogBytes)
      send_message(neighbor_face_id, report);
  }
}

std::vector<FaceId> DiscoveryAgent::list_responding_neighbors() const {
  std::vector<FaceId> face_ids;
  for (const auto& [face_id, version] : sent_versions_) {
    if (faces_->find_face(face_id)->state == FaceState::kUp) face_ids.push_back(face_id);
  }
  return face_ids;
}

void DiscoveryAgent::send_message(FaceId face_id, const DiscoveryMessage& message) {
  faces_->send_message(face_id, MessageChannel::kDiscovery, encode_discovery_message(message));
}

nlohmann::json DiscoveryAgent::get_status() const {
  constexpr std::array kLoadNames{"normal", "busy", "draining"};
  const std::optional<SocketAddress>& address = router_->options.public_address;
  return {{"public_address", address ? nlohmann::json(address->to_string()) : nlohmann::json()},
          {"is_announced", announcer_ && announcer_->is_announced()},
          {"announced_router_count", log_.count_announced_routers()},
          {"load", kLoadNames.at(static_cast<size_t>(router_->load_meter.get_load()))}};
}

void DiscoveryAgent::collect_metrics(MetricList& metrics) const {
  metrics.add_gauge("rankcast_announced_routers", "Routers to which clients can be referred.",
                    log_.count_announced_routers());
  metrics.add_gauge("rankcast_router_load", "0 if normal, 1 near the CPU or egress limit, 2 while draining.",
                    static_cast<uint64_t>(router_->load_meter.get_load()));
  const PortStatus port = router_->load_meter.get_port_status();
  metrics.add_gauge("rankcast_backlog_bytes",
                    "Content bytes that the running fetches still need from this router.",
                    port.backlog_bytes);
  metrics.add_gauge("rankcast_backlog_seconds",
                    "The time in which the router sends its backlog at the present rate.",
                    estimate_backlog_seconds(port));
  metrics.add_gauge("rankcast_port_full",
                    "1 while the router orders its consoles, or would with --service ordered.",
                    port.is_full ? 1 : 0);
  for (const auto& [name, help, rate_bps] :
       {std::tuple("rankcast_port_bytes_per_second", "The goodput of the full port, or else the present one.",
                   port.rate_bps),
        std::tuple("rankcast_demand_bytes_per_second",
                   "What the links of the consoles could take from this router.", port.demand_bps)})
    metrics.add_gauge(name, help, static_cast<uint64_t>(std::min(rate_bps / CHAR_BIT, 1e18)));
  metrics.add_gauge("rankcast_served_consoles", "Consoles that have their turn at the full port.",
                    port.served_count);
  metrics.add_gauge("rankcast_waiting_consoles", "Consoles that wait for their turn.", port.waiting_count);
  metrics.add_drop_counter("announcement", log_.get_drop_count());
}

}  // namespace rankcast
