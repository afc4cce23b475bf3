// The routing module of a router or an origin: peers, distance vector, catalog and name resolution.
// It runs on the thread of the FaceTable that has the authenticated faces.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "content/trust_store.hpp"
#include "face/face_table.hpp"
#include "routing/publication.hpp"
#include "routing/service_error.hpp"

namespace rankcast {

/// Callbacks run inside RoutingAgent::poll() and may call the agent.
class RoutingDelegate {
 public:
  virtual ~RoutingDelegate() = default;

  /// get_route() or find_manifest() may return something else for any content.
  virtual void handle_routes_changed(TimePoint now) = 0;

  /// Another origin announces a trusted, certified publication that is not revoked. Calls may repeat.
  virtual void handle_publication(TimePoint /*now*/, const Publication& /*publication*/) {}

  /// A trusted tombstone has arrived. An origin stores it and deletes what it revokes.
  virtual void handle_tombstone(TimePoint /*now*/, const Tombstone& /*tombstone*/) {}

  /// The content has lost its last valid manifest, by a withdrawal or a change of trust. A router stops
  /// serving it and erases it from its caches.
  virtual void handle_content_revoked(TimePoint /*now*/, const ContentId& /*content_id*/) {}
};

class RoutingAgent {
 public:
  /// Registers itself with `faces`, whose options supply the node ID and the network key. It also answers the
  /// kDirectory requests that arrive on `faces`.
  RoutingAgent(FaceTable& faces, RoutingDelegate& delegate, TrustStore trust_store);
  ~RoutingAgent();

  /// Opens a face to each new address and closes the faces to addresses that are no longer listed.
  void set_peers(const std::vector<SocketAddress>& peers);
  void set_trust_store(TrustStore trust_store);

  /// Applies to certificates. The caller also calls FaceTable::set_network_key().
  void set_network_key(const NetworkKey& network_key);

  /// Returns the distance to the nearest holder other than this node, and every closer neighbor. No route
  /// passes through an origin, so an origin never has to forward an Interest.
  Route get_route(const ContentId& content_id);

  /// Returns a trusted, certified manifest of the content that is not revoked, or nullptr. While the catalog
  /// is still loading, this and get_route() fetch the content's entries ahead of the others, and
  /// handle_routes_changed() follows in about one round trip.
  std::shared_ptr<const Manifest> find_manifest(const ContentId& content_id);

  /// Returns whether an origin is reachable and the catalogs of all reachable origins are loaded.
  /// While it is true, a router erases every cached content for which find_manifest() returns nullptr.
  [[nodiscard]] bool is_catalog_synchronized() const;

  /// Returns the number of reachable origins other than this node.
  [[nodiscard]] size_t get_remote_origin_count() const;

  /// Returns one publication per content ID, in ascending order. More than one is a conflict, and the bare
  /// name resolves to the first.
  [[nodiscard]] std::vector<Publication> find_publications(const std::string& name) const;

  /// Returns the newest trusted tombstone that revokes `manifest`.
  [[nodiscard]] std::optional<Tombstone> find_tombstone(const Manifest& manifest) const;

  /// Until `end_time`, routes avoid the face's neighbor if there is any other path.
  void quarantine_face(FaceId face_id, TimePoint end_time);

  /// Makes this node an origin. Call it once, when the store is loaded, and add the stored tombstones and
  /// publications before returning to the driver: from then on the node denies the names that it lacks.
  void start_origin(OriginDescription description);

  /// Announces a verified, durable publication, or replaces the one with the same name and content ID. The
  /// agent reissues the certificate under the current network key.
  void add_local_publication(const Publication& publication);
  void remove_local_publication(const std::string& name, const ContentId& content_id);

  /// Announces a verified tombstone. Those passed to handle_tombstone() are already announced.
  void add_local_tombstone(const Tombstone& tombstone);

  /// While a content is damaged and another holder is reachable, the agent withdraws this origin as a holder,
  /// so that the routes of all nodes lead to an intact copy. The only reachable holder stays announced.
  void mark_content_damaged(const ContentId& content_id);
  void mark_content_repaired(const ContentId& content_id);

  /// Announces a damaged content again for a short time, because the other holders are damaged too.
  void end_withdrawal(const ContentId& content_id);

  /// Answers a request that the DirectoryService of another worker has forwarded. `send_reply` runs at most
  /// once, on this thread, inside this call or a later poll().
  void answer_directory_request(TimePoint now, ByteSpan request, std::function<void(Bytes)> send_reply);

  /// Call it before Consumer::poll() and FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Returns every reason why this node cannot serve. Health checks call it, so it must be fast.
  [[nodiscard]] std::vector<ServiceError> list_service_errors() const;

  /// Returns an object with the keys "neighbors", "routes", "catalog" and "conflicts".
  [[nodiscard]] nlohmann::json get_status() const;
  void collect_metrics(MetricList& metrics) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rankcast
