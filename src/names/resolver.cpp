#include "names/resolver.hpp"

#include <utility>

#include "names/catalog_listing.hpp"

namespace rankcast {
namespace {

/// An error without a trusted signature must last this long to end a running fetch, so that the fetch can try
/// its alternate routers and backup paths first.
constexpr Duration kUnsignedErrorDelay = 1500ms;

bool shows_content(const DirectoryReply& reply, const Manifest& manifest) {
  return std::ranges::any_of(
      reply.rows, [&](const DirectoryRow& row) { return row.record.has_content(manifest.content_id); });
}

}  // namespace

void Resolver::resolve_name(const ContentReference& reference, ManifestHandler handler,
                            ResolveOptions options) {
  start_operation(DirectoryOperation::kResolve, reference, std::move(handler), std::move(options));
}

void Resolver::describe_name(const ContentReference& reference, ListingHandler handler) {
  const auto list_publications = [this](const std::shared_ptr<const Manifest>& /*first_manifest*/) {
    std::vector<PublicationInfo> publications;
    for (const auto& manifest : records_.list_manifests())
      publications.push_back({*manifest, holders_[manifest->content_id]});
    if (const RecordPointer record = records_.find_channel_record())
      publications.front().channel = {record->get_name(), record->sequence_number,
                                      record->get_publisher_key()};
    return publications;
  };
  start_operation(DirectoryOperation::kDescribe, reference,
                  [list_publications, handler = std::move(handler)](TimePoint now, const auto& result) {
                    handler(now, result.map(list_publications));
                  },
                  {.embargo_policy = EmbargoPolicy::kAccept});
}

void Resolver::start_operation(DirectoryOperation operation, const ContentReference& reference,
                               ManifestHandler handler, ResolveOptions options) {
  start_request({.operation = operation, .reference = reference});
  handler_ = std::move(handler);
  options_ = std::move(options);
  records_ = ResolutionRecords(reference);
  saved_sequence_number_ = 0;
  saved_version_ = {};
  state_result_ = {};
  holders_.clear();
  is_accepted_.clear();
  outranking_record_.reset();
  awaited_content_id_.reset();
  newest_manifest_ = delivered_manifest_ = nullptr;
  error_time_ = kNoDeadline;
  is_record_confirmed_ = was_waiting_ = false;
  mirror_support_ = MirrorSupport::kNone;
  load_channel_records();
}

void Resolver::load_channel_records() {
  if (!options_.load_channel_records) return;
  const std::string name = get_request().reference.name;
  const uint64_t previous_number = records_.get_records(name).get_sequence_number();
  state_result_ = options_.load_channel_records().map([&](const std::vector<NameRecord>& saved_records) {
    for (const NameRecord& record : saved_records) std::ignore = accept_record(record, name);
  });
  if (!state_result_) is_record_confirmed_ = false;
  if (records_.get_records(name).get_sequence_number() != previous_number) {
    saved_sequence_number_ = records_.get_records(name).get_sequence_number();
  } else if (!load_target_records()) {
    return;
  }
  newest_manifest_ = nullptr;
  is_record_confirmed_ = false;
  has_restarted_request_ = true;
  start_request(get_request());  // The replies so far were checked against an older record.
}

// NOLINTNEXTLINE(misc-no-recursion): the record of a target has no target.
bool Resolver::load_target_records() {
  const ChannelPointer* pointer = records_.get_records(get_request().reference.name).find_channel_pointer();
  if (!options_.load_version_records || pointer == nullptr) return false;
  const std::string name = pointer->target.name;
  const uint64_t previous_number = records_.get_records(name).get_sequence_number();
  for (const NameRecord& record : options_.load_version_records(name))
    std::ignore = accept_record(record, name);
  if (records_.get_records(name).get_sequence_number() == previous_number) return false;
  saved_version_ = {name, records_.get_records(name).get_sequence_number()};
  return true;
}

Result<> Resolver::accept_rows(const DirectoryReply& reply) {
  ContentReference reference = get_request().reference;
  Result<> result =
      make_error(ErrorCode::kUntrusted, "the reply has no manifest of {}", to_string(reference));
  bool has_accepted_row = false;
  for (const auto& [record, holders] : reply.rows) {
    const Manifest* manifest = record.get_manifest();
    const ChannelPointer* pointer = record.get_channel_pointer();
    if (Result<> row_result = accept_record(record, reference.name); !row_result) {
      result = std::move(row_result);
      if (pointer != nullptr) break;
    } else if (pointer != nullptr && matches_reference(*pointer, get_request().reference)) {
      reference = pointer->target;  // The target's rows follow.
    } else if (manifest != nullptr && matches_reference(*manifest, reference)) {
      has_accepted_row = true;
      is_accepted_[manifest->content_id] = reply.status == DirectoryStatus::kOk;
      if (reply.freshness == Freshness::kConfirmed || !holders_.contains(manifest->content_id))
        holders_[manifest->content_id] = holders;
    } else if (reply.status == DirectoryStatus::kNotFound) {
      has_accepted_row = true;
    }
  }
  const auto manifests = records_.list_manifests();
  newest_manifest_ = manifests.empty() ? nullptr : manifests.front();
  return has_accepted_row ? check_channel_version(reply) : result;
}

Result<> Resolver::accept_mirror_records(std::span<const NameRecord> records) {
  ContentReference reference = get_request().reference;
  Result<> result;
  for (const NameRecord& record : records) {
    if (result) result = accept_record(record, reference.name);
    const uint64_t newest_version = records_.get_records(reference.name).get_sequence_number();
    if (result && record.sequence_number < newest_version)
      result = make_error(ErrorCode::kUnavailable,
                          "the mirror has version {} of {}, but this client has seen version {}",
                          record.sequence_number, reference.name, newest_version);
    if (const ChannelPointer* pointer = record.get_channel_pointer()) reference = pointer->target;
  }
  const auto manifests = records_.list_manifests();
  const auto previous_manifest =
      std::exchange(newest_manifest_, manifests.empty() ? nullptr : manifests.front());
  has_mirror_change_ |= newest_manifest_ != previous_manifest;
  if (!result || (newest_manifest_ && records.back().has_content(newest_manifest_->content_id)))
    return result;
  return make_error(ErrorCode::kUnavailable, "the mirror has another content than {}", to_string(reference));
}

void Resolver::set_mirror_support(MirrorSupport support) {
  has_mirror_change_ |= std::exchange(mirror_support_, support) != support;
}

std::optional<ErrorCode> Resolver::find_authoritative_refusal() const {
  for (const auto& [face_id, path] : get_paths()) {
    if (!path.reply || !is_path_responsive(face_id)) continue;
    const DirectoryReply& reply = *path.reply;
    if (reply.status == DirectoryStatus::kNotEntitled) return ErrorCode::kNotEntitled;
    if (reply.status == DirectoryStatus::kUntrusted && reply.freshness == Freshness::kConfirmed &&
        (reply.rows.empty() || !is_refused_only_by_server(reply.rows.back().record)))
      return ErrorCode::kUntrusted;
  }
  return std::nullopt;
}

bool Resolver::has_final_answer(TimePoint now) const {
  return std::ranges::any_of(get_paths(), [&](const auto& item) {
    return item.second.reply && (item.second.has_final_reply || now >= get_answer_deadline());
  });
}

bool Resolver::has_outdated_row(std::span<const DirectoryRow> rows) const {
  return std::ranges::any_of(rows, [this](const DirectoryRow& row) {
    return row.record.sequence_number < records_.get_records(row.record.get_name()).get_sequence_number();
  });
}

// NOLINTNEXTLINE(misc-no-recursion): see load_target_records().
Result<> Resolver::accept_record(NameRecord record, const std::string& expected_name) {
  if (record.get_name() != expected_name)
    return make_error(ErrorCode::kUntrusted, "the server sent the manifest of {}",
                      to_string(record.get_reference()));
  RANKCAST_RETURN_IF_ERROR(verify_key(record.get_publisher_key(), expected_name));
  // Anyone can sign a sequence number for an old change, so an untrusted one counts as the lowest.
  if (Result<> trust = verify_key(record.get_ordering_key(), expected_name); !trust) {
    if (record.get_channel_pointer() != nullptr) return trust;
    record = {.change = std::move(record.change)};
  }
  const auto is_equal = [&](const RecordPointer& other) { return *other == record; };
  if (std::ranges::any_of(records_.get_records(expected_name).get_records(), is_equal)) return {};
  if (!has_valid_signatures(record, RecordStage::kCommitted))
    return make_error(ErrorCode::kUntrusted, "the record of {} has an invalid signature", expected_name);
  const auto added_record = std::make_shared<const NameRecord>(std::move(record));
  records_.add_record(added_record);
  if (records_.find_channel_record() == added_record) load_target_records();
  return {};
}

Result<> Resolver::check_channel_version(const DirectoryReply& reply) const {
  const NameRecord& record = reply.rows.front().record;
  const uint64_t newest_version = records_.get_records(record.get_name()).get_sequence_number();
  if (record.get_channel_pointer() == nullptr || record.sequence_number >= newest_version) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the server has version {} of the channel, but this client has seen version {}",
                    record.sequence_number, newest_version);
}

