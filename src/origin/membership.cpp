#include "origin/membership.hpp"

#include <spdlog/spdlog.h>

#include "content/migrated_records.hpp"
#include "origin_protocol/recovery_messages.hpp"

namespace rankcast {
namespace {

constexpr Duration kCatchUpRetryInterval = 250ms;
constexpr Duration kLostChangeCheckInterval = 1s;

/// Rounds are reserved in blocks, so that most promises need no disk write.
constexpr uint64_t kRoundBlockSize = 1024;

/// The VoterStatus::replicated_version of an intact store that is known not to be a snapshot.
constexpr uint64_t kWitnessedVersion = 1;

MemberId get_member_id(const OriginReport& report) {
  return report.status.member_ids.empty() ? MemberId{} : report.status.member_ids.front();
}

}  // namespace

bool has_name_record(const StoreRecords& loaded) {
  return std::ranges::any_of(loaded.records, [](const LoadedRecord& item) {
    return std::holds_alternative<CommittedRecord>(item.record) || std::holds_alternative<Vote>(item.record);
  });
}

Membership::Membership(NodeId node_id, uint16_t configured_count, const Store& store,
                       const StoreRecords& loaded, RoutingAgent& routing, RecordWriter& writer,
                       LostChanges& lost_changes, CatchUpHandler handle_catch_up)
    : node_id_(node_id),
      fingerprint_(store.get_record_files().get_fingerprint()),
      routing_(&routing),
      writer_(&writer),
      lost_changes_(&lost_changes),
      handle_catch_up_(std::move(handle_catch_up)),
      witness_proof_(store.get_record_files().get_witness_proof()),
      is_new_store_(loaded.lost_files.empty()) {
  for (const LoadedRecord& loaded_record : loaded.records) {
    if (const auto* record = std::get_if<MembershipRecord>(&loaded_record.record)) record_ = *record;
  }
  durable_round_ = record_.max_round;
  has_durable_fingerprint_ = record_.fingerprint.has_value();
  is_new_store_ &= record_.max_round == 0;
  is_original_store_ =
      record_.fingerprint == fingerprint_ || record_.fingerprint == compute_sha256(fingerprint_);
  if (record_.fingerprint && (record_.fingerprint != fingerprint_ || !loaded.lost_files.empty())) {
    spdlog::warn("the store was copied, restored or damaged, so it catches up like an empty one");
    record_.fingerprint.reset();
  }
  is_intact_without_records_ = record_.fingerprint && !has_name_record(loaded) && !may_have_lost_changes();
  if (is_intact_without_records_) {
    record_.fingerprint.reset();
    is_original_store_ = false;
    is_new_store_ = true;
  }
  const MemberId member_id{load_big_endian(fingerprint_.data(), sizeof(MemberId))};
  if (record_.member_ids.empty() || record_.member_ids.front() != member_id) record_.member_ids = {member_id};
  previous_origin_count_ = record_.origin_count;
  previous_configured_count_ = record_.configured_count;
  if (configured_count > 0 && configured_count != record_.configured_count)
    record_.origin_count = record_.configured_count = configured_count;
  write_record();
}

TimePoint Membership::poll(TimePoint now, uint64_t unix_time) {
  discovery_end_time_ = std::min(discovery_end_time_, now + kOriginDiscoveryTime);
  is_discovering_ = now < discovery_end_time_;
  TimePoint deadline = is_discovering_ ? discovery_end_time_ : kNoDeadline;
  std::vector<NodeId> origin_ids = routing_->list_remote_origins();
  // A replaced origin that has kept running still votes, and so may its replacement, out of reach.
  has_surplus_origin_ = std::ranges::find_first_of(origin_ids, replaced_run_ids_) != origin_ids.end();
  const auto needs_read = [this] { return phase_ == Phase::kReadingLogs || has_unregistered_origin_; };
  if (origin_ids != read_origin_ids_ || (needs_read() && now >= next_read_time_)) {
    read_origin_ids_ = std::move(origin_ids);
    start_read(now, unix_time);
    deadline = now;
  }
  if (is_intact_without_records_ && phase_ == Phase::kReadingLogs) write_record();
  // An intact store has all that it has acknowledged, so a full disk must not keep it from the vote that
  // frees it.
  if (phase_ == Phase::kStoringLogs &&
      (record_.fingerprint ? !writer_->has_untried_writes() : writer_->has_only_pending_history())) {
    phase_ = Phase::kStoringMembership;
    writer_->remove_lost_files();
    record_.fingerprint = fingerprint_;
    is_original_store_ = true;
    record_.max_round = std::max<uint64_t>(record_.max_round, 1);  // A copy of this store is not a new one.
    write_record();
  }
  if (phase_ == Phase::kStoringMembership && writer_->is_durable(record_)) {
    phase_ = Phase::kCurrent;
    writer_->create_witness();
    initial_round_ = record_.max_round;
    spdlog::info("caught up; voting as one of {} origins", record_.origin_count);
    deadline = now;
  }
  if (phase_ == Phase::kCurrent) {
    if (!is_discovering_) lost_changes_->end_startup();
    advance_replicated_version();
    deadline = std::min(deadline, outnumber_lost_changes(now, unix_time));
  }
  VoterStatus status = get_status();
  status.unix_time = unix_time;
  status.replicated_version = status.state == VoterState::kIntact && witness_proof_ == WitnessProof::kComplete
                                  ? kWitnessedVersion
                                  : replicated_version_;
  routing_->set_voter_status(status);
  return needs_read() ? std::min(deadline, next_read_time_) : deadline;
}

void Membership::start_read(TimePoint now, uint64_t unix_time) {
  next_read_time_ = now + kCatchUpRetryInterval;
  has_unregistered_origin_ = false;
  routing_->read_logs(now, [this, unix_time, initial_versions = get_loading_log_versions()](
                               TimePoint report_time, std::span<const OriginReport> reports, bool is_last) {
    // Waiting for every reachable origin also covers rollbacks that no fingerprint can detect.
    if (!is_last) return false;
    const bool has_missing_report = reports.size() <= routing_->list_remote_origins().size();
    has_unregistered_origin_ |= has_missing_report;
    // The timeout of a read is for origins that do not respond, and a log can take longer to load.
    const auto is_arriving = [&](const auto& log) {
      const auto initial = initial_versions.find(log.first);
      return log.second > (initial == initial_versions.end() ? 0 : initial->second);
    };
    if (!has_missing_report || std::ranges::none_of(get_loading_log_versions(), is_arriving))
      handle_reports(report_time, reports, unix_time);
    return true;
  });
}

std::map<NodeId, uint64_t> Membership::get_loading_log_versions() const {
  std::map<NodeId, uint64_t> versions;
  for (const NodeId origin_id : routing_->list_remote_origins()) {
    const LogState* log = routing_->get_catalog().find_log(origin_id);
    if (log != nullptr && !log->is_synchronized) versions[origin_id] = log->version;
  }
  return versions;
}

void Membership::advance_replicated_version() {
  const Catalog& catalog = routing_->get_catalog();
  auto entry = catalog.find_next_entry(node_id_, replicated_version_);
  if (!entry) return;
  const std::vector<OriginReport> reports = routing_->list_log_reports(record_.origin_count);
  while (entry && is_record_replicated(catalog, entry->first, reports)) {
    replicated_version_ = entry->second;
    entry = catalog.find_next_entry(node_id_, replicated_version_);
  }
}

void Membership::handle_reports(TimePoint now, std::span<const OriginReport> reports, uint64_t unix_time) {
  if (has_outdated_count(reports)) {
    spdlog::info("the intact origins count at most {} origins, which replaces the restored count of {}",
                 record_.configured_count, record_.origin_count);
    record_.origin_count = record_.configured_count;
    return;  // The next read has this count in the origin's own report.
  }
  size_t origin_count = get_origin_count(reports);
  if (std::ranges::any_of(reports,
                          [](const OriginReport& report) { return report.status.origin_count > 0; })) {
    // A configured origin does not keep the counts of others, or the count could never be lowered.
    raise_origin_count(record_.configured_count > 0 || has_surplus_origin_ ? reports.size() : origin_count);
  } else if (routing_->has_configured_peer()) {
    origin_count = std::max(origin_count, routing_->list_remote_origins().size() + 1);
    origin_count =
        std::max<size_t>(2, origin_count + routing_->count_unconnected_peers() + unresolved_peer_count_);
  } else {
    // The origins that a publisher or a router shows can be any subset, and another subset could vote too.
    wait_reason_ = "no origin knows the number of origins; restart each one with --origin-count";
    return;
  }
  update_members(reports);
  if (phase_ != Phase::kReadingLogs || is_catch_up_paused_) return;
  decide_catch_up(now, reports, origin_count, unix_time);
}

void Membership::decide_catch_up(TimePoint now, std::span<const OriginReport> reports, size_t origin_count,
                                 uint64_t unix_time) {
  if ((record_.fingerprint || is_intact_without_records_) && is_replaced(reports)) {
    is_intact_without_records_ = false;
    spdlog::warn("another store has replaced this one, so it catches up like an empty one");
    record_.fingerprint.reset();
    write_record();
  }

  auto intact_count = static_cast<size_t>(std::ranges::count_if(reports, [this](const OriginReport& report) {
    return report.status.state >= VoterState::kIntact &&
           (record_.fingerprint || get_member_id(report) != record_.member_ids.front());
  }));
  const auto current_count = static_cast<size_t>(std::ranges::count(
      reports, VoterState::kCurrent, [](const OriginReport& report) { return report.status.state; }));
  // Without a witness, a store that has not caught up since its start may be a snapshot, which looks intact.
  // Fewer than half of the stores are.
  // A witness from an earlier mount counts only beside origins that have caught up, because one that was down
  // can have missed a run that has written no witness.
  const bool is_own_store_proven =
      witness_proof_ == WitnessProof::kRemounted && current_count + 1 >= get_read_quorum(origin_count);
  auto unproven_count = static_cast<size_t>(std::ranges::count_if(reports, [&](const OriginReport& report) {
    return is_unproven(report) && !(is_own_store_proven && report.origin_id == node_id_);
  }));
  if (is_intact_without_records_ && intact_count > 0) {
    ++intact_count;
    if (witness_proof_ != WitnessProof::kComplete && !is_own_store_proven) ++unproven_count;
  }
  const auto count_reliable_stores = [&](size_t store_count) {
    return intact_count - std::min({unproven_count, intact_count, (store_count - 1) / 2});
  };
  // The origins that have not restarted yet still count one that the operator has retired.
  const bool reaches_all_remaining_origins = record_.configured_count != previous_configured_count_ &&
                                             record_.origin_count < previous_origin_count_ &&
                                             reports.size() == record_.origin_count;
  const size_t reliable_count =
      reaches_all_remaining_origins ? intact_count : count_reliable_stores(origin_count);
  // Either a report comes from every majority that has committed something, or no other store is left.
  const bool has_every_commit =
      reliable_count >= get_read_quorum(origin_count) || reports.size() == origin_count;
  const bool had_to_recover = std::exchange(needs_recovery_, false);
  if (!has_every_commit || reports.size() < get_majority(origin_count)) {
    wait_reason_ =
        fmt::format("it reaches {} of {} origins, of which {} have an intact store and {} have caught up",
                    reports.size(), origin_count, intact_count, current_count);
    return;
  }
  // An original store shows that not all have been restored, although it is damaged or counts as replaced.
  if (intact_count == 0 && (is_original_store_ ? writer_->get_lost_file_count() > 0 && is_history_reported_
                                               : has_voted_record())) {
    require_recovery(had_to_recover, "no origin has an intact store");
    return;
  }
  for (const OriginReport& report : reports)
    record_.max_round = std::max(record_.max_round, report.status.max_round);
  const size_t store_count = std::max(origin_count, previous_origin_count_);
  if (count_reliable_stores(store_count) >= get_read_quorum(store_count) || !has_history(reports)) {
    store_logs(origin_count, reports);
    return;
  }
  decide_epoch_skip(now, reports, origin_count, intact_count, unix_time, had_to_recover);
}

void Membership::decide_epoch_skip(TimePoint now, std::span<const OriginReport> reports, size_t origin_count,
                                   size_t intact_count, uint64_t unix_time, bool had_to_recover) {
  // If a majority of the stores is lost, it can have had the record of a vote that the others still have.
  const LostChanges::VoteRule vote_rule = intact_count >= get_read_quorum(origin_count)
                                              ? LostChanges::VoteRule::kExplainsReport
                                              : LostChanges::VoteRule::kIgnored;
  if (const std::optional<std::string> name = find_overruled_name(vote_rule)) {
    require_recovery(had_to_recover, fmt::format("a router has a change of {} that no store has", *name));
  } else if (!lost_changes_->wait_for_reports()) {
    wait_reason_ = "too few stores are intact, so it waits for the reports of the routers";
  } else if (skip_to_new_epoch(now, reports, unix_time)) {
    store_logs(origin_count);
  }
}

void Membership::require_recovery(bool is_logged, std::string reason) {
  needs_recovery_ = true;
  wait_reason_ = std::move(reason) + "; run `rankcast recover-history`";
  if (!is_logged) spdlog::warn("the origin serves, but accepts no change: {}", wait_reason_);
}

std::optional<std::string> Membership::find_overruled_name(LostChanges::VoteRule vote_rule) {
  const bool has_epochs = has_voted_record();
  for (const RecordPointer& record : lost_changes_->list_records(vote_rule)) {
    // A new name of an earlier epoch was lost before that epoch started.
    if (routing_->get_catalog().get_records(record->get_name()).find_current_record() ||
        (has_epochs && get_epoch(record->sequence_number) >= get_epoch(record_.max_round)))
      return record->get_name();
  }
  return std::nullopt;
}

TimePoint Membership::outnumber_lost_changes(TimePoint now, uint64_t unix_time) {
  if (checked_lost_revision_ == lost_changes_->get_revision()) return kNoDeadline;
  if (now < next_lost_check_time_) return next_lost_check_time_;
  next_lost_check_time_ = now + kLostChangeCheckInterval;
  std::vector<RecordPointer> records = lost_changes_->list_records();
  checked_lost_revision_ = lost_changes_->get_revision();
  const auto is_harmless = [this](const RecordPointer& record) {
    return get_epoch(record->sequence_number) < get_epoch(record_.max_round) ||
           get_epoch(record->sequence_number) >= kMaxEpoch || !lost_changes_->is_lost(*record);
  };
  std::erase_if(records, [&](const RecordPointer& record) {
    return is_harmless(record) ||
           (outnumbering_epochs_.contains(record->get_name()) &&
            !routing_->get_catalog().get_records(record->get_name()).find_current_record());
  });
  if (records.empty()) return kNoDeadline;
  routing_->read_logs(now, [=, this](TimePoint /*now*/, std::span<const OriginReport> reports, bool is_last) {
    if (!has_read_quorum(reports)) {
      if (is_last) checked_lost_revision_ = 0;
      return is_last;
    }
    // No epoch is used before its second has passed; see skip_to_new_epoch().
    const uint64_t clock_epoch =
        std::max<uint64_t>(get_median_time(reports).value_or(unix_time) / 1'000'000, 1) - 1;
    for (const RecordPointer& record : records) {
      if (is_harmless(record)) continue;
      const std::string& name = record->get_name();
      uint64_t& epoch = outnumbering_epochs_[name];
      epoch = std::max({epoch, get_epoch(record->sequence_number) + 1, clock_epoch});
      if (!routing_->get_catalog().get_records(name).find_current_record()) continue;
      spdlog::warn("a router has a change of {} that no store has; see `rankcast recover-history --dry-run`",
                   name);
      prepare_change(name);
    }
    return true;
  });
  return now;
}

bool Membership::skip_to_new_epoch(TimePoint now, std::span<const OriginReport> reports, uint64_t unix_time) {
  if (new_epoch_time_ == kNoDeadline) {
    spdlog::warn("too few stores are intact to show every committed change, so sequence numbers skip ahead");
    new_epoch_ =
        std::max(get_epoch(record_.max_round) + 1, get_median_time(reports).value_or(unix_time) / 1'000'000);
    new_epoch_time_ = now + 1s;
  }
  if (now < new_epoch_time_) return false;
  // Publishers take the epoch from the round.
  record_.max_round = std::max(record_.max_round, new_epoch_ * kSlotsPerEpoch);
  return true;
}

void Membership::begin_recovery() {
  if (phase_ != Phase::kReadingLogs) return;
  record_.fingerprint.reset();
  is_original_store_ = is_intact_without_records_ = false;
  write_record();
}

void Membership::prepare_change(const std::string& name) {
  const auto epoch = outnumbering_epochs_.extract(name);
  if (epoch && epoch.mapped() > get_epoch(record_.max_round))
    start_epoch(epoch.mapped(), record_.origin_count);
}

void Membership::start_epoch(uint64_t epoch, size_t origin_count) {
  spdlog::info("starting epoch {}", epoch);
  record_.max_round = std::max(record_.max_round, epoch * kSlotsPerEpoch);
  initial_round_ = std::max(initial_round_, epoch * kSlotsPerEpoch);
  phase_ == Phase::kReadingLogs ? store_logs(origin_count) : write_record();
}

bool Membership::has_outdated_count(std::span<const OriginReport> reports) const {
  if (phase_ != Phase::kReadingLogs || record_.fingerprint || record_.configured_count == 0 ||
      record_.origin_count <= record_.configured_count || record_.origin_count != previous_origin_count_ ||
      reports.size() > record_.configured_count)
    return false;
  uint16_t intact_origin_count = 0;
  for (const OriginReport& report : reports) {
    if (report.status.state >= VoterState::kIntact)
      intact_origin_count = std::max(intact_origin_count, report.status.origin_count);
  }
  return intact_origin_count > 0 && intact_origin_count <= record_.configured_count;
}

bool Membership::has_voted_record() const {
  const std::vector<RecordPointer> records = routing_->get_catalog().list_records();
  return (records.empty() && is_history_reported_) ||
         std::ranges::any_of(records, [](const RecordPointer& record) { return !is_migrated(*record); });
}

bool Membership::is_unproven(const OriginReport& report) const {
  const VoterStatus& status = report.status;
  // A store that this one does not list may have been replaced without knowing it.
  if (record_.member_ids.size() >= record_.origin_count &&
      std::ranges::count(record_.member_ids, get_member_id(report)) == 0)
    return status.state >= VoterState::kIntact;
  return status.state == VoterState::kIntact && status.replicated_version != kWitnessedVersion;
}

bool Membership::has_history(std::span<const OriginReport> reports) const {
  const auto is_restored = [](const OriginReport& report) {
    return report.status.state == VoterState::kIncomplete && report.status.max_round > 0;
  };
  const Catalog& catalog = routing_->get_catalog();
  return is_history_reported_ || std::ranges::any_of(reports, is_restored) ||
         std::ranges::any_of(catalog.list_names(), [&](const std::string& name) {
           return !catalog.get_records(name).get_records().empty();
         });
}

void Membership::update_members(std::span<const OriginReport> reports) {
  std::set<MemberId> running_ids;
  for (const OriginReport& report : reports) {
    // A replaced store must not become a member before it has learned that it is not intact.
    const bool may_be_replaced =
        report.status.state == VoterState::kIntact ||
        (phase_ == Phase::kReadingLogs && reports.size() < record_.origin_count && is_unproven(report));
    if (!may_be_replaced || std::ranges::count(record_.member_ids, get_member_id(report)) > 0) {
      running_ids.insert(get_member_id(report));
    } else {
      has_unregistered_origin_ = true;
    }
  }
  std::vector<MemberId>& member_ids = record_.member_ids;
  running_ids.erase(member_ids.front());
  std::erase_if(member_ids, [&](MemberId member_id) { return running_ids.contains(member_id); });
  member_ids.insert(member_ids.begin() + 1, running_ids.begin(), running_ids.end());
  member_ids.resize(
      std::min(member_ids.size(), std::max<size_t>(record_.origin_count, running_ids.size() + 1)));
  for (const OriginReport& report : reports) {
    if (running_ids.contains(get_member_id(report)))
      member_ids_by_run_[report.origin_id] = get_member_id(report);
    if (reports.size() >= record_.origin_count) replaced_run_ids_.erase(report.origin_id);
  }
  // A store that has restarted has a new node ID, and learns at its start whether it has been replaced.
  std::erase_if(member_ids_by_run_, [&](const auto& item) {
    const auto has_restarted = [&](const OriginReport& report) {
      return get_member_id(report) == item.second && report.origin_id != item.first;
    };
    if (std::ranges::count(member_ids, item.second) > 0) return std::ranges::any_of(reports, has_restarted);
    // Without a count, the list has only the running origins. A surplus one would pass for a count of 1.
    if (record_.origin_count > 0) replaced_run_ids_.insert(item.first);
    return true;
  });
  write_record();
}

bool Membership::is_replaced(std::span<const OriginReport> reports) const {
  return std::ranges::any_of(reports, [this](const OriginReport& report) {
    const VoterStatus& status = report.status;
    return status.state >= VoterState::kIntact && status.member_ids.size() >= status.origin_count &&
           std::ranges::count(status.member_ids, record_.member_ids.front()) == 0;
  });
}

void Membership::found_network(size_t founder_count) {
  if (phase_ == Phase::kReadingLogs && get_status().state == VoterState::kEmpty) store_logs(founder_count);
}

void Membership::store_logs(size_t origin_count, std::span<const OriginReport> reliable_reports) {
  phase_ = Phase::kStoringLogs;
  if (record_.origin_count == 0) raise_origin_count(origin_count);
  handle_catch_up_(reliable_reports);
}

void Membership::raise_origin_count(size_t origin_count) {
  if (origin_count <= record_.origin_count) return;
  if (record_.configured_count > 0) {
    spdlog::warn("{} origins are running, so a majority of them is required although --origin-count is {}",
                 origin_count, record_.configured_count);
  }
  record_.origin_count = static_cast<uint16_t>(origin_count);
  write_record();
}

void Membership::reserve_round(uint64_t round) {
  if (round <= record_.max_round) return;
  record_.max_round = round + kRoundBlockSize;
  write_record();
}

void Membership::write_record() {
  MembershipRecord record = record_;
  if (is_intact_without_records_ && routing_->get_catalog().get_name_count() == 0)
    record.fingerprint = fingerprint_;
  if (is_original_store_ && !record.fingerprint) record.fingerprint = compute_sha256(fingerprint_);
  // A restart before the end of the catch-up must see the lower count as a change again.
  if (phase_ < Phase::kStoringMembership && record.origin_count < previous_origin_count_) {
    record.origin_count = static_cast<uint16_t>(previous_origin_count_);
    record.configured_count = previous_configured_count_;
  }
  writer_->write_record(record,
                        [this, round = record_.max_round, has_fingerprint = record.fingerprint.has_value()] {
                          durable_round_ = round;
                          has_durable_fingerprint_ = has_fingerprint;
                        });
}

VoterStatus Membership::get_status() const {
  VoterState state = record_.fingerprint ? VoterState::kIntact : VoterState::kIncomplete;
  if (!record_.fingerprint && is_new_store_ && !is_history_reported_ &&
      routing_->get_catalog().get_name_count() == 0)
    state = VoterState::kEmpty;
  if (phase_ == Phase::kCurrent) state = VoterState::kCurrent;
  const auto origin_count = static_cast<uint16_t>(record_.origin_count + (has_surplus_origin_ ? 1 : 0));
  return {state, is_discovering_, origin_count, record_.max_round, record_.member_ids};
}

Result<> Membership::check_current() const {
  if (phase_ == Phase::kCurrent) return {};
  if (phase_ == Phase::kReadingLogs)
    return make_error(ErrorCode::kUnavailable, "has not caught up: {}", wait_reason_);
  const std::string& error_message = writer_->get_last_error_message();
  return make_error(ErrorCode::kUnavailable, "has not caught up: {}",
                    error_message.empty() ? "it is storing the records of the other origins" : error_message);
}

}  // namespace rankcast
