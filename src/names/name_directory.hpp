// Answers directory requests from the catalog, confirms each answer with the origins, and sends later records
// to the clients that watch a name.
#pragma once

#include "names/denial_prover.hpp"
#include "names/read_barrier.hpp"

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

  /// Sends each record that has followed a confirmed one, once the logs of a majority have it. That needs
  /// no round trip. Call it after any change of the catalog.
  void confirm_later_records();

  /// Confirms the watched names again when the reachable origins stop being a read quorum, so that a waiting
  /// client learns that it needs another router.
  void handle_routes_changed(TimePoint now);

  /// Call it when the node starts.
  void start_discovery(TimePoint now) { discovery_end_time_ = now + kOriginDiscoveryTime; }
  [[nodiscard]] uint64_t get_overload_count() const { return overload_count_; }

 private:
  struct OpenRequest {
    RequesterId requester_id;
    DirectoryRequest request;
    ReplySender send_reply;
    TimePoint start_time;  ///< Of the request, or of the confirmation of a later record.
    bool is_from_publisher = false;
    bool was_name_public = false;  ///< At the start, so that the request has passed no check of a token.
    Freshness freshness = Freshness::kProvisional;  ///< Of the last read.
    std::string target_name;  ///< The second name that the watcher of a channel watches.
    std::pair<uint64_t, uint64_t> sequence_numbers;  ///< Of both names.
    uint16_t origin_count = 0;                       ///< Of the last read.
  };

  void watch_target(OpenRequest& open);
  void withdraw_confirmations(TimePoint now);

  /// Reads all logs or, while they are loading, only `name`: first the requested one, then any target of
  /// that.
  void start_read(TimePoint now, const std::shared_ptr<OpenRequest>& open, const std::string& name);

  /// Like handle_reports(), for the read of one name.
  bool handle_name_reports(TimePoint now, const std::shared_ptr<OpenRequest>& open, const std::string& name,
                           std::span<const OriginReport> reports, bool is_last);

  /// Returns true if the request needs no further report of this read.
  bool handle_reports(TimePoint now, const std::shared_ptr<OpenRequest>& open,
                      std::span<const OriginReport> reports, bool is_last);
  [[nodiscard]] DirectoryReply make_reply(const OpenRequest& open,
                                          std::span<const OriginReport> reports) const;
  [[nodiscard]] DirectoryReply make_listing_reply(const OpenRequest& open,
                                                  std::span<const OriginReport> reports) const;
  [[nodiscard]] DirectoryReply make_name_reply(const OpenRequest& open,
                                               std::span<const OriginReport> reports) const;

  /// Returns kOk or kUntrusted, or nothing if the catalog has no such publication.
  [[nodiscard]] std::optional<DirectoryStatus> find_publication_status(
      const ContentReference& reference) const;

  /// Returns the names that the page covers, including those that it omits as unpublished.
  std::vector<std::string_view> add_listing_page(const OpenRequest& open, DirectoryReply& reply) const;

  /// The rows of a channel are its record, followed by those of its target.
  [[nodiscard]] std::vector<DirectoryRow> find_rows(const std::string& name, const OpenRequest& open) const;
  [[nodiscard]] std::vector<DirectoryRow> find_own_rows(const std::string& name,
                                                        const OpenRequest& open) const;
  [[nodiscard]] DirectoryRow make_row(const NameRecord& record, DirectoryOperation operation) const;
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
  std::set<RequesterId> later_record_watchers_;                  ///< They wait for confirm_later_records().
  RateLimiter name_read_limiter_;
  TimePoint discovery_end_time_ = kNoDeadline;
  std::vector<NodeId>
      origin_ids_;  ///< The other origins that were reachable at the last change of the routes.
  size_t pending_read_count_ = 0;
  uint64_t overload_count_ = 0;
};

}  // namespace rankcast