TimePoint Resolver::report_result(TimePoint now) {
  has_mirror_change_ = false;
  if (state_result_) save_channel_record();
  if (state_result_) save_version_record();
  if (std::exchange(has_restarted_request_, false)) return now;  // The next poll has the paths again.
  update_outranking_record();
  if (std::exchange(was_waiting_, is_waiting()) || was_waiting_) wait_end_time_ = now;
  if (is_waiting()) repeat_unconfirmed_requests(now);
  const TimePoint answer_deadline = get_answer_deadline();
  const bool have_paths_answered = mirror_support_ == MirrorSupport::kFinal ||
                                   (now >= answer_deadline && mirror_support_ != MirrorSupport::kPending);
  const bool is_deliverable =
      newest_manifest_ && !is_contradicted(*newest_manifest_) && !is_waiting() && !is_blocked_by_embargo();
  is_record_confirmed_ = is_deliverable && have_paths_answered && !outranking_record_;
  if (const std::optional<Error> error = find_error(now, have_paths_answered)) {
    is_record_confirmed_ = false;
    end_request();
    std::exchange(handler_, nullptr)(now, tl::unexpected(*error));
  } else if (get_request().operation == DirectoryOperation::kDescribe && is_record_confirmed_) {
    end_request();
    std::exchange(handler_, nullptr)(now, newest_manifest_);
  } else if (get_request().operation == DirectoryOperation::kResolve && is_deliverable &&
             (newest_manifest_ != delivered_manifest_ || awaited_content_id_)) {
    awaited_content_id_.reset();
    delivered_manifest_ = newest_manifest_;
    handler_(now, newest_manifest_);
  } else {
    return std::min(error_time_,
                    have_paths_answered || now >= answer_deadline ? kNoDeadline : answer_deadline);
  }
  return now;
}

