// Carries queries for catalog entries and votes to an origin, and the answers back. The return path travels
// in the message, so forwarding needs no state. Every node on the path stores the entries of an answer.
#pragma once

#include "base/random.hpp"
#include "routing/catalog.hpp"
#include "routing/distance_vector.hpp"

namespace rankcast {

/// A query is lost only if its path fails. This is the time after which it is sent again.
inline constexpr Duration kQueryRetryInterval = 300ms;

class QueryForwarder {
 public:
  QueryForwarder(NodeId node_id, Catalog& catalog, const DistanceVector& routes,
                 RoutingMessageSender send_message)
      : node_id_(node_id), catalog_(&catalog), routes_(&routes), send_message_(std::move(send_message)) {}

  void send_query(const CatalogQuery& query);

  /// Queries each origin that may hold the content although its partly loaded log does not say so yet.
  void request_content_entries(const ContentId& content_id);

  void handle_query(FaceId face_id, CatalogQuery query);

  /// Returns the answer from this node's own log, or nullopt if it is not an origin.
  [[nodiscard]] std::optional<CatalogAnswer> make_local_answer(CatalogQuery query) const;
  void set_local_status(const VoterStatus& status) { local_status_ = status; }

  /// Returns true if this node has sent the query.
  bool handle_answer(CatalogAnswer& answer);

  /// Call it after any change of the catalog or the routes. Returns the next deadline.
  TimePoint poll(TimePoint now);

  [[nodiscard]] bool has_loading_logs() const { return !loading_origins_.empty(); }
  [[nodiscard]] uint64_t get_drop_count() const { return drop_count_; }

 private:
  [[nodiscard]] CatalogAnswer make_answer(CatalogQuery query) const;

  NodeId node_id_;
  VoterStatus local_status_;
  Catalog* catalog_;
  const DistanceVector* routes_;
  RoutingMessageSender send_message_;
  std::vector<NodeId> loading_origins_;
  std::set<std::pair<NodeId, ContentId>> recent_content_queries_;
  TimePoint recent_queries_expiry_time_ = kNoDeadline;
  Random random_{0};  ///< Varies the next hop, so that a repeated query can avoid a failed path.
  uint64_t drop_count_ = 0;
};

}  // namespace rankcast
