// The routers that one path may use: their faces, and what those have delivered. RouterSelector decides.
#pragma once

#include <list>

#include "client/path_options.hpp"
#include "consumer/consumer.hpp"
#include "discovery/referral.hpp"

namespace rankcast {

enum class RouterUsage : uint8_t { kClosed, kActive };

/// The UDP or the TCP endpoint of a router. A set has both or neither.
struct Candidate {
  NetworkPath network_path;
  bool is_listed = false;  ///< The caller has named it. Otherwise a router has.
  bool is_remote = false;
  bool has_redirected = false;
  RouterLoad load = RouterLoad::kNormal;

  RouterUsage usage = RouterUsage::kClosed;
  FaceId face_id{};                            ///< Valid unless `usage` is kClosed.
  TimePoint usage_time = TimePoint::min();     ///< Of the last change of `usage`.
  TimePoint progress_time = TimePoint::min();  ///< Of the last innovative slice that counts as progress.
  TimePoint trial_time = TimePoint::min();     ///< The earliest time of its next trial.
  double goodput_pps = 0;                      ///< Smoothed over a few updates.
  uint64_t window_slice_count = 0;             ///< Innovative slices since RouterSelector has reset it.
  int unanswered_count = 0;                    ///< Consecutive faces that never had a session.

  std::optional<double> trial_rate_pps;  ///< Limits the face during a trial.
  TimePoint connection_race_time;        ///< See FaceTable::delay_connection_race().

  // Of the face, at the last RouterSet::collect_deliveries().
  NextHopStatus status;
  uint64_t lost_packet_count = 0;
  bool is_losing_all_data = false;  ///< Packets were lost, and none has arrived since.
  double loss_rate = 0;
  bool is_policed = false;
  TimePoint connecting_time;  ///< The latest time at which it had no session.

  [[nodiscard]] bool is_open() const { return usage != RouterUsage::kClosed; }
  [[nodiscard]] bool is_active() const { return usage == RouterUsage::kActive; }
  [[nodiscard]] bool is_draining() const { return load == RouterLoad::kDraining; }
  [[nodiscard]] bool has_delivered() const { return progress_time >= usage_time; }

  /// A referred address that does not answer gets Hellos only at doubling intervals.
  [[nodiscard]] bool may_open_face(TimePoint now) const;

  /// A candidate of a higher tier is a fallback for those of a lower one.
  [[nodiscard]] auto get_tier() const { return std::tuple(is_draining(), is_remote, network_path.is_tcp()); }
};

class RouterSet {
 public:
  RouterSet(FaceTable& faces, Consumer& consumer, const PathOptions& options);

  /// A router that is already in the set keeps its face and its position.
  void set_listed_routers(const std::vector<NetworkPath>& network_paths);

  /// Records the state of `sender` and the routers that it names. Returns the router that should replace
  /// `sender` at once, or nullptr.
  Candidate* add_referral(TimePoint now, Candidate& sender, const Referral& referral);

  // See FetchNode.
  void set_remembered_routers(uint16_t socket_index, const std::vector<SocketAddress>& addresses);
  [[nodiscard]] std::vector<SocketAddress> list_good_routers() const;

  /// Makes `candidate` the first in the order of preference.
  void prefer_candidate(const Candidate& candidate);

  /// Opens or closes the face as needed.
  void set_usage(TimePoint now, Candidate& candidate, RouterUsage usage);

  /// Closes a router that is slow, silent, draining or quarantined, and delays its next trial.
  void reject_router(TimePoint now, Candidate& candidate);
  void clear_trial_rates();

  /// Gives each active router a new face. A quarantined face stays, because a new one would be trusted again.
  void reopen_faces(TimePoint now);
  void close_faces();

  /// Updates the candidates, and closes the faces whose referral leads nowhere. Returns
  /// the number of Data packets that were lost since the last call.
  uint64_t collect_deliveries(TimePoint now);

  /// In the order of preference within each tier.
  [[nodiscard]] std::list<Candidate>& get_candidates() { return candidates_; }
  [[nodiscard]] const std::list<Candidate>& get_candidates() const { return candidates_; }
  [[nodiscard]] Candidate* find_candidate(const NetworkPath& network_path);

  /// By tier, then in the order of preference.
  [[nodiscard]] std::vector<Candidate*> list_candidates(const std::function<bool(const Candidate&)>& filter);

  /// Returns an endpoint of the same router as `candidate`.
  [[nodiscard]] Candidate& get_endpoint(const Candidate& candidate, TransportProtocol protocol) {
    return *find_candidate(candidate.network_path.copy_with_protocol(protocol));
  }
  [[nodiscard]] bool has_faces() const;

  /// Returns the candidate that represents the path, or nullptr if the set is empty.
  [[nodiscard]] const Candidate* find_main_candidate() const;
  [[nodiscard]] const FaceInfo& get_face(const Candidate& candidate) const;
  [[nodiscard]] Duration get_max_rtt() const;
  [[nodiscard]] double get_goodput_pps() const;

  /// Returns the goodput of the slowest link to an open candidate if nothing else used it, or 0 if unknown.
  [[nodiscard]] double get_capacity_pps(const Candidate& candidate) const;

  /// The time that the fetch still needs at the goodput of all its paths.
  void set_remaining_time_s(double time_s) { remaining_time_s_ = time_s; }
  [[nodiscard]] double get_remaining_time_s() const { return remaining_time_s_; }

  /// Returns when the last innovative slice has arrived, except among mostly dependent ones.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }

 private:
  /// Adds those of `routers` that are unknown, on the socket of `network_path`, as far as there is room.
  void add_referred_routers(const NetworkPath& network_path, const std::vector<ReferredRouter>& routers);

  /// Applies to both endpoints of the router.
  void set_router_state(const Candidate& candidate, RouterLoad load, bool is_remote);
  [[nodiscard]] bool accepts_redirect(TimePoint now, const Candidate& sender) const;
  void remove_candidates(const std::function<bool(const Candidate&)>& is_removed);
  void add_router(Candidate candidate);
  void close_face(Candidate& candidate);
  uint64_t collect_face_deliveries(Duration interval, Candidate& candidate);
  [[nodiscard]] bool has_expired(TimePoint now, const Candidate& candidate) const;

  FaceTable* faces_;
  Consumer* consumer_;
  bool is_pinned_;
  std::list<Candidate> candidates_;
  TimePoint collection_time_;
  TimePoint progress_time_ = TimePoint::min();
  double remaining_time_s_ = 0;
};

}  // namespace rankcast
