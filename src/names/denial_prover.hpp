// Adds a DenialProof to each "not found" reply and each page of a listing whose request asks for one.
#pragma once

#include <deque>
#include <list>

#include "base/rate_limiter.hpp"
#include "names/denial_proof.hpp"
#include "names/directory_messages.hpp"
#include "names/query_forwarder.hpp"

namespace rankcast {

class DenialProver {
 public:
  using ReplySender = std::function<void(Bytes)>;
  using EntryPredicate = std::function<bool(const CatalogEntry&)>;

  DenialProver(const DistanceVector& routes, const OriginRegistry& origins, QueryForwarder& queries)
      : routes_(&routes), origins_(&origins), queries_(&queries) {}

  /// Sends `reply` once the origins have answered for the nonce of `request`. If they disagree, or after a
  /// timeout, it sends the reply without a proof, so that the client repeats its request. Once they have
  /// disagreed on a page, the queries of that request also carry the page. The proof has no answer with an
  /// entry that satisfies `is_withheld`, such as an unfinished vote or an outdated record.
  void prove_denial(TimePoint now, const DirectoryRequest& request, DirectoryReply reply,
                    ReplySender send_reply, EntryPredicate is_withheld);

  /// Takes a verified answer whose query ID has kProofQueryFlag.
  void handle_answer(const CatalogAnswer& answer);

  /// Returns the next deadline.
  TimePoint poll(TimePoint now);
  [[nodiscard]] uint64_t get_overload_count() const { return overload_count_; }

 private:
  struct PendingDenial {
    DirectoryRequest request;
    DirectoryReply reply;
    ReplySender send_reply;
    EntryPredicate is_withheld;
    TimePoint end_time;
    std::multiset<std::pair<NodeId, CatalogKey>> unanswered_queries;
    DenialProof proof;
  };

  /// Returns the queries for each origin, without its ID.
  [[nodiscard]] std::vector<CatalogQuery> list_queries(const PendingDenial& denial) const;

  /// Returns whether the reply is sent.
  bool add_answer(PendingDenial& denial, const CatalogAnswer& answer);
  void add_to_proof(PendingDenial& denial, const CatalogAnswer& answer);

  const DistanceVector* routes_;
  const OriginRegistry* origins_;
  QueryForwarder* queries_;
  std::list<PendingDenial> pending_denials_;  ///< By ascending `end_time`.
  std::deque<uint64_t> contended_nonces_;  ///< Of the latest listings on whose page an origin has disagreed.
  RateLimiter rate_limiter_;
  uint64_t overload_count_ = 0;
};

}  // namespace rankcast
