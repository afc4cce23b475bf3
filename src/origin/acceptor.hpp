// An origin's part in the vote on each record of a name: the acceptor of Paxos. See docs/name-history.md.
#pragma once

#include "origin/membership.hpp"

namespace rankcast {

class AcceptorDelegate {
 public:
  virtual ~AcceptorDelegate() = default;

  /// Starts to write a verified, committed record.
  virtual void store_record(const RecordPointer& record) = 0;

  /// Returns whether the content files are complete and synced.
  [[nodiscard]] virtual bool has_complete_content(const Manifest& manifest) const = 0;

  /// See VoteResult::stored_content_ids.
  [[nodiscard]] virtual std::vector<ContentId> list_stored_contents(const std::string& name) const = 0;

  /// See VoteResult::channel_names.
  [[nodiscard]] virtual std::vector<std::string> list_channels(const std::string& target_name) const = 0;

  /// Returns the sequence number of the channel's scheduled switch if its target is released, and otherwise
  /// 0.
  [[nodiscard]] virtual uint64_t get_due_switch_number(const std::string& channel_name) const = 0;
};

class Acceptor {
 public:
  Acceptor(NodeId node_id, RoutingAgent& routing, RecordWriter& writer, Membership& membership,
           AcceptorDelegate& delegate)
      : node_id_(node_id),
        routing_(&routing),
        writer_(&writer),
        membership_(&membership),
        delegate_(&delegate) {}

  /// Call it once, after RoutingAgent::start_origin().
  void load_votes(const StoreRecords& loaded);

  /// Stores the pending votes of all origins, which include those that this store may have lost.
  void adopt_pending_votes();

  /// `request` must be a prepare, an accept, or a commit that is not a scheduled switch.
  void handle_request(const std::string& name, const VoteRequest& request,
                      const VoteResultSender& send_result);

  /// Removes the vote that the durable `record` has made obsolete.
  void handle_durable_record(const NameRecord& record);

  /// Returns whether a vote of any origin may still publish the content under the name of `manifest`,
  /// after `new_record` if that is not nullptr.
  [[nodiscard]] bool is_content_proposed(const Manifest& manifest, const NameRecord* new_record) const;

 private:
  /// Returns whether the effect of a request has reached the disk.
  using DurabilityCheck = std::function<bool()>;
  using Decision = tl::expected<DurabilityCheck, VoteResult>;

  Decision apply_request(const std::string& name, const PrepareRequest& request);
  Decision apply_request(const std::string& name, const AcceptRequest& request);
  Decision apply_request(const std::string& name, const CommitRequest& request);
  Decision promise_ballot(const std::string& name, const Ballot& ballot);
  void store_vote(const Vote& vote);
  [[nodiscard]] VoteResult make_grant(const std::string& name, const VoteRequest& request) const;

  /// Returns the sequence number for which this origin accepts no proposal, or 0. See SwitchScheduler.
  [[nodiscard]] uint64_t get_reserved_number(const std::string& name) const;

  /// Returns the sequence number of the record or vote that withdraws the target of `pointer`, or 0.
  [[nodiscard]] uint64_t get_withdrawal_number(const ChannelPointer& pointer) const;
  [[nodiscard]] Result<> verify_record(const std::string& name, const NameRecord& record,
                                       RecordStage stage) const;

  /// Returns whether any entry of this origin's log for `name` satisfies `predicate`.
  [[nodiscard]] bool has_announced(const std::string& name,
                                   const std::function<bool(const CatalogEntry&)>& predicate) const;

  NodeId node_id_;
  RoutingAgent* routing_;
  RecordWriter* writer_;
  Membership* membership_;
  AcceptorDelegate* delegate_;
  std::map<std::string, Ballot> promised_ballots_;  ///< In this run. Membership covers the earlier runs.
  uint64_t evicted_round_ = 0;                      ///< The highest round of the evicted promises.
  std::map<std::string, Vote> votes_;
};

}  // namespace rankcast
