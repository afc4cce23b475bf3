// Keeps a router's own announcement in the network while it serves, and reports its load.
#pragma once

#include "discovery/load_log.hpp"
#include "discovery/router_discovery.hpp"
#include "face/face_table.hpp"

namespace rankcast {

inline constexpr Duration kBusyReportInterval = 1s;

class Announcer {
 public:
  /// `router` has a public address.
  Announcer(FaceTable& faces, AnnouncementLog& log, const RouterDiscovery& router);

  /// `neighbors` are the faces to the routers and origins that respond.
  void update_announcement(TimePoint now, std::span<const FaceId> neighbors);

  /// Sends challenges to the router's second address until one arrives, because its neighbors may lack that
  /// IP version. Returns the next deadline.
  TimePoint check_second_address(TimePoint now, DatagramSink& sink);

  /// Returns a report if the load has changed, or if the last report is about to expire.
  std::optional<LoadReport> make_load_report(TimePoint now);
  void handle_challenge(const AddressChallenge& challenge);
  void handle_face_down(FaceId face_id);

  /// Returns whether a neighbor has confirmed the public address, and nobody has withdrawn it.
  [[nodiscard]] bool is_announced() const;

 private:
  void send_claim(TimePoint now, FaceId face_id);

  FaceTable* faces_;
  AnnouncementLog* log_;
  const RouterDiscovery* router_;
  AddressClaim claim_;
  AnnouncerId announcer_id_{};
  std::optional<FaceId> validator_face_id_;
  TimePoint validator_response_time_;
  TimePoint other_run_check_time_ = kNoDeadline;
  TimePoint next_announcement_time_ = TimePoint::min();  ///< The earliest that the rate limit allows.
  int unconfirmed_claim_count_ = 0;
  int remaining_proof_count_ = 0;
  TimePoint claim_time_ = TimePoint::min();
  uint64_t second_address_nonce_;
  int second_challenge_count_ = 0;
  TimePoint second_challenge_time_ = TimePoint::min();  ///< Of the next one.
  TimePoint busy_report_time_;
  LoadReport load_report_;
  TimePoint load_report_time_;
};

}  // namespace rankcast
