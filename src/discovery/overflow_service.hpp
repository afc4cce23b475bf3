// Tells the clients of one router worker whether the port is full, offers them less loaded or nearer routers,
// and divides `overflow-limit` among the remote ones.
#pragma once

#include "discovery/router_discovery.hpp"
#include "face/face_map.hpp"

namespace rankcast {

class OverflowService final : private FaceListener {
 public:
  /// Registers itself with `faces`. The arguments outlive the object.
  OverflowService(FaceTable& faces, RouterDiscovery& router);

  /// Call it before FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);
  void collect_metrics(MetricList& metrics) const;

 private:
  struct Client {
    LoadNotice notice;         ///< The last one, without its offers.
    TimePoint offer_time;      ///< Of the next draw.
    uint64_t sent_bytes = 0;   ///< IP bytes, at the last update of a remote client.
    uint64_t slice_count = 0;  ///< Sent, at the last update.
    TimePoint data_time;       ///< Of the last update that followed a slice, or the start of the session.
    bool is_remote = false;
    bool is_active = true;
  };

  void handle_face_up(TimePoint now, FaceId face_id) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;

  /// Also updates `client.is_remote`.
  std::vector<ReferredRouter> make_offers(TimePoint now, const PortLoad& load, Overload overload,
                                          FaceId face_id, Client& client);
  void send_notice(FaceId face_id, Client& client, Overload overload, std::vector<ReferredRouter> offers);

  FaceTable* faces_;
  RouterDiscovery* router_;
  Random random_;
  FaceMap<Client> clients_;
  RemoteLoad remote_load_;  // Of this worker.
  TimePoint update_time_;
  TimePoint next_update_time_ = kNoDeadline;
  uint64_t offer_count_ = 0;
  uint64_t remote_bytes_ = 0;
};

}  // namespace rankcast
