// The control plane of a router, an origin or a publisher. It joins the modules of src/routing and src/names.
// It runs on the thread of the FaceTable that has the authenticated faces.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "content/trust_store.hpp"
#include "control_plane/service_error.hpp"
#include "face/face_table.hpp"
#include "names/directory_messages.hpp"
#include "names/read_barrier.hpp"
#include "names/report_survey.hpp"
#include "routing/peer_group.hpp"

namespace rankcast {

class TokenGate;

using VoteResultSender = std::function<void(const VoteResult&)>;

/// Callbacks may call the agent. Those for votes and reports run when their message arrives, and the others
/// inside poll().
class RoutingDelegate {
 public:
  virtual ~RoutingDelegate() = default;

  /// get_route() or find_manifest() may return something else for any content.
  virtual void handle_routes_changed(TimePoint /*now*/) {}

  /// A committed record with valid signatures has arrived, or the trust in it may have changed. Calls may
  /// repeat.
  virtual void handle_record(TimePoint /*now*/, const RecordPointer& /*record*/) {}

  /// RoutingAgent::get_received_heads() has a new record, whose keys need not be trusted.
  virtual void handle_reported_record(const RecordPointer& /*record*/) {}

  /// A publisher has sent a request to this origin. `send_result` may run later, while the agent exists. The
  /// answer also carries the origin's entries for `name` at that time. `publisher` is nullptr unless the
  /// request has come directly from one.
  virtual void handle_vote_request(const std::string& /*name*/, const VoteRequest& /*request*/,
                                   const FaceInfo* /*publisher*/, const VoteResultSender& /*send_result*/) {}

  /// An origin has answered RoutingAgent::send_query(). The catalog already has the answer's entries.
  virtual void handle_vote_answer(const CatalogAnswer& /*answer*/) {}

  /// A valid revocation has arrived from a neighbor, and is applied.
  virtual void handle_node_revoked(const NodeRevocation& /*revocation*/) {}

  /// The content has lost its last valid manifest, by a withdrawal or a change of trust. A router stops
  /// serving it and erases it from its caches.
  virtual void handle_content_revoked(TimePoint /*now*/, const ContentId& /*content_id*/) {}
};

class RoutingAgent {
 public:
  /// Registers itself with `faces`, whose options supply the node ID and the role. It also answers the
  /// kDirectory requests that arrive on `faces`.
  RoutingAgent(FaceTable& faces, RoutingDelegate& delegate, TrustStore trust_store);
  ~RoutingAgent();

  /// Opens a face to each new address and closes the faces to addresses that are no longer listed.
  void set_peers(const std::vector<SocketAddress>& peers);
  void set_trust_store(TrustStore trust_store);

  /// Applies a verified revocation, and sends it to all neighbors.
  void add_revocation(const NodeRevocation& revocation);

  /// Returns the distance to the nearest holder other than this node, and every closer neighbor. No route
  /// passes through an origin, so an origin never has to forward an Interest.
  Route get_route(const ContentId& content_id);

  /// Returns a current, trusted manifest of the content, or nullptr. While the catalog
  /// is still loading, this and get_route() fetch the content's entries ahead of the others, and
  /// handle_routes_changed() follows in about one round trip.
  std::shared_ptr<const Manifest> find_manifest(const ContentId& content_id);

  /// Returns whether the logs of all reachable origins are loaded, and one of those origins has caught up.
  /// While it is true, a router erases every cached content for which find_manifest() returns nullptr.
  [[nodiscard]] bool is_catalog_synchronized() const;

  /// See RecordExchange::is_exhausted().
  [[nodiscard]] bool has_exhausted_record_sources(TimePoint now) const;

  /// Adds the records of an earlier run, whose signatures the caller has checked.
  void add_stored_records(std::span<const NameRecord> records);

  /// Takes what get_logged_heads() has returned in an earlier run. Call it before the first poll().
  void add_saved_heads(std::vector<NameRecord> records);

  /// See RecordReporter. Only a router has logged heads.
  [[nodiscard]] const RecordHeads& get_logged_heads() const;
  [[nodiscard]] const RecordHeads& get_received_heads() const;

  /// See ReportSurvey.
  void start_report_survey(TimePoint now);
  [[nodiscard]] const ReportSurveyStatus& get_report_survey_status() const;

  /// Returns whether the log of any reachable origin is incomplete.
  [[nodiscard]] bool has_loading_logs() const;

  /// Returns whether the logs of a read quorum of the origins are loaded.
  [[nodiscard]] bool has_loaded_read_quorum() const;

  /// Returns the reachable origins other than this node.
  [[nodiscard]] std::vector<NodeId> list_remote_origins() const;

  /// Returns a face to each reachable origin that is a neighbor.
  [[nodiscard]] std::vector<FaceId> list_origin_faces() const;

  /// Returns whether the face's neighbor has advertised a shorter distance to an origin than this node has,
  /// or nullopt if either has no route.
  [[nodiscard]] std::optional<bool> is_upstream_face(FaceId face_id) const;

  /// Returns the number of configured peers that have no session, or that are origins without a route.
  [[nodiscard]] size_t count_unconnected_peers() const;

  /// Returns whether set_peers() has named another node than this one.
  [[nodiscard]] bool has_configured_peer() const;
  [[nodiscard]] const Catalog& get_catalog() const;
  [[nodiscard]] const PeerGroup& get_peer_group() const;
  [[nodiscard]] TokenGate& get_token_gate();

  /// Starts a ReadBarrier over all names.
  void read_logs(TimePoint now, ReadBarrier::Handler handler);
  [[nodiscard]] std::vector<OriginReport> list_log_reports(uint16_t origin_count) const;

  /// Sends a query once. It is lost if its path fails.
  void send_query(const CatalogQuery& query);

  /// Until `end_time`, routes avoid the face's neighbor if there is any other path.
  void quarantine_face(TimePoint now, FaceId face_id, TimePoint end_time);

  /// Makes this node an origin. Call it once, when the store is loaded, and add the stored records and votes
  /// before returning to the driver.
  void start_origin(OriginDescription description);
  void set_voter_status(const VoterStatus& status);

  /// These announce what is verified and durable.
  void add_local_record(const RecordPointer& record, HoldingState state);
  void add_local_vote(const Vote& vote);

  /// While a content is damaged and another holder is reachable, the agent withdraws this origin as a holder,
  /// so that the routes of all nodes lead to an intact copy. The only reachable holder stays announced.
  void mark_content_damaged(const ContentId& content_id);
  void mark_content_repaired(const ContentId& content_id);

  /// Announces a damaged content again for a short time, because the other holders are damaged too.
  void end_withdrawal(TimePoint now, const ContentId& content_id);

  /// Takes what the DirectoryService of another worker has forwarded. `send_reply` runs on this thread,
  /// inside this call or later polls, until the requester's next request.
  void answer_directory_request(TimePoint now, RequesterId requester_id, ByteSpan request,
                                std::function<void(Bytes)> send_reply);

  /// Call it before Consumer::poll() and FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Returns every reason why this node cannot serve. Health checks call it, so it must be fast.
  [[nodiscard]] std::vector<ServiceError> list_service_errors() const;

  /// Returns an object with the keys "identity", "revoked_nodes", "neighbors", "routes", "catalog" and
  /// "conflicts".
  [[nodiscard]] nlohmann::json get_status() const;
  void collect_metrics(MetricList& metrics) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rankcast
