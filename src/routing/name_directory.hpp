// Answers directory requests from the catalog, confirms each answer with the origins, and sends later records
// to the clients that watch a name.
#pragma once

#include "routing/denial_prover.hpp"
#include "routing/read_barrier.hpp"

namespace rankcast {

class NameDirectory {
 public:
  using ReplySender = DenialProver::ReplySender;

  NameDirectory(const Catalog& catalog, const DistanceVector& routes, const QueryForwarder& queries,
                ReadBarrier& barrier, DenialProver& prover)
      : catalog_(&catalog), routes_(&routes), queries_(&queries), barrier_(&barrier), prover_(&prover) {}

  /// A request replaces the requester's previous one, whether that is pending or watching. A listing for
  /// a publisher includes aliases and names under embargo.
  void answer_request(TimePoint now, RequesterId requester_id, DirectoryRequest request,
                      ReplySender send_reply, bool is_from_publisher);
  void remove_requester(RequesterId requester_id);
  void handle_name_changed(TimePoint now, const std::string& name);

  /// Confirms the watched names again when the last origin becomes unreachable, so that a waiting client
  /// learns that it needs another router.
  void handle_routes_changed(TimePoint now);

  /// Call it when the node starts.
  void start_discovery(TimePoint now) { discovery_end_time_ = now + kOriginDiscoveryTime; }
  [[nodiscard]] uint64_t get_overload_count() const { return overload_count_; }

 private:
  struct OpenRequest {
    RequesterId requester_id;
    DirectoryRequest request;
    ReplySender send_reply;
    TimePoint arrival_time;
    bool is_from_publisher = false;
    Freshness freshness = Freshness::kProvisional;  ///< Of the last read.
    std::string target_name;  ///< The second name that the watcher of a channel watches.
  };

  void watch_target(OpenRequest& open);
  void start_read(TimePoint now, const std::shared_ptr<OpenRequest>& open, const std::string& name);

  /// Returns true if the request needs no further report of this read.
  bool handle_reports(TimePoint now, const std::shared_ptr<OpenRequest>& open,
                      std::span<const OriginReport> reports, bool is_last);
  [[nodiscard]] DirectoryReply make_reply(const OpenRequest& open,
                                          std::span<const OriginReport> reports) const;

  /// Returns a reply that has only its ID, its counts and its freshness.
  [[nodiscard]] DirectoryReply count_confirmations(const DirectoryRequest& request,
                                                   std::span<const OriginReport> reports) const;
  [[nodiscard]] bool has_pending_vote(const ContentReference& reference, NodeId origin_id) const;
  [[nodiscard]] bool is_untrusted_channel(const std::string& name) const;
  [[nodiscard]] DirectoryStatus get_name_status(const ContentReference& reference, bool can_deny) const;
  void add_listing_page(const OpenRequest& open, DirectoryReply& reply) const;

  /// The rows of a channel are its record, followed by those of its target.
  [[nodiscard]] std::vector<DirectoryRow> find_rows(const std::string& name, const OpenRequest& open) const;
  [[nodiscard]] std::vector<DirectoryRow> find_own_rows(const std::string& name,
                                                        const OpenRequest& open) const;
  [[nodiscard]] std::vector<HolderInfo> describe_holders(const Manifest& manifest) const;

  /// Sends what the catalog has, without asking the origins.
  void send_known_records(const OpenRequest& open) const;

  const Catalog* catalog_;
  const DistanceVector* routes_;
  const QueryForwarder* queries_;
  ReadBarrier* barrier_;
  DenialProver* prover_;
  std::map<RequesterId, std::shared_ptr<OpenRequest>> requests_;
  std::set<std::pair<std::string_view, RequesterId>> watchers_;  ///< The views are names in `requests_`.
  RateLimiter name_read_limiter_;
  TimePoint discovery_end_time_ = kNoDeadline;
  bool has_reachable_origin_ = false;
  size_t pending_read_count_ = 0;
  uint64_t overload_count_ = 0;
};

}  // namespace rankcast
