#include "origin_client/proposer.hpp"

namespace rankcast {
namespace {

// Publishers that preempt each other wait for a random time below a limit that doubles between these.
constexpr Duration kMinBallotBackoff = 50ms;
constexpr Duration kMaxBallotBackoff = 2s;

/// After a majority has the record, the other reachable origins have this long to apply it too.
constexpr Duration kRemainingCommitTimeout = 1s;

/// An epoch that is further ahead of the origins' time comes from a wrong clock.
constexpr uint64_t kMaxEpochWaitSeconds = 3;

/// Two such sets share two origins, so one wiped disk cannot start a second network with the origins that
/// have never joined the first.
size_t get_founder_quorum(size_t origin_count) { return (origin_count + 3) / 2; }

std::optional<uint64_t> get_release_time(const Manifest& manifest) {
  return manifest.embargo ? manifest.embargo->release_time : std::nullopt;
}

/// Identifies a change, also after an origin has added its release key.
Signature get_signature(const NameChange& change) {
  return std::visit([](const auto& signed_change) { return signed_change.signature; }, change);
}

bool is_in_effect(const NameChange& change, const RecordSet& records) {
  const ChannelPointer* current_pointer = records.find_channel_pointer();
  if (const auto* pointer = std::get_if<ChannelPointer>(&change))
    return current_pointer != nullptr && current_pointer->target == pointer->target;
  const auto* manifest = std::get_if<Manifest>(&change);
  if (manifest == nullptr) return current_pointer == nullptr && !records.is_published();
  const auto published = records.find_manifest(get_reference(*manifest));
  return published && get_release_time(*published) == get_release_time(*manifest);
}

/// Returns whether any commands can lead from the manifest of `proposal` to `records`, at a later slot.
bool may_follow_manifest(const RecordSet& records, const NameRecord& proposal) {
  const uint64_t sequence_number = records.get_sequence_number();
  const bool has_later_epoch = get_epoch(sequence_number) > get_epoch(proposal.sequence_number);
  if (const auto manifest = records.find_manifest(proposal.get_reference())) {
    // No command undoes a release.
    return has_later_epoch || !manifest->is_embargoed() ||
           get_release_time(*proposal.get_manifest()) != kImmediateRelease;
  }
  const RecordPointer current = records.find_current_record();
  if (std::holds_alternative<Tombstone>(current->change))
    return current->get_reference().content_id != kNoContentId;
  // Another content or a channel needs a tombstone between the two, and a publication after it starts an
  // epoch.
  return std::is_gt(compare_slots(sequence_number, proposal.sequence_number + 1)) &&
         (has_later_epoch || !records.is_published());
}

/// Returns whether `proposal`, whose slot is closed, can have been committed before `records`.
bool may_follow_proposal(const RecordSet& records, const NameRecord& proposal) {
  const uint64_t sequence_number = records.get_sequence_number();
  if (std::is_lteq(compare_slots(sequence_number, proposal.sequence_number))) return false;
  if (proposal.get_manifest() != nullptr) return may_follow_manifest(records, proposal);
  // A publication after a tombstone starts an epoch.
  return !std::holds_alternative<Tombstone>(proposal.change) || !records.is_published() ||
         get_epoch(sequence_number) > get_epoch(proposal.sequence_number);
}

/// Returns whether the name has been withdrawn at some time after `proposal`, a tombstone, was chosen. Only a
/// publication after a tombstone raises the epoch of a published name.
bool has_withdrawal_passed(const RecordSet& records, const NameRecord& proposal) {
  return std::holds_alternative<Tombstone>(proposal.change) && !proposal.get_reference().content_id &&
         records.is_published() &&
         get_epoch(records.get_sequence_number()) > get_epoch(proposal.sequence_number);
}

/// Returns whether `proposal` gives the channel another target, or an earlier publication of the same one.
bool switches_channel(const NameRecord& proposal, const RecordSet& records) {
  const ChannelPointer* pointer = proposal.get_channel_pointer();
  const ChannelPointer* current = records.find_channel_pointer();
  return pointer != nullptr && (current == nullptr || pointer->target != current->target ||
                                pointer->target_sequence_number < current->target_sequence_number);
}

}  // namespace

NameChange make_neutral_change(const std::string& name, const PrivateKey& private_key,
                               const RecordSet& records) {
  if (const RecordPointer record = records.find_current_record()) return record->change;
  return make_tombstone({name, kNoContentId}, 0, private_key);
}

Proposer::Proposer(FaceTable& faces, ProposerOptions options)
    : options_(std::move(options)),
      routing_(faces, *this, {}),
      random_(static_cast<uint64_t>(faces.get_options().node_id)),
      ballot_{.round = 1, .proposer_id = faces.get_options().node_id} {}

void Proposer::handle_vote_answer(const CatalogAnswer& answer) {
  if (phase_ == Phase::kReading && answer.vote_result->outcome == VoteOutcome::kOutdated) {
    // Only an origin that has caught up and trusts the key refuses a ballot as outdated.
    ballot_.round = std::max(ballot_.round, answer.vote_result->promised_round);
    CatalogAnswer grant = answer;
    grant.vote_result = VoteResult{};
    call_->handle_answer(grant);
  } else if (call_) {
    call_->handle_answer(answer);
  }
}

TimePoint Proposer::poll(TimePoint now) {
  const TimePoint routing_deadline = routing_.poll(now);
  // An origin that has restarted refuses every earlier ballot, although no other publisher is involved.
  if (std::vector<NodeId> origin_ids = routing_.list_remote_origins(); origin_ids != reachable_origin_ids_) {
    reachable_origin_ids_ = std::move(origin_ids);
    max_backoff_ = {};
  }
  // The grants end this phase without a repeat, because the next one sends the same request.
  if (phase_ == Phase::kCommittingOnOthers && count_grants() >= get_quorum_size()) start_commit();
  if (!result_ && phase_ != Phase::kIdle)
    call_->has_quorum(get_quorum_size()) ? finish_call(now) : handle_refusals(now);
  if (result_ || (phase_ == Phase::kIdle && !is_enabled_)) return routing_deadline;
  if (phase_ == Phase::kIdle) {
    if (now < next_ballot_time_) return std::min(routing_deadline, next_ballot_time_);
    options_.choose_change
        ? start_ballot()
        : start_call(Phase::kReading,
                     PrepareRequest{.publisher_key = derive_public_key(options_.private_key)});
  }
  return std::min({routing_deadline, call_->send_requests(now, list_called_origins(), get_quorum_size()),
                   commit_end_time_ > now ? commit_end_time_ : kNoDeadline});
}

std::vector<NodeId> Proposer::list_called_origins() const {
  std::vector<NodeId> origin_ids = phase_ == Phase::kAcceptingOnHolders ? holder_ids_ : reachable_origin_ids_;
  if (phase_ == Phase::kCommittingOnOthers)
    std::erase_if(origin_ids, [holder_ids = list_proposal_holders()](NodeId origin_id) {
      return holder_ids.contains(origin_id);
    });
  return origin_ids;
}

void Proposer::start_call(Phase phase, VoteRequest request) {
  phase_ = phase;
  call_.emplace(routing_, options_.name, std::move(request), options_.private_key, ++call_count_);
}

void Proposer::start_ballot() {
  ++ballot_.round;
  prepared_origin_count_ = 0;
  have_holders_accepted_ = is_commit_omitted_ = false;
  start_call(Phase::kPreparing,
             PrepareRequest{ballot_, derive_public_key(options_.private_key), founder_ids_});
}

void Proposer::abandon_ballot(TimePoint now) {
  phase_ = Phase::kIdle;
  next_ballot_time_ = now + from_seconds(random_.sample_uniform() * to_seconds(max_backoff_));
  max_backoff_ = std::clamp(2 * max_backoff_, kMinBallotBackoff, kMaxBallotBackoff);
}

void Proposer::handle_refusals(TimePoint now) {
  bool is_outdated =
      phase_ == Phase::kAcceptingOnHolders && holder_ids_.size() < options_.required_holder_count;
  size_t untrusting_count = 0;
  for (const auto& [report, result] : call_->list_answers()) {
    if (result.outcome == VoteOutcome::kUntrusted) ++untrusting_count;
    is_outdated |= result.outcome == VoteOutcome::kOutdated;
    if (result.outcome == VoteOutcome::kOutdated)
      ballot_.round = std::max(ballot_.round, result.promised_round);
  }
  // The next prepare shows whether the origins are split; see get_skipped_number().
  is_outdated |= options_.is_channel_set && phase_ == Phase::kAccepting && call_->have_all_answered() &&
                 count_grants() < get_quorum_size();
  const size_t origin_count = std::max(call_->get_origin_count(), options_.named_origin_count);
  if (untrusting_count >= get_read_quorum(origin_count)) {
    result_ = make_error(ErrorCode::kUntrusted, "not authorized: {}", describe_wait());
  } else if (is_outdated) {
    abandon_ballot(now);
  } else if (phase_ == Phase::kPreparing || phase_ == Phase::kReading) {
    found_network_if_new();
  }
}

void Proposer::found_network_if_new() {
  std::vector<NodeId> origin_ids;
  std::set<StoreId> store_ids;
  for (const auto& [report, result] : call_->list_answers()) {
    if (report.status.state != VoterState::kEmpty || report.status.is_discovering ||
        report.status.origin_count == 0)
      return;
    if (store_ids.insert(report.description.store_id).second) origin_ids.push_back(report.origin_id);
  }
  // Only a publish starts a network: an unpublish would report a name that the missing origins have as not
  // found.
  if ((options_.required_holder_count == 0 && !options_.precedes_publish) || !call_->have_all_answered() ||
      origin_ids.size() < get_founder_quorum(call_->get_origin_count()) || origin_ids == founder_ids_) {
    return;
  }
  founder_ids_ = std::move(origin_ids);
  start_ballot();
}

void Proposer::finish_call(TimePoint now) {
  if (phase_ == Phase::kReading) {
    must_complete_vote() ? start_ballot() : finish_read(now, check_channels());
  } else if (phase_ == Phase::kPreparing) {
    finish_prepare(now);
  } else if (phase_ == Phase::kAcceptingOnHolders && !are_all_origins_holders()) {
    have_holders_accepted_ = true;
    start_accept(proposal_);
  } else if (phase_ == Phase::kCommittingOnOthers) {
    start_commit();
  } else if (phase_ != Phase::kCommitting) {
    progress_time_ = now;
    finish_accept();
  } else if (!is_own_proposal(proposal_)) {
    start_ballot();
  } else {
    progress_time_ = now;
    commit_end_time_ = std::min(commit_end_time_, now + kRemainingCommitTimeout);
    if (call_->have_all_answered() || now >= commit_end_time_) result_ = Result<>{};
  }
}

void Proposer::finish_prepare(TimePoint now) {
  prepared_origin_count_ = call_->get_origin_count();
  prepared_channel_names_ = list_channel_names();
  prepared_holder_ids_.clear();
  for (const auto& [report, result] : call_->list_answers()) {
    for (const ContentId& content_id : result.stored_content_ids)
      prepared_holder_ids_[content_id].insert(report.origin_id);
  }
  choose_proposal(now);
}

void Proposer::finish_accept() {
  if (std::exchange(is_commit_omitted_, false)) {
    uncommitted_record_ = std::make_shared<const NameRecord>(proposal_);
    if (own_proposal_ && !is_slot_open(own_proposal_->sequence_number, proposal_.sequence_number))
      own_proposal_.reset();
    start_ballot();
    return;
  }
  if (is_retractable_ && retraction_reason_ && is_own_proposal(proposal_)) {
    retraction_reason_ = check_grants();
    if (!retraction_reason_) {
      start_ballot();
      return;
    }
  }
  // A `channel set` can have ended since the prepare, without having met the vote that this ballot completes.
  if (is_foreign_withdrawal(proposal_) &&
      !std::ranges::includes(prepared_channel_names_, list_channel_names())) {
    late_channel_names_ = list_channel_names();
    start_ballot();
    return;
  }
  // The unpublish of its target may have missed this vote; see has_vote_without_target().
  if (switches_channel(proposal_, get_records()) && has_conflicting_grant() &&
      conflicting_signature_ != get_signature(proposal_.change) &&
      !(is_retractable_ && is_own_proposal(proposal_))) {
    conflicting_signature_ = get_signature(proposal_.change);
    start_ballot();
    return;
  }
  start_commit(must_commit_on_others() ? Phase::kCommittingOnOthers : Phase::kCommitting);
}

void Proposer::choose_proposal(TimePoint now) {
  if (!discard_outdated_proposal()) return;
  const uint64_t skipped_number = get_skipped_number();
  const std::optional<Vote> pending = skipped_number == 0 ? find_pending_vote() : std::nullopt;
  const bool is_own_vote = pending && is_own_proposal(pending->proposal);
  if (is_own_vote && pending->ballot.proposer_id != ballot_.proposer_id) {
    is_retractable_ = false;
    retraction_reason_ = {};
  }
  if (!options_.choose_change && !must_complete_vote()) {
    finish_read(now, check_channels());
  } else if (pending && (!is_own_vote || requires_all_origins())) {
    decide_foreign_vote(now, *pending);
  } else if (own_proposal_ && !retraction_reason_ && skipped_number == 0) {
    start_accept(make_neutral_record());
  } else {
    propose_change(now, skipped_number);
  }
}

void Proposer::decide_foreign_vote(TimePoint now, const Vote& vote) {
  if (requires_all_origins()) {
    start_accept(make_cancellation(vote));
    return;
  }
  if (has_vote_without_content()) {
    // Its commit would publish a name without content if the command stopped before the withdrawal.
    if (uncommitted_record_ && uncommitted_record_->sequence_number == vote.proposal.sequence_number &&
        uncommitted_record_->change == vote.proposal.change) {
      propose_change(now, 0, true);
      return;
    }
    is_commit_omitted_ = true;
  }
  // Completing a withdrawal breaks the same channels as proposing one.
  const Result<> result = is_foreign_withdrawal(vote.proposal) ? check_channels() : Result<>{};
  result ? start_accept(vote.proposal) : finish_read(now, result);
}

bool Proposer::discard_outdated_proposal() {
  const RecordSet& records = get_records();
  const uint64_t sequence_number = records.get_sequence_number();
  if (!own_proposal_ || is_slot_open(own_proposal_->sequence_number, sequence_number)) return true;
  may_be_superseded_ |= may_follow_proposal(records, *own_proposal_);
  // A recovery raises the epoch of every name, also of one that was never withdrawn.
  has_withdrawal_passed_ |=
      get_epoch(ballot_.round) == proposal_round_epoch_ && has_withdrawal_passed(records, *own_proposal_);
  if (is_own_proposal(*records.find_current_record())) {
    proposal_ = *own_proposal_;
    start_commit();
    return false;
  }
  own_proposal_.reset();
  uncommitted_record_ = nullptr;
  return true;
}

void Proposer::propose_change(TimePoint now, uint64_t skipped_number, bool follows_uncommitted_record) {
  if (!own_proposal_ && !follows_uncommitted_record) uncommitted_record_ = nullptr;
  const RecordSet records = get_preceding_records();
  Result<NameChange> change = retraction_reason_.and_then([&] { return options_.choose_change(records); });
  if (change && !has_proposed()) change = check_channels().and_then([&] { return change; });
  const bool is_outcome_hidden = may_be_superseded_ && !(change && is_in_effect(*change, records));
  if (is_outcome_hidden && !own_proposal_ && retraction_reason_ &&
      (has_withdrawal_passed_ || options_.is_overwritten(records))) {
    // If the tombstone was another publisher's, this unpublish was a repeat of it, which succeeds too.
    finish_read(now, {});
  } else if (is_outcome_hidden) {
    if (!own_proposal_) options_.handle_hidden_outcome(records);
    // Proposing again could apply the change twice, and undo the change that has followed it.
    result_ = make_error(ErrorCode::kUnavailable, "other publishers have changed the name in the meantime");
  } else if (!change) {
    finish_read(now, tl::unexpected(change.error()));
  } else if (holder_ids_.size() < options_.required_holder_count) {
    abandon_ballot(now);
  } else {
    start_own_accept(now, records, *change, skipped_number);
  }
}

void Proposer::start_own_accept(TimePoint now, const RecordSet& records, const NameChange& change,
                                uint64_t skipped_number) {
  // An earlier ballot may have chosen the proposal, so its number must not change.
  const uint64_t sequence_number =
      own_proposal_ ? own_proposal_->sequence_number
                    : records.choose_next_sequence_number(change, get_epoch(ballot_.round));
  // The next recovery takes its epoch from the clock, and must exceed this one even if it is lost.
  const uint64_t unix_seconds = get_median_time(call_->list_reports()).value_or(0) / 1'000'000;
  if (const uint64_t epoch = get_epoch(sequence_number);
      !own_proposal_ && epoch > unix_seconds && epoch <= unix_seconds + kMaxEpochWaitSeconds) {
    abandon_ballot(now);
    return;
  }
  // A neutral change after a skipped number would revert the switch.
  is_retractable_ = (is_retractable_ || !own_proposal_) && skipped_number == 0;
  const uint64_t skip_count =
      skipped_number != 0 && get_slot(sequence_number) == get_slot(skipped_number) ? 1 : 0;
  if (!own_proposal_) proposal_round_epoch_ = get_epoch(ballot_.round);
  own_proposal_ = {sequence_number + skip_count, change};
  start_accept(*own_proposal_);
}

bool Proposer::must_complete_vote() const {
  const std::optional<Vote> pending = find_pending_vote();
  return pending && options_.must_complete_vote &&
         options_.must_complete_vote(pending->proposal, get_records());
}

uint64_t Proposer::get_skipped_number() const {
  const std::optional<Vote> pending = find_pending_vote();
  const uint64_t next_number = get_records().get_sequence_number() + 1;
  const auto is_reserved = [&](const QuorumCall::Answer& answer) {
    return answer.result.conflicting_number == next_number;
  };
  const bool is_split = options_.is_channel_set && pending && pending->proposal.get_manifest() == nullptr &&
                        get_slot(pending->proposal.sequence_number) == get_slot(next_number) &&
                        std::ranges::any_of(call_->list_answers(), is_reserved);
  return is_split ? next_number : 0;
}

bool Proposer::has_conflicting_grant() const {
  return std::ranges::any_of(call_->list_answers(), [](const QuorumCall::Answer& answer) {
    return answer.result.conflicting_number != 0;
  });
}

Result<> Proposer::check_grants() const {
  if (options_.is_channel_set && has_conflicting_grant()) {
    return make_error(ErrorCode::kNotFound, "another command unpublishes {}",
                      proposal_.get_channel_pointer()->target.name);
  }
  return check_channels();
}

Result<> Proposer::check_channels() const {
  return options_.check_channels ? options_.check_channels(get_records(), list_channel_names()) : Result<>{};
}

RecordSet Proposer::get_resulting_records() const {
  if (!own_proposal_ || get_records().get_sequence_number() == own_proposal_->sequence_number)
    return get_records();
  RecordSet records;
  records.add_record(std::make_shared<const NameRecord>(sign_name_record(
      own_proposal_->sequence_number, own_proposal_->change, RecordStage::kCommitted, options_.private_key)));
  return records;
}

std::set<std::string> Proposer::list_channel_names() const {
  std::set<std::string> channel_names = late_channel_names_;
  for (const auto& [report, result] : call_->list_answers())
    channel_names.insert(result.channel_names.begin(), result.channel_names.end());
  return channel_names;
}

bool Proposer::are_records_replicated() const {
  return is_record_replicated(routing_.get_catalog(), options_.name, call_->list_reports());
}

void Proposer::finish_read(TimePoint now, const Result<>& result) {
  if (are_records_replicated()) {
    result_ = result;
  } else {
    abandon_ballot(now);  // Meanwhile, the origins copy the record from the logs that this node relays.
  }
}

void Proposer::start_accept(const NameRecord& record) {
  proposal_ =
      sign_name_record(record.sequence_number, record.change, RecordStage::kProposed, options_.private_key);
  const bool requires_content =
      is_own_proposal(proposal_) && options_.required_holder_count > 0 && !have_holders_accepted_;
  start_call(requires_content ? Phase::kAcceptingOnHolders : Phase::kAccepting,
             AcceptRequest{{ballot_, proposal_}, requires_content});
}

std::set<NodeId> Proposer::list_proposal_holders() const {
  std::set<NodeId> origin_ids;
  const auto prepared = prepared_holder_ids_.find(proposal_.get_manifest()->content_id);
  if (prepared != prepared_holder_ids_.end()) origin_ids = prepared->second;
  if (is_own_proposal(proposal_)) origin_ids.insert(holder_ids_.begin(), holder_ids_.end());
  return origin_ids;
}

bool Proposer::must_commit_on_others() const {
  const Manifest* manifest = proposal_.get_manifest();
  return manifest != nullptr && !manifest->is_alias() &&
         !get_records().find_manifest(get_reference(*manifest)) &&
         list_proposal_holders().size() < get_majority(get_origin_count());
}

void Proposer::start_commit(Phase phase) {
  if (is_own_proposal(proposal_)) is_retractable_ = false;
  start_call(phase, CommitRequest{sign_name_record(proposal_.sequence_number, proposal_.change,
                                                   RecordStage::kCommitted, options_.private_key),
                                  ballot_});
}

bool Proposer::has_vote_without_content() const {
  const std::optional<Vote> pending = find_pending_vote();
  const Manifest* manifest = pending ? pending->proposal.get_manifest() : nullptr;
  if (manifest == nullptr || is_own_proposal(pending->proposal) ||
      get_records().find_manifest(get_reference(*manifest))) {
    return false;
  }
  return std::ranges::none_of(call_->list_answers(), [&](const QuorumCall::Answer& answer) {
    return std::ranges::count(answer.result.stored_content_ids, manifest->content_id) > 0;
  });
}

bool Proposer::is_foreign_withdrawal(const NameRecord& proposal) const {
  const auto manifest = get_records().find_manifest({options_.name});
  return proposal.get_manifest() == nullptr && !is_own_proposal(proposal) && manifest &&
         !manifest->is_embargoed();
}

bool Proposer::has_vote_against_channel() const {
  const std::optional<Vote> pending = find_pending_vote();
  return pending && is_foreign_withdrawal(pending->proposal) && !list_channel_names().empty();
}

bool Proposer::has_vote_without_target() const {
  const std::optional<Vote> pending = find_pending_vote();
  return pending && conflicting_signature_ == get_signature(pending->proposal.change);
}

RecordSet Proposer::get_preceding_records() const {
  if (!uncommitted_record_) return get_records();
  RecordSet records;
  records.add_record(uncommitted_record_);
  return records;
}

NameRecord Proposer::make_neutral_record() const {
  const RecordSet records = own_proposal_ ? get_preceding_records() : get_records();
  const NameChange change = make_neutral_change(options_.name, options_.private_key, records);
  return {records.choose_next_sequence_number(change, get_epoch(ballot_.round)), change};
}

NameRecord Proposer::make_cancellation(const Vote& vote) const {
  if (get_records().is_published()) return make_neutral_record();  // It must keep the epoch.
  return {vote.proposal.sequence_number,
          make_neutral_change(options_.name, options_.private_key, get_records())};
}

bool Proposer::requires_all_origins() const {
  if (phase_ != Phase::kPreparing ||
      !(has_vote_without_content() || has_vote_against_channel() || has_vote_without_target()))
    return false;
  if (has_vote_against_channel() && !options_.check_channels) return true;
  const auto is_refusal = [](const QuorumCall::Answer& answer) {
    return answer.result.outcome >= VoteOutcome::kUnavailable;
  };
  const bool replaces_vote = options_.is_withdrawal || (options_.is_channel_set && has_vote_without_target());
  return !replaces_vote || (routing_.list_remote_origins().size() >= call_->get_origin_count() &&
                            std::ranges::none_of(call_->list_answers(), is_refusal));
}

size_t Proposer::count_grants() const {
  return std::ranges::count(call_->list_answers(), VoteOutcome::kGranted,
                            [](const QuorumCall::Answer& answer) { return answer.result.outcome; });
}

bool Proposer::are_all_origins_holders() const {
  return holder_ids_.size() >= get_origin_count() && count_grants() == call_->list_answers().size();
}

size_t Proposer::get_quorum_size() const {
  if (requires_all_origins()) return call_->get_origin_count();
  const size_t majority = get_majority(get_origin_count());
  if (phase_ == Phase::kCommittingOnOthers)
    return majority - std::min(majority, list_proposal_holders().size());
  if (phase_ != Phase::kAcceptingOnHolders) return majority;
  return std::max(options_.required_holder_count, are_all_origins_holders() ? majority : 0);
}

bool Proposer::is_own_proposal(const NameRecord& record) const {
  return own_proposal_ && record.sequence_number == own_proposal_->sequence_number &&
         get_signature(record.change) == get_signature(own_proposal_->change);
}

std::vector<QuorumCall::Answer> Proposer::list_answers() const {
  return call_ ? call_->list_answers() : std::vector<QuorumCall::Answer>();
}

std::string Proposer::describe_wait() const {
  const std::vector<QuorumCall::Answer> answers = list_answers();
  if (answers.empty()) return "a majority of the origins must vote, but none has answered";
  const size_t grant_count = count_grants();
  std::string refusals;
  for (const auto& [report, result] : answers) {
    if (result.outcome != VoteOutcome::kGranted)
      refusals += fmt::format("\n  voter {}: {}", report.description.label, result.reason);
  }
  if (phase_ == Phase::kAcceptingOnHolders)
    return fmt::format("{} holders of the content must vote first, but {} voted{}", get_quorum_size(),
                       grant_count, refusals);
  size_t origin_count = get_origin_count();
  if (requires_all_origins() && has_vote_without_target()) {
    return fmt::format(
        "an interrupted `channel set` has left a vote for a target that is unpublished; all {} origins must "
        "vote to cancel it, but {} voted{}\n  start the other origins, or run `channel set` without "
        "--at-release",
        origin_count, grant_count, refusals);
  }
  if (requires_all_origins()) {
    return fmt::format(
        "an interrupted {}; all {} origins "
        "must vote to cancel it, but {} voted{}\n  start the other origins, or unpublish the name",
        has_vote_against_channel() ? "unpublish has left a vote to withdraw the target of a channel"
                                   : "publish has left a vote on content that no responding origin has",
        origin_count, grant_count, refusals);
  }
  if (grant_count >= get_majority(origin_count) && !are_records_replicated())
    return "a majority of the origins has answered, but has not stored the last record of the name";
  if (answers.front().report.status.origin_count == 0)
    origin_count = std::max(origin_count, options_.named_origin_count);
  return fmt::format("a majority of {} of the {} origins must vote, but {} voted and {} did not answer{}",
                     get_majority(origin_count), origin_count, grant_count,
                     origin_count - std::min(origin_count, answers.size()), refusals);
}

}  // namespace rankcast
