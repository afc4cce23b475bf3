// Carries queries for catalog entries and votes to an origin, and the answers back. The return path travels
// in the message, so forwarding needs no state. Each node on the path whose log is loading stores the
// entries of an answer.
#pragma once

#include "base/random.hpp"
#include "names/page_verifier.hpp"
#include "routing/distance_vector.hpp"
#include "routing/origin_registry.hpp"

namespace rankcast {

/// A query is lost only if its path fails. This is the time after which it is sent again.
inline constexpr Duration kQueryRetryInterval = 300ms;

class QueryForwarder {
 public:
  QueryForwarder(const FaceTableOptions& options, Catalog& catalog, const DistanceVector& routes,
                 const OriginRegistry& origins, RoutingMessageSender send_message)
      : node_id_(options.node_id),
        nonce_key_(compute_hmac(options.random_seed, as_byte_span("query nonce"))),
        catalog_(&catalog),
        routes_(&routes),
        origins_(&origins),
        send_message_(std::move(send_message)),
        pages_(catalog) {}

  /// Sets the nonce of `query`, and sends it.
  void send_query(CatalogQuery query);

  /// Queries each origin that may hold the content although its partly loaded log does not say so yet.
  void request_content_entries(const ContentId& content_id);

  void handle_query(FaceId face_id, CatalogQuery query);

  /// Returns the answer from this node's own log, without a signature, or nullopt if it is not an origin.
  [[nodiscard]] std::optional<CatalogAnswer> make_local_answer(CatalogQuery query);
  void send_vote_answer(FaceId face_id, CatalogQuery query, const VoteResult& vote_result);
  void set_local_status(const VoterStatus& status) { local_status_ = status; }

  /// Returns true if this node has sent the query, and the origin has signed the answer.
  bool handle_answer(CatalogAnswer& answer);

  /// Call it after any change of the catalog or the routes. Returns the next deadline.
  TimePoint poll(TimePoint now);

  [[nodiscard]] bool has_loading_logs() const { return !loading_origins_.empty(); }
  [[nodiscard]] uint64_t get_drop_count() const { return drop_count_; }
  [[nodiscard]] uint64_t get_invalid_answer_count() const { return invalid_answer_count_; }

 private:
  [[nodiscard]] CatalogAnswer make_answer(CatalogQuery query);
  [[nodiscard]] uint64_t compute_nonce(const Digest& query_digest) const;
  void forward_query(const CatalogQuery& query);
  void queue_answer(FaceId face_id, CatalogAnswer answer);
  void send_queued_answers();

  NodeId node_id_;
  Digest nonce_key_;
  VoterStatus local_status_;
  Catalog* catalog_;
  const DistanceVector* routes_;
  const OriginRegistry* origins_;
  RoutingMessageSender send_message_;
  PageVerifier pages_;
  std::vector<CatalogAnswer> queued_answers_;  ///< The next poll() signs them together.
  std::vector<FaceId> queued_face_ids_;
  std::vector<NodeId> loading_origins_;
  std::set<std::pair<NodeId, ContentId>> recent_content_queries_;
  TimePoint recent_queries_expiry_time_ = kNoDeadline;
  Random random_{0};  ///< Varies the next hop, so that a repeated query can avoid a failed path.
  uint64_t drop_count_ = 0;
  uint64_t invalid_answer_count_ = 0;
};

}  // namespace rankcast
