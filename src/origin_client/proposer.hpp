// Has a majority of origins commit the next record of one name: the proposer of Paxos. It reaches every
// origin through the routes of the origins that it is connected to. See docs/name-history.md.
#pragma once

#include "base/random.hpp"
#include "origin_client/quorum_call.hpp"

namespace rankcast {

struct ProposerOptions {
  std::string name;
  PrivateKey private_key;

  /// Returns the change that follows the name's current records, or the error that ends the operation.
  /// If it is null, the operation only reads those records.
  std::function<Result<NameChange>(const RecordSet&)> choose_change;

  /// Without `choose_change`: returns whether the unfinished `proposal` that follows the records must be
  /// completed first. Only then the operation runs a ballot, which preempts other publishers.
  std::function<bool(const NameRecord& proposal, const RecordSet&)> must_complete_vote;

  /// The distinct stores among set_holders() that must accept the change before any other origin sees it.
  size_t required_holder_count = 0;

  /// The read belongs to a publish, so it starts a new network as the vote of that publish would.
  bool precedes_publish = false;

  /// A lower bound of the number of origins, until they report it.
  size_t named_origin_count = 0;

  /// The change withdraws any content, so it need not wait for an origin that may have the last copy of an
  /// unfinished publish.
  bool is_withdrawal = false;

  /// The change is a channel pointer that does not depend on the channel's records. It fails with kNotFound
  /// if an origin has a record or vote that withdraws its target.
  bool is_channel_set = false;

  /// If set, runs at the end of a read, before the first proposal, before its commit and before the
  /// completion of another publisher's withdrawal, with the channels that some origin shows as pointing to
  /// the name. Those include every one that a majority has accepted. An error ends the operation.
  std::function<Result<>(const RecordSet&, const std::set<std::string>& channel_names)> check_channels;

  /// Returns whether a change that has taken effect during the operation would have overwritten this one. The
  /// operation then succeeds although later records hide its outcome, because both outcomes lead to
  /// `records`.
  std::function<bool(const RecordSet& records)> is_overwritten = [](const RecordSet& /*records*/) {
    return false;
  };

  /// Runs before the operation fails because later records hide whether the change has taken effect. No vote
  /// for the change is pending then.
  std::function<void(const RecordSet&)> handle_hidden_outcome = [](const RecordSet& /*records*/) {};
};

/// Returns a change that leaves the name as `records` have it.
NameChange make_neutral_change(const std::string& name, const PrivateKey& private_key,
                               const RecordSet& records);

class Proposer final : private RoutingDelegate {
 public:
  Proposer(FaceTable& faces, ProposerOptions options);

  /// While it is disabled, the proposer starts no ballot.
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  void set_holders(std::vector<NodeId> origin_ids) { holder_ids_ = std::move(origin_ids); }

  /// Call it before FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Empty until the operation has ended. Success means that a majority has the committed record durably.
  [[nodiscard]] const std::optional<Result<>>& get_result() const { return result_; }

  /// Returns the newest records that any answer has shown.
  [[nodiscard]] const RecordSet& get_records() const {
    return routing_.get_catalog().get_records(options_.name);
  }

  /// After a success, returns the records that the change has led to, although others may have replaced them
  /// since.
  [[nodiscard]] RecordSet get_resulting_records() const;
  [[nodiscard]] std::optional<Vote> find_pending_vote() const {
    return routing_.get_catalog().find_pending_vote(options_.name);
  }

  /// Returns whether an origin may have accepted the change, so that it can take effect despite a failure.
  [[nodiscard]] bool has_proposed() const { return own_proposal_ || may_be_superseded_; }
  [[nodiscard]] bool has_started() const { return call_.has_value(); }
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }

  /// Returns the answers to the latest request.
  [[nodiscard]] std::vector<QuorumCall::Answer> list_answers() const;

  /// Says how many origins have granted the latest request, with one indented line per refusal.
  [[nodiscard]] std::string describe_wait() const;

 private:
  enum class Phase : uint8_t {
    kIdle,
    kReading,
    kPreparing,
    kAcceptingOnHolders,
    kAccepting,
    kCommittingOnOthers,
    kCommitting
  };

  void handle_vote_answer(const CatalogAnswer& answer) override;
  void start_call(Phase phase, VoteRequest request);
  void start_ballot();
  void abandon_ballot(TimePoint now);

  /// Handles the answers of a call that has no quorum.
  void handle_refusals(TimePoint now);
  void found_network_if_new();
  void finish_call(TimePoint now);
  void finish_prepare(TimePoint now);
  void finish_accept();
  void choose_proposal(TimePoint now);

  /// Completes or cancels the unfinished `vote` of another publisher.
  void decide_foreign_vote(TimePoint now, const Vote& vote);

  /// Returns false if it has started to commit the own proposal, which another publisher has completed.
  bool discard_outdated_proposal();
  void propose_change(TimePoint now, uint64_t skipped_number, bool follows_uncommitted_record = false);
  void start_own_accept(TimePoint now, const RecordSet& records, const NameChange& change,
                        uint64_t skipped_number);

