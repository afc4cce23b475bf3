#include "origin/acceptor.hpp"

#include "content/migrated_records.hpp"

namespace rankcast {
namespace {

/// Bounds the memory that requests for arbitrary names can occupy.
constexpr size_t kMaxPromiseCount = 65'536;

tl::unexpected<VoteResult> make_refusal(const Error& error) {
  return tl::unexpected(
      VoteResult{error.code == ErrorCode::kUntrusted ? VoteOutcome::kUntrusted : VoteOutcome::kUnavailable,
                 error.message});
}

tl::unexpected<VoteResult> make_outdated_refusal(uint64_t promised_round) {
  return tl::unexpected(
      VoteResult{VoteOutcome::kOutdated, "another publisher is changing the name", promised_round});
}

}  // namespace

void Acceptor::load_votes(const StoreRecords& loaded) {
  for (const LoadedRecord& loaded_record : loaded.records) {
    if (const auto* vote = std::get_if<Vote>(&loaded_record.record)) {
      votes_[vote->proposal.get_name()] = *vote;
      routing_->add_local_vote(*vote);
    }
  }
}

void Acceptor::adopt_pending_votes() {
  const Catalog& catalog = routing_->get_catalog();
  for (const std::string& name : catalog.list_names()) {
    if (const std::optional<Vote> vote = catalog.find_pending_vote(name)) store_vote(*vote);
  }
}

void Acceptor::handle_request(const std::string& name, const VoteRequest& request,
                              const VoteResultSender& send_result) {
  const Decision decision = [&] {
    if (const auto* prepare = std::get_if<PrepareRequest>(&request)) return apply_request(name, *prepare);
    if (const auto* accept = std::get_if<AcceptRequest>(&request)) return apply_request(name, *accept);
    return apply_request(name, std::get<CommitRequest>(request));
  }();
  if (!decision) {
    send_result(decision.error());
    return;
  }
  const VoteResult grant = make_grant(name, request);
  const auto* commit = std::get_if<CommitRequest>(&request);
  const bool may_withdraw = commit != nullptr && commit->record.get_manifest() == nullptr;
  if (!may_withdraw && writer_->has_only_pending_uploads() && (*decision)()) {
    send_result(grant);
    return;
  }
  // The wait also makes the answer to a prepare show every vote that was accepted before it.
  writer_->run_after_writes([this, is_durable = *decision, grant, send_result, may_withdraw] {
    if (!is_durable()) {
      send_result({VoteOutcome::kUnavailable,
                   fmt::format("cannot store the vote: {}", writer_->get_last_error_message())});
    } else if (may_withdraw) {
      // A durable record has started the removal of the content that it withdraws.
      writer_->run_after_writes([grant, send_result] { send_result(grant); });
    } else {
      send_result(grant);
    }
  });
}

// A `channel set` and an unpublish of its target each have a majority accept them, so one grant shows the
// other.
VoteResult Acceptor::make_grant(const std::string& name, const VoteRequest& request) const {
  VoteResult grant;
  if (std::holds_alternative<CommitRequest>(request)) return grant;
  grant.channel_names = delegate_->list_channels(name);
  for (const auto& [channel_name, vote] : votes_) {
    const ChannelPointer* pointer = vote.proposal.get_channel_pointer();
    if (pointer != nullptr && pointer->target.name == name) grant.channel_names.push_back(channel_name);
  }
  grant.channel_names.resize(std::min(grant.channel_names.size(), kMaxReportedChannels));
  if (const auto* accept = std::get_if<AcceptRequest>(&request)) {
    if (const ChannelPointer* pointer = accept->vote.proposal.get_channel_pointer())
      grant.conflicting_number = get_withdrawal_number(*pointer);
    return grant;
  }
  grant.stored_content_ids = delegate_->list_stored_contents(name);
  grant.stored_content_ids.resize(std::min(grant.stored_content_ids.size(), kMaxStoredContentIds));
  grant.conflicting_number = get_reserved_number(name);
  return grant;
}

uint64_t Acceptor::get_reserved_number(const std::string& name) const {
  const uint64_t switch_number = delegate_->get_due_switch_number(name);
  const auto vote = votes_.find(name);
  const bool has_voted =
      vote != votes_.end() && is_slot_open(vote->second.proposal.sequence_number, switch_number - 1);
  return has_voted ? 0 : switch_number;
}

uint64_t Acceptor::get_withdrawal_number(const ChannelPointer& pointer) const {
  const RecordSet& records = routing_->get_catalog().get_records(pointer.target.name);
  const uint64_t current_number = std::max(records.get_sequence_number(), pointer.target_sequence_number);
  if (current_number > pointer.target_sequence_number &&
      (!records.find_manifest(pointer.target) || records.is_republished_after(pointer)))
    return current_number;
  const auto vote = votes_.find(pointer.target.name);
  if (vote == votes_.end()) return 0;
  const NameRecord& proposal = vote->second.proposal;
  const bool is_withdrawal = is_slot_open(proposal.sequence_number, current_number) &&
                             !proposal.has_content(*pointer.target.content_id);
  return is_withdrawal ? proposal.sequence_number : 0;
}

Acceptor::Decision Acceptor::apply_request(const std::string& name, const PrepareRequest& request) {
  if (const Result<> trust =
          routing_->get_catalog().get_trust_store().verify_key(request.publisher_key, name);
      !trust)
    return make_refusal(trust.error());
  if (std::ranges::count(request.founder_ids, node_id_) > 0)
    membership_->found_network(request.founder_ids.size());
  if (request.ballot.round > 0) membership_->prepare_change(name);
  return promise_ballot(name, request.ballot);
}

Acceptor::Decision Acceptor::apply_request(const std::string& name, const AcceptRequest& request) {
  const Vote& vote = request.vote;
  if (const Result<> trust = verify_record(name, vote.proposal, RecordStage::kProposed); !trust)
    return make_refusal(trust.error());
  const Manifest* manifest = vote.proposal.get_manifest();
  if (request.requires_content && (manifest == nullptr || !delegate_->has_complete_content(*manifest)))
    return make_refusal({ErrorCode::kUnavailable, "does not hold the content"});
  const Decision promise = promise_ballot(name, vote.ballot);
  RANKCAST_RETURN_IF_ERROR(promise);
  if (!is_slot_open(vote.proposal.sequence_number,
                    routing_->get_catalog().get_records(name).get_sequence_number()) ||
      (votes_.contains(name) && votes_.at(name).takes_precedence_over(vote))) {
    return make_outdated_refusal(vote.ballot.round);
  }
  // A refusal as outdated would end the ballot, although a majority may not have reserved the number.
  if (const uint64_t reserved_number = get_reserved_number(name);
      reserved_number != 0 && !is_slot_open(vote.proposal.sequence_number, reserved_number))
    return make_refusal({ErrorCode::kUnavailable, "keeps the next version for the scheduled switch"});
  store_vote(vote);
  return [this, name, ballot = vote.ballot, is_promise_durable = *promise] {
    return is_promise_durable() &&
           has_announced(name, [&](const CatalogEntry& entry) { return entry.ballot == ballot; });
  };
}

Acceptor::Decision Acceptor::apply_request(const std::string& name, const CommitRequest& request) {
  if (const Result<> trust = verify_record(name, request.record, RecordStage::kCommitted); !trust)
    return make_refusal(trust.error());
  // A recovery outnumbers the record without following it, and stores its records before its epoch starts.
  const RecordSet& records = routing_->get_catalog().get_records(name);
  const bool is_in_history =
      records.covers_record(request.record) &&
      (records.find_current_record()->signature == request.record.signature ||
       (membership_->check_current() &&
        get_epoch(request.ballot.round) >= get_epoch(membership_->get_initial_round())));
  if (!is_in_history) RANKCAST_RETURN_IF_ERROR(promise_ballot(name, request.ballot));
  delegate_->store_record(std::make_shared<const NameRecord>(request.record));
  return [this, name, sequence_number = request.record.sequence_number] {
    return has_announced(name, [&](const CatalogEntry& entry) {
      return !entry.ballot && entry.record->sequence_number >= sequence_number;
    });
  };
}

Acceptor::Decision Acceptor::promise_ballot(const std::string& name, const Ballot& ballot) {
  if (const Result<> result = membership_->check_current(); !result) return make_refusal(result.error());
  if (promised_ballots_.size() >= kMaxPromiseCount) {
    promised_ballots_.clear();
    evicted_round_ = membership_->get_status().max_round;
  }
  const Ballot lowest_ballot{.round = std::max(membership_->get_initial_round(), evicted_round_) + 1};
  Ballot& promised_ballot = promised_ballots_.try_emplace(name, lowest_ballot).first->second;
  promised_ballot = std::max(promised_ballot, Ballot{.round = membership_->get_initial_round() + 1});
  if (ballot < promised_ballot) return make_outdated_refusal(promised_ballot.round);
  promised_ballot = ballot;
  membership_->reserve_round(ballot.round);
  return [this, round = ballot.round] { return membership_->is_round_durable(round); };
}

void Acceptor::store_vote(const Vote& vote) {
  votes_[vote.proposal.get_name()] = vote;
  writer_->write_record(vote, [this, vote] { routing_->add_local_vote(vote); });
}

void Acceptor::handle_durable_record(const NameRecord& record) {
  const auto vote = votes_.find(record.get_name());
  if (vote == votes_.end() || is_slot_open(vote->second.proposal.sequence_number, record.sequence_number))
    return;
  writer_->remove_record(vote->second);
  votes_.erase(vote);
}

bool Acceptor::is_content_proposed(const Manifest& manifest, const NameRecord* new_record) const {
  const auto needs_content = [&](const Vote& vote) {
    return vote.proposal.has_content(manifest.content_id) &&
           (new_record == nullptr ||
            is_slot_open(vote.proposal.sequence_number, new_record->sequence_number));
  };
  const std::optional<Vote> pending = routing_->get_catalog().find_pending_vote(manifest.name);
  return (pending && needs_content(*pending)) ||
         (votes_.contains(manifest.name) && needs_content(votes_.at(manifest.name)));
}

Result<> Acceptor::verify_record(const std::string& name, const NameRecord& record, RecordStage stage) const {
  if (record.get_name() != name || is_migrated(record))
    return make_error(ErrorCode::kUntrusted, "the record has another name than {}, or no sequence number",
                      name);
  return routing_->get_catalog().get_trust_store().verify_record(record, stage);
}

bool Acceptor::has_announced(const std::string& name,
                             const std::function<bool(const CatalogEntry&)>& predicate) const {
  return std::ranges::any_of(routing_->get_catalog().find_entries(node_id_, name), predicate);
}

}  // namespace rankcast
