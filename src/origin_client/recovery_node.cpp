#include "origin_client/recovery_node.hpp"

namespace rankcast {

RecoveryNode::RecoveryNode(RecoveryOptions options)
    : options_(std::move(options)),
      faces_(options_.faces),
      origins_(faces_, options_.origins),
      routing_(faces_, *this, {}) {
  faces_.add_listener(*this);
}

void RecoveryNode::handle_face_down(TimePoint /*now*/, FaceId face_id) {
  const auto sessions = origins_.get_sessions();
  const auto session = std::ranges::find(sessions, face_id, &OriginSession::face_id);
  if (result_ || session == sessions.end()) return;
  has_lost_session_ = true;
  result_ =
      make_error(ErrorCode::kUnavailable,
                 "cannot recover the history: the session with origin {} has ended\n  it is safe to run the "
                 "same command again",
                 session->label);
  faces_.close_all_faces();
}

Error RecoveryNode::describe_failure() const {
  const bool has_silent_origin =
      std::ranges::any_of(origins_.get_sessions(), [](const OriginSession& session) {
        return !session.has_ended() && session.face.state != FaceState::kUp;
      });
  return {origins_.get_failure_code(),
          fmt::format("cannot recover the history: not every origin has confirmed{}\n  {}",
                      origins_.format_statuses(),
                      has_silent_origin && options_.allows_missing_origins
                          ? "run the command again without the --origin of each origin that does not respond"
                          : "it is safe to run the same command again")};
}

TimePoint RecoveryNode::poll(TimePoint now, DatagramSink& sink) {
  if (result_) return faces_.poll(now, sink);
  if (!std::exchange(has_started_, true))
    origins_.send_request(now, RecoveryQuery{.is_dry_run = options_.is_dry_run});
  const TimePoint deadline = std::min(origins_.poll(now), routing_.poll(now));
  const auto sessions = origins_.get_sessions();
  if (std::ranges::all_of(sessions, [](const auto& session) { return session.replies.is_confirmed; })) {
    advance_recovery(now);
  } else if (now >= origins_.get_progress_time() + options_.timeout ||
             std::ranges::any_of(sessions,
                                 [](const auto& session) { return session.replies.rejection.has_value(); })) {
    result_ = tl::unexpected(describe_failure());
  }
  if (result_) faces_.close_all_faces();
  return std::min(deadline, faces_.poll(now, sink));
}

void RecoveryNode::advance_recovery(TimePoint now) {
  if (!plan_) {
    if (const std::string after_name = collect_rows(); !after_name.empty()) {
      origins_.send_request(now, RecoveryQuery{after_name, options_.is_dry_run});
      return;
    }
    if (const Result<> result = prepare_requests(); !result) {
      result_ = make_error(result.error().code, "cannot recover the history: {}", result.error().message);
      return;
    }
  }
  if (requests_.empty() || options_.is_dry_run) {
    result_ = plan_;
  } else {
    origins_.send_request(now, requests_.front());
    requests_.pop_front();
  }
}

std::string RecoveryNode::collect_rows() {
  std::string after_name;
  for (const OriginSession& session : origins_.get_sessions()) {
    for (const RecoveryRow& row : session.replies.recovery_rows) evidence_.add_row(row);
    const std::vector<std::string>& router_names = session.replies.recovery_page.unheard_router_names;
    unheard_router_names_.insert(router_names.begin(), router_names.end());
    const std::string& last_name = session.replies.recovery_page.last_name;
    if (!last_name.empty() && (after_name.empty() || last_name < after_name)) after_name = last_name;
  }
  return after_name;
}

Result<> RecoveryNode::prepare_requests() {
  std::map<StoreId, RecoveryPage> pages;
  for (const OriginSession& session : origins_.get_sessions())
    pages.emplace(session.replies.store_id.value_or(StoreId{}), session.replies.recovery_page);
  size_t origin_count = pages.size();
  size_t intact_count = 0;
  uint64_t min_round_epoch = UINT64_MAX;
  uint64_t max_round_epoch = 0;
  std::vector<OriginReport> reports;
  for (const auto& [store_id, page] : pages) {
    origin_count = std::max<size_t>(origin_count, page.origin_count);
    if (page.is_store_intact) ++intact_count;
    min_round_epoch = std::min(min_round_epoch, page.epoch);
    max_round_epoch = std::max(max_round_epoch, page.epoch);
    reports.push_back({.status = {.unix_time = page.unix_time}});
  }
  const bool is_voting = intact_count >= get_read_quorum(origin_count);
  // Emptied stores start a new network unless a router reports a record first. That network needs an epoch
  // too.
  if (is_voting && (evidence_.has_stored_record() || min_round_epoch > 0))
    return pages.size() < origin_count ? Result<>{} : check_no_missing_record(max_round_epoch);
  if (pages.size() < (options_.allows_missing_origins ? get_majority(origin_count) : origin_count)) {
    if (pages.size() < origins_.get_sessions().size()) {
      return make_error(ErrorCode::kUnavailable,
                        "--origin names only {} different stores of {}{}\n  if one backup is restored to "
                        "several origins, stop the further ones, delete their STORE/identity and start them",
                        pages.size(), origin_count, origins_.format_statuses());
    }
    return make_error(
        ErrorCode::kUnavailable,
        "--origin names {} of the {} origins, and the others can have later changes\n  name all "
        "of them, or a majority with --allow-missing-origins",
        pages.size(), origin_count);
  }
  const uint64_t unix_time = get_median_time(reports).value_or(0);
  // A lost epoch that nobody reports is in the past, because a restored origin answers only after a delay.
  const uint64_t epoch =
      std::max(std::max(evidence_.get_highest_epoch(), max_round_epoch) + 1, unix_time / 1'000'000);
  if (epoch > kMaxEpoch)
    return make_error(ErrorCode::kOther, "the epoch {} exceeds the limit of {}", epoch, kMaxEpoch);
  Result<RecoveryPlan> plan = plan_recovery(evidence_, epoch, unix_time, options_.private_keys);
  RANKCAST_RETURN_IF_ERROR(plan);
  plan_ = std::move(*plan);
  // Only a vote may add a record now. Empty stores could import nothing but the tombstones of absent names.
  if (is_voting) plan_ = RecoveryPlan{.epoch = epoch, .lost_records = plan_->lost_records};
  if (!plan_->overruled_records.empty() && !options_.is_dry_run && !options_.skips_untrusted_changes) {
    const NameRecord& record = *plan_->overruled_records.front();
    return make_error(
        ErrorCode::kUntrusted,
        "a router has a later change of {}, but no origin trusts its key {}\n  add that key to the "
        "origins' trust and to --key, or undo such changes with --skip-untrusted-changes",
        record.get_name(), format_hex(record.get_ordering_key().bytes));
  }
  options_.handle_plan(*plan_);
  requests_.emplace_back(RecoveredRecords{});  // Marks the stores, before any of them changes.
  for (const NameRecord& record : plan_->switches) requests_.emplace_back(ScheduledSwitch{record});
  queue_records(plan_->channel_records);
  queue_records(plan_->other_records);
  const Signer signer(options_.private_keys.front());
  requests_.emplace_back(sign_statement(
      EpochStart{epoch, static_cast<uint16_t>(origin_count), signer.get_public_key()}, signer));
  return {};
}

Result<> RecoveryNode::check_no_missing_record(uint64_t min_epoch) const {
  const RecordPointer record = evidence_.find_missing_record(min_epoch);
  if (!record) return {};
  return make_error(
      ErrorCode::kConflict,
      "the stores look intact, but a router has a record of {} that they lack\n  if they were emptied "
      "or are snapshots, stop all origins, delete STORE/fingerprint, start them and repeat the command",
      record->get_name());
}

void RecoveryNode::queue_records(std::span<const RecoveredRecord> records) {
  while (!records.empty()) {
    const auto batch = records.first(std::min(records.size(), kMaxRecoveredRecordCount));
    requests_.emplace_back(RecoveredRecords{{batch.begin(), batch.end()}});
    records = records.subspan(batch.size());
  }
}

}  // namespace rankcast