  /// Returns the records that the own proposal follows.
  [[nodiscard]] RecordSet get_preceding_records() const;
  [[nodiscard]] bool must_complete_vote() const;

  /// Returns the number of a due switch that a `channel set` leaves out, or 0. While an origin is
  /// unreachable, the others can be split so that neither the switch nor the pending vote for its number gets
  /// a quorum.
  [[nodiscard]] uint64_t get_skipped_number() const;

  /// Returns why the own proposal, which a majority has accepted, must not be committed.
  [[nodiscard]] Result<> check_grants() const;
  [[nodiscard]] Result<> check_channels() const;
  [[nodiscard]] std::set<std::string> list_channel_names() const;
  [[nodiscard]] bool are_records_replicated() const;

  /// Ends the operation with a `result` that follows from the current records, once a majority has them.
  void finish_read(TimePoint now, const Result<>& result);
  void start_accept(const NameRecord& record);
  void start_commit(Phase phase = Phase::kCommitting);

  /// A holder serves a new content once it has the record. If the holders are a minority, the rest of a
  /// majority must have the record first; see PublicationGate.
  [[nodiscard]] bool must_commit_on_others() const;
  [[nodiscard]] std::set<NodeId> list_proposal_holders() const;
  [[nodiscard]] std::vector<NodeId> list_called_origins() const;

  /// Returns whether another publisher has left a vote on a content that no prepared origin stores.
  [[nodiscard]] bool has_vote_without_content() const;

  /// Returns whether `proposal` is another publisher's, and withdraws a public content.
  [[nodiscard]] bool is_foreign_withdrawal(const NameRecord& proposal) const;

  /// Returns whether another publisher has left a vote to withdraw the public target of a channel. The
  /// `channel set` may have missed that vote.
  [[nodiscard]] bool has_vote_against_channel() const;

  /// Returns whether the grants of an earlier accept have shown that the target of the pending vote, a
  /// channel pointer, is withdrawn.
  [[nodiscard]] bool has_vote_without_target() const;
  [[nodiscard]] bool has_conflicting_grant() const;
  [[nodiscard]] NameRecord make_neutral_record() const;

  /// Returns a record that takes the slot of any such kind of vote, and changes nothing.
  [[nodiscard]] NameRecord make_cancellation(const Vote& vote) const;

  /// Only the promises of all origins prove that such a vote is not committed, and never will be.
  [[nodiscard]] bool requires_all_origins() const;

  /// If so, a majority of the holders decides the vote, and a second round of accepts would add nothing.
  [[nodiscard]] bool are_all_origins_holders() const;
  [[nodiscard]] size_t get_origin_count() const {
    return std::max(prepared_origin_count_, call_->get_origin_count());
  }
  [[nodiscard]] size_t get_quorum_size() const;
  [[nodiscard]] size_t count_grants() const;
  [[nodiscard]] bool is_own_proposal(const NameRecord& record) const;

  ProposerOptions options_;
  RoutingAgent routing_;
  Random random_;
  Ballot ballot_;
  Phase phase_ = Phase::kIdle;
  std::optional<QuorumCall> call_;
  uint32_t call_count_ = 0;
  size_t prepared_origin_count_ = 0;
  std::vector<NodeId> founder_ids_;
  std::vector<NodeId> reachable_origin_ids_;
  std::vector<NodeId> holder_ids_;
  std::map<ContentId, std::set<NodeId>>
      prepared_holder_ids_;  ///< According to the grants of the last prepare.
  std::set<std::string> prepared_channel_names_;
  std::set<std::string> late_channel_names_;  ///< An accept has shown them, and the next prepare may not.
  std::optional<Signature> conflicting_signature_;  ///< See has_vote_without_target().
  NameRecord proposal_;  ///< Of the running ballot. It can be one that another publisher has left unfinished.
  std::optional<NameRecord> own_proposal_;

  /// A publish without content that a majority has accepted. A withdrawal takes the next slot without its
  /// commit.
  RecordPointer uncommitted_record_;
  bool is_commit_omitted_ = false;     ///< The running accept is that of such a publish.
  uint64_t proposal_round_epoch_ = 0;  ///< Of the first ballot with that proposal.

  /// Only the owner of a ballot commits its proposal. Until a commit has started or another ballot has the
  /// proposal, this publisher can therefore replace it by a neutral change.
  bool is_retractable_ = false;
  Result<> retraction_reason_;
  bool may_be_superseded_ = false;  ///< An earlier proposal may have been committed, and replaced since.
  bool has_withdrawal_passed_ =
      false;  ///< The name was withdrawn during this unpublish, and published again.
  bool have_holders_accepted_ = false;  ///< In the running ballot.
  bool is_enabled_ = true;
  Duration max_backoff_{};
  TimePoint next_ballot_time_ = TimePoint::min();
  TimePoint commit_end_time_ = kNoDeadline;
  TimePoint progress_time_ = TimePoint::min();
  std::optional<Result<>> result_;
};

}  // namespace rankcast
