// Sends one vote request to a set of origins, and repeats it until a quorum has granted it.
//
// An origin can lose its disk after it has granted a request, and catch up from origins that grant it only
// later. A quorum therefore counts only if all its members answer a repeat that was sent after the last of
// them granted. They then held the grant at one instant, so every later catch-up finds it.
#pragma once

#include "control_plane/routing_agent.hpp"

namespace rankcast {

class QuorumCall {
 public:
  struct Answer {
    OriginReport report;
    VoteResult result;
  };

  /// `call_index` must differ between the calls of one node.
  QuorumCall(RoutingAgent& routing, std::string name, VoteRequest request, const PrivateKey& private_key,
             uint32_t call_index)
      : routing_(&routing),
        query_(sign_statement(CatalogQuery{.key = std::move(name), .vote_request = std::move(request)},
                              Signer(private_key))),
        first_query_id_(uint64_t{call_index} << 32),
        query_id_(first_query_id_) {}

  /// Sends what is due to `origin_ids`, and discards the answers of other origins. Returns the next deadline.
  TimePoint send_requests(TimePoint now, std::span<const NodeId> origin_ids, size_t quorum_size);
  void handle_answer(const CatalogAnswer& answer);

  /// Counts distinct stores.
  [[nodiscard]] bool has_quorum(size_t quorum_size) const;
  [[nodiscard]] bool have_all_answered() const;

  /// Returns the grant, or else the latest answer, of each origin that has answered.
  [[nodiscard]] std::vector<Answer> list_answers() const;

  /// Returns one report per store that has answered.
  [[nodiscard]] std::vector<OriginReport> list_reports() const;

  /// Returns the number of origins in the network, according to the answers.
  [[nodiscard]] size_t get_origin_count() const { return rankcast::get_origin_count(list_reports()); }

 private:
  struct Target {
    std::optional<Answer> answer;
    std::optional<uint64_t> grant_query_id;  ///< The value of `query_id_` when the grant arrived.
    uint64_t answered_query_id = 0;
    uint64_t sent_query_id = 0;
    TimePoint send_time;
  };

  RoutingAgent* routing_;
  CatalogQuery query_;
  uint64_t first_query_id_;
  uint64_t query_id_;  ///< Increases after each grant that completes or extends a quorum.
  std::map<NodeId, Target> targets_;
};

}  // namespace rankcast