bool Resolver::is_blocked_by_embargo() const {
  return newest_manifest_ && newest_manifest_->is_embargoed() &&
         (options_.embargo_policy == EmbargoPolicy::kFail ||
          options_.embargo_policy == EmbargoPolicy::kWait ||
          newest_manifest_->content_id == awaited_content_id_);
}

bool Resolver::is_waiting() const {
  const RecordPointer channel_record = records_.find_channel_record();
  return (channel_record && channel_record->sequence_number <= options_.after_channel_version) ||
         (is_blocked_by_embargo() && options_.embargo_policy != EmbargoPolicy::kFail);
}

Resolution Resolver::get_resolution() const {
  const RecordPointer channel_record = records_.find_channel_record();
  const std::optional<ContentReference> withdrawn =
      newest_manifest_ ? std::nullopt : find_withdrawn_reference();
  uint64_t sequence_number = withdrawn ? records_.get_records(withdrawn->name).get_sequence_number() : 0;
  if (newest_manifest_) sequence_number = records_.get_records(newest_manifest_->name).get_sequence_number();
  return {newest_manifest_, channel_record ? channel_record->sequence_number : 0, is_waiting(),
          wait_end_time_, sequence_number};
}

std::optional<ContentReference> Resolver::find_withdrawn_reference() const {
  if (!records_.find_withdrawal_reason()) return std::nullopt;
  const ContentReference& reference = get_request().reference;
  return records_.get_records(reference.name).follow_channel(reference);
}

void Resolver::save_channel_record() {
  const RecordSet& records = records_.get_records(get_request().reference.name);
  const bool has_been_channel = saved_sequence_number_ > 0 || records.find_channel_pointer() != nullptr;
  if (!options_.save_channel_record || !(has_been_channel || options_.saves_any_record) ||
      records.get_sequence_number() <= saved_sequence_number_)
    return;
  saved_sequence_number_ = records.get_sequence_number();
  state_result_ = options_.save_channel_record(*records.find_current_record());
  if (state_result_) load_channel_records();
}

