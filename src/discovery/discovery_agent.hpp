// Exchanges the announcements and load reports of routers with the neighbors. Each router and origin has one,
// on worker 0.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "discovery/address_validator.hpp"
#include "discovery/announcer.hpp"
#include "discovery/neighbor_monitor.hpp"

namespace rankcast {

class DiscoveryAgent final : private FaceListener {
 public:
  /// Registers itself with `faces`. `router` is nullptr on an origin, which only validates and relays.
  DiscoveryAgent(FaceTable& faces, RouterDiscovery* router, UpstreamPredicate is_upstream_face);

  /// Returns false, and does nothing, unless `datagram` is an AddressChallenge.
  bool handle_challenge(ByteSpan datagram);

  /// Call it before FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now, DatagramSink& sink);

  // Routers only.
  [[nodiscard]] nlohmann::json get_status() const;
  void collect_metrics(MetricList& metrics) const;

 private:
  /// The versions of the two logs that a neighbor has been sent.
  struct SentVersions {
    uint64_t announcements = 0;
    uint64_t loads = 0;
    uint64_t session_start =
        0;  ///< Of the announcements. The neighbor may have lost what it has sent earlier.
  };

  void handle_face_up(TimePoint now, FaceId face_id) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;
  void handle_certificate_change(FaceId face_id) override;
  void handle_face_liveness(TimePoint now, FaceId face_id, FaceState state) override;
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) override;
  void handle_neighbor_loss(const NeighborLoss& loss);
  void handle_busy_report(TimePoint now, FaceId face_id, const BusyReport& report);
  [[nodiscard]] std::vector<FaceId> list_responding_neighbors() const;
  void send_message(FaceId face_id, const DiscoveryMessage& message);

  /// Returns whether the neighbor has been sent the whole log.
  bool send_changes(TimePoint now, FaceId face_id, SentVersions& sent);

  /// Returns when to call it again.
  TimePoint send_load_updates(TimePoint now);

  FaceTable* faces_;
  RouterDiscovery* router_;
  AnnouncementLog log_;
  LoadLog load_log_;
  AddressValidator validator_;
  NeighborMonitor neighbor_monitor_;
  std::optional<Announcer> announcer_;
  std::map<FaceId, SentVersions> sent_versions_;  ///< For each face to a router or an origin.
  uint64_t flooded_version_ = 0;
  uint64_t flooded_load_version_ = 0;
  TimePoint load_update_time_;  ///< The earliest time of the next one.
  size_t trust_revision_ = 0;
  TimePoint flood_time_ = kNoDeadline;
  TimePoint announcement_time_ = kNoDeadline;
};

}  // namespace rankcast
