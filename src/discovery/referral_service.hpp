// Gives each client of one router worker a referral, and measures the worker's load.
#pragma once

#include <set>

#include "discovery/router_discovery.hpp"
#include "face/face_table.hpp"

namespace rankcast {

Referral make_referral(TimePoint now, RouterDiscovery& router, const IpAddress& client_ip, Random& random);

inline uint64_t count_sent_ip_bytes(const FaceInfo& face) {
  return face.bytes_sent + (face.packets_sent * get_ip_header_bytes(face.path));
}

class ReferralService final : private FaceListener {
 public:
  /// Registers itself with `faces`.
  ReferralService(FaceTable& faces, RouterDiscovery& router);

  /// Call it before FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Returns the part of a core, or of the CPU quota, that the worker has used in the last sample.
  [[nodiscard]] double get_cpu_fraction() const { return cpu_fraction_; }

 private:
  void handle_face_up(TimePoint now, FaceId face_id) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;
  std::optional<Bytes> make_redirect(TimePoint now, const IpAddress& client_ip);
  void send_referral(FaceId face_id, const Referral& referral);
  WorkerLoad measure_load(TimePoint now);

  FaceTable* faces_;
  RouterDiscovery* router_;
  Random random_;
  std::set<FaceId> client_faces_;
  uint64_t sent_bytes_ = 0;  ///< IP bytes to clients, at the last sample.
  TimePoint sample_time_;
  TimePoint next_sample_time_ = TimePoint::min();
  Duration cpu_time_{};
  Duration quota_time_{};
  double cpu_fraction_ = 0;
  double quota_fraction_ = 0;
  bool was_draining_ = false;
};

}  // namespace rankcast