void Resolver::save_version_record() {
  const ContentReference& reference = get_request().reference;
  const std::string name = records_.get_records(reference.name).follow_channel(reference).name;
  const RecordSet& records = records_.get_records(name);
  const uint64_t saved_number = std::max(name == reference.name ? saved_sequence_number_ : 0,
                                         name == saved_version_.first ? saved_version_.second : 0);
  if (!options_.save_version_record || records.get_sequence_number() <= saved_number) return;
  saved_version_ = {name, records.get_sequence_number()};
  options_.save_version_record(*records.find_current_record());
}

std::optional<Error> Resolver::find_path_error(TimePoint now) const {
  std::optional<Error> error = find_definite_error(now);
  // No mirror has support beside an authoritative refusal.
  if (error && error->code == ErrorCode::kUntrusted && mirror_support_ != MirrorSupport::kNone) error.reset();
  return error;
}

std::optional<Error> Resolver::find_error(TimePoint now, bool have_paths_answered) {
  if (!state_result_) return state_result_.error();
  if (newest_manifest_) {
    if (std::optional<Error> error = check_token_prefix(newest_manifest_->name)) return error;
  }
  // A launcher that waits for the next version must also see the rollback that follows a withdrawal.
  if (is_waiting() && !newest_manifest_) return std::nullopt;
  // A router can replay both a manifest and its withdrawal, although the name has been published again.
  const bool is_withdrawal_accepted = has_denial() || (delivered_manifest_ && !requires_denial_proof());
  if (!newest_manifest_ && have_paths_answered && is_withdrawal_accepted) {
    if (const std::optional<std::string> reason = records_.find_withdrawal_reason())
      return describe_error({ErrorCode::kNotFound, *reason});
  }
  std::optional<Error> error = find_path_error(now);
  Duration error_delay = delivered_manifest_ || is_waiting() ? kUnsignedErrorDelay : 0s;
  if (!error && outranking_record_) {
    repeat_unconfirmed_requests(now);
    if (outranking_record_->error.code != ErrorCode::kUnavailable)
      error = describe_error(outranking_record_->error);
    error_delay = kDenialConfirmationTime;
  } else if (!error && (have_paths_answered || error_time_ != kNoDeadline) && is_blocked_by_embargo() &&
             !is_waiting()) {
    error = {ErrorCode::kUntrusted,
             fmt::format("{} is {}\n  use --preload to download it now, or --wait to wait for the release",
                         newest_manifest_->name, describe_embargo(*newest_manifest_->embargo))};
    error_delay = is_confirmed_by_origins() ? 0s : kUnsignedErrorDelay;
  }
  error_time_ = error ? std::min(error_time_, now + error_delay) : kNoDeadline;
  return now >= error_time_ ? error : std::nullopt;
}

void Resolver::update_outranking_record() {
  const auto is_newer = [this](const std::string& name, uint64_t sequence_number) {
    const RecordSet& records = records_.get_records(name);
    return records.find_current_record() && sequence_number > records.get_sequence_number();
  };
  if (outranking_record_ &&
      !(newest_manifest_ && is_newer(outranking_record_->name, outranking_record_->sequence_number)))
    outranking_record_.reset();
  if (!newest_manifest_) return;
  for (const auto& [face_id, path] : get_paths()) {
    if (!path.reply) continue;
    const bool has_content = shows_content(*path.reply, *newest_manifest_);
    if (has_content && path.reply->freshness == Freshness::kConfirmed) {
      outranking_record_.reset();
      return;
    }
    if (has_content || path.result) continue;
    for (const auto& [record, holders] : path.reply->rows) {
      if (is_newer(record.get_name(), record.sequence_number))
        outranking_record_ = {record.get_name(), record.sequence_number, path.result.error()};
    }
  }
}

bool Resolver::is_contradicted(const Manifest& manifest) const {
  if (mirror_support_ == MirrorSupport::kProvisional || mirror_support_ == MirrorSupport::kFinal)
    return false;
  bool has_contradiction =
      !is_accepted_.contains(manifest.content_id) || !is_accepted_.at(manifest.content_id);
  for (const auto& [face_id, path] : get_paths()) {
    if (!path.reply) continue;
    if (path.result && shows_content(*path.reply, manifest)) return false;
    has_contradiction |= !path.reply->rows.empty() || path.denial_deadline != kNoDeadline;
  }
  return has_contradiction;
}

}  // namespace rankcast
