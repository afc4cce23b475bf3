// The endpoints that one path knows: the listed and the referred routers, their faces, and what those
// deliver. Only the table changes an Endpoint. EndpointSelector and EndpointRace decide which ones are open.
#pragma once

#include <list>

#include "client/endpoint.hpp"
#include "client/path_options.hpp"

namespace rankcast {

class EndpointTable {
 public:
  using Filter = std::function<bool(const Endpoint&)>;

  EndpointTable(FaceTable& faces, Consumer& consumer, const PathOptions& options);

  /// A router that is already in the table keeps its faces and its position.
  void set_listed_routers(const std::vector<NetworkPath>& network_paths);

  /// Records the state of `sender` and the routers that it names. Returns the endpoint that should replace
  /// `sender` at once, or nullptr.
  const Endpoint* add_referral(TimePoint now, const Endpoint& sender, const Referral& referral);

  /// Records the load of `sender`. Returns the closed endpoint that it offers, or nullptr.
  const Endpoint* add_load_notice(TimePoint now, const Endpoint& sender, const LoadNotice& notice);

  // See FetchNode.
  void set_remembered_routers(uint16_t socket_index, const std::vector<SocketAddress>& addresses);
  [[nodiscard]] std::vector<SocketAddress> list_good_routers() const;

  /// Opens or closes the face as needed.
  void set_state(TimePoint now, const Endpoint& endpoint, EndpointState state);
  void close_endpoints(TimePoint now, const Filter& filter);

  /// Makes each closed router race, over the transport of the main endpoint.
  void open_all_routers(TimePoint now);

  /// Postpones the next probe of `endpoint` to at least `retry_time`.
  void delay_retry(const Endpoint& endpoint, TimePoint retry_time);

  /// Skips `endpoint` among the offers for a time that doubles with each call.
  void mark_unusable(TimePoint now, const Endpoint& endpoint);

  /// Gives each open endpoint a new face. A quarantined face stays, because a new one would be trusted again.
  void reopen_faces(TimePoint now);

  /// See FaceTable::delay_connection_race().
  void delay_connection_race(const Endpoint& endpoint, TimePoint start_time);

  /// Updates each Endpoint::face, and closes the faces whose referral leads nowhere. Returns the number of
  /// Data packets that were lost since the last call.
  uint64_t measure_faces(TimePoint now);
  void clear_round_counts();

  /// The path starts with its home endpoint, and returns to it after a failure.
  void set_home(const Endpoint& endpoint);
  [[nodiscard]] bool is_home(const Endpoint& endpoint) const { return &endpoint == &endpoints_.front(); }

  /// Sorts by tier, then in the order of the caller's list and the referrals, with the home endpoint first.
  [[nodiscard]] std::vector<const Endpoint*> list_endpoints(const Filter& filter) const;
  [[nodiscard]] const std::list<Endpoint>& get_endpoints() const { return endpoints_; }

  /// Has the order of get_endpoints(). Work per packet or per poll must not visit the many closed endpoints.
  [[nodiscard]] const std::vector<std::reference_wrapper<const Endpoint>>& get_open_endpoints() const {
    return open_endpoints_;
  }

  // These return nullptr if no endpoint matches.
  [[nodiscard]] const Endpoint* find_open_endpoint(const NetworkPath& network_path) const;
  [[nodiscard]] const Endpoint* find_endpoint(const NetworkPath& network_path) const;
  [[nodiscard]] const Endpoint* find_endpoint(EndpointState state) const;

  /// Returns the endpoint that represents the path, or nullptr if the table is empty.
  [[nodiscard]] const Endpoint* find_main_endpoint() const;

  /// Returns the other endpoint of the same router.
  [[nodiscard]] const Endpoint& get_other_transport(const Endpoint& endpoint) const;
  [[nodiscard]] const FaceInfo& get_face(const Endpoint& endpoint) const;
  [[nodiscard]] bool has_faces() const { return !open_endpoints_.empty(); }
  [[nodiscard]] bool has_handshake_credit() const { return faces_->has_handshake_credit(); }
  [[nodiscard]] Duration get_max_rtt() const;
  [[nodiscard]] double get_goodput_pps() const;

  /// Returns when the last innovative slice has arrived, except among mostly dependent ones.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }

 private:
  Endpoint& get_entry(const Endpoint& endpoint);
  void add_router(Endpoint endpoint);
  void update_open_endpoints();

  /// Adds those of `routers` that are unknown, on the socket of `network_path`, as far as there is room.
  void add_referred_routers(const NetworkPath& network_path, const std::vector<ReferredRouter>& routers);
  void remove_endpoints(const Filter& filter);

  /// Applies to both endpoints of the router.
  void set_router_state(const Endpoint& endpoint, RouterLoad load, bool is_remote);
  [[nodiscard]] bool accepts_redirect(TimePoint now, const Endpoint& sender) const;
  void close_face(TimePoint now, Endpoint& endpoint);
  uint64_t measure_face(Duration interval, Endpoint& endpoint);

  FaceTable* faces_;
  Consumer* consumer_;
  bool is_pinned_;
  std::list<Endpoint> endpoints_;  ///< Has both endpoints of a router or neither.
  std::vector<std::reference_wrapper<const Endpoint>> open_endpoints_;
  TimePoint measurement_time_;
  TimePoint progress_time_ = TimePoint::min();
};

/// A referred address that does not answer gets Hellos only at doubling intervals, even in a failover.
inline bool may_open_face(TimePoint now, const Endpoint& endpoint) {
  return !endpoint.is_open() &&
         (endpoint.is_listed || endpoint.unanswered_count == 0 || now >= endpoint.retry_time);
}

}  // namespace rankcast
