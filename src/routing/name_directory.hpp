// Answers directory requests from the catalog, and asks the origins about the names that it lacks.
#pragma once

#include "routing/directory_messages.hpp"
#include "routing/query_forwarder.hpp"
#include "routing/rate_limiter.hpp"

namespace rankcast {

class NameDirectory {
 public:
  using ReplySender = std::function<void(Bytes)>;

  NameDirectory(NodeId node_id, const Catalog& catalog, const DistanceVector& routes, QueryForwarder& queries)
      : node_id_(node_id), catalog_(&catalog), routes_(&routes), queries_(&queries) {}

  void answer_request(TimePoint now, DirectoryRequest request, ReplySender send_reply);
  void handle_answer(TimePoint now, const CatalogAnswer& answer);

  /// Returns the next deadline.
  TimePoint poll(TimePoint now);

  [[nodiscard]] bool has_lookups() const { return !lookups_.empty(); }
  [[nodiscard]] uint64_t get_overload_count() const { return overload_count_; }

 private:
  struct PendingRequest {
    DirectoryRequest request;
    ReplySender send_reply;
  };

  /// One query for a name to every reachable origin.
  struct Lookup {
    uint64_t query_id = 0;
    TimePoint deadline;
    int attempt_count = 0;
    std::set<NodeId> answered_origins;
    std::vector<PendingRequest> requests;

    /// The requests that arrived after the query was sent. A denial could predate their publication, so they
    /// wait for the next query.
    std::vector<PendingRequest> later_requests;
  };

  void set_deadline(const std::string& name, Lookup& lookup, TimePoint deadline);
  void advance_lookup(TimePoint now, const std::string& name);
  void finish_lookup(TimePoint now, const std::string& name);
  [[nodiscard]] std::vector<NodeId> list_unanswered_origins(const Lookup& lookup) const;
  [[nodiscard]] bool is_resolvable(const Lookup& lookup) const;
  [[nodiscard]] std::vector<HolderInfo> describe_holders(const Manifest& manifest) const;
  [[nodiscard]] std::vector<PublicationInfo> find_rows(const ContentReference& reference,
                                                       DirectoryOperation operation) const;
  [[nodiscard]] DirectoryReply make_listing_page(const DirectoryRequest& request) const;
  [[nodiscard]] DirectoryReply make_reply(const DirectoryRequest& request,
                                          const std::set<NodeId>& answered_origins) const;

  /// Returns a manifest that matches `reference`, is not revoked and that the origin has, or nullptr.
  [[nodiscard]] std::shared_ptr<const Manifest> find_announced_manifest(
      NodeId origin_id, const ContentReference& reference) const;

  NodeId node_id_;
  const Catalog* catalog_;
  const DistanceVector* routes_;
  QueryForwarder* queries_;
  std::map<std::string, Lookup> lookups_;
  std::set<std::pair<TimePoint, std::string>> deadlines_;
  RateLimiter lookup_limiter_;
  size_t pending_request_count_ = 0;
  uint64_t last_query_id_ = 0;
  uint64_t overload_count_ = 0;
};

}  // namespace rankcast
