#include "routing/resolver.hpp"

#include <utility>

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

void Resolver::resolve_name(const ContentReference& reference, ManifestHandler handler) {
  start_operation(DirectoryOperation::kResolve, reference, std::move(handler));
}

void Resolver::describe_name(const ContentReference& reference, ListingHandler handler) {
  const auto list_publications = [this](const std::shared_ptr<const Manifest>& /*first_manifest*/) {
    std::vector<PublicationInfo> publications;
    for (const auto& manifest : records_.list_manifests()) {
      if (matches_reference(*manifest, get_request().reference))
        publications.push_back({*manifest, holders_[manifest->content_id]});
    }
    return publications;
  };
  start_operation(DirectoryOperation::kDescribe, reference,
                  [list_publications, handler = std::move(handler)](TimePoint now, const auto& result) {
                    handler(now, result.map(list_publications));
                  });
}

void Resolver::start_operation(DirectoryOperation operation, const ContentReference& reference,
                               ManifestHandler handler) {
  start_request({.operation = operation, .reference = reference});
  handler_ = std::move(handler);
  records_ = {};
  holders_.clear();
  outranking_error_.reset();
  newest_manifest_ = delivered_manifest_ = nullptr;
  error_time_ = kNoDeadline;
  is_record_confirmed_ = false;
}

Result<> Resolver::accept_rows(const DirectoryReply& reply) {
  const ContentReference& reference = get_request().reference;
  Result<> result =
      make_error(ErrorCode::kUntrusted, "the reply has no manifest of {}", to_string(reference));
  bool has_accepted_row = false;
  for (const auto& [record, holders] : reply.rows) {
    const Manifest* manifest = record.get_manifest();
    if (Result<> row_result = accept_record(record); !row_result) {
      result = std::move(row_result);
    } else if (manifest != nullptr && matches_reference(*manifest, reference)) {
      has_accepted_row = true;
      if (reply.freshness == Freshness::kConfirmed || !holders_.contains(manifest->content_id))
        holders_[manifest->content_id] = holders;
    } else if (reply.status == DirectoryStatus::kNotFound) {
      has_accepted_row = true;
    }
  }
  newest_manifest_ = records_.find_manifest(reference);
  return has_accepted_row ? Result<>{} : result;
}

Result<> Resolver::accept_record(NameRecord record) {
  const std::string& name = get_request().reference.name;
  if (record.get_name() != name)
    return make_error(ErrorCode::kUntrusted, "the server sent the manifest of {}",
                      to_string(record.get_reference()));
  RANKCAST_RETURN_IF_ERROR(verify_key(record.get_publisher_key(), name));
  // Anyone can sign a sequence number for an old change, so an untrusted one counts as the lowest.
  if (!verify_key(record.get_ordering_key(), name)) record = {.change = std::move(record.change)};
  const auto is_equal = [&](const RecordPointer& other) { return *other == record; };
  if (std::ranges::any_of(records_.get_records(), is_equal)) return {};
  if (!has_valid_signatures(record, RecordStage::kCommitted))
    return make_error(ErrorCode::kUntrusted, "the record of {} has an invalid signature", name);
  records_.add_record(std::make_shared<const NameRecord>(std::move(record)));
  return {};
}

TimePoint Resolver::report_result(TimePoint now) {
  update_outranking_error();
  const TimePoint answer_deadline = get_answer_deadline();
  const bool have_paths_answered = now >= answer_deadline;
  is_record_confirmed_ =
      newest_manifest_ && have_paths_answered && !is_contradicted(*newest_manifest_) && !outranking_error_;
  if (const std::optional<Error> error = find_error(now, have_paths_answered)) {
    is_record_confirmed_ = false;
    end_request();
    std::exchange(handler_, nullptr)(now, tl::unexpected(*error));
  } else if (get_request().operation == DirectoryOperation::kDescribe && is_record_confirmed_) {
    end_request();
    std::exchange(handler_, nullptr)(now, newest_manifest_);
  } else if (get_request().operation == DirectoryOperation::kResolve && newest_manifest_ &&
             newest_manifest_ != delivered_manifest_ && !is_contradicted(*newest_manifest_)) {
    delivered_manifest_ = newest_manifest_;
    handler_(now, newest_manifest_);
  } else {
    return std::min(error_time_, have_paths_answered ? kNoDeadline : answer_deadline);
  }
  return now;
}

std::optional<Error> Resolver::find_error(TimePoint now, bool have_paths_answered) {
  const auto is_denial = [](const auto& item) { return item.second.denial_deadline != kNoDeadline; };
  const bool is_withdrawn = !newest_manifest_ && !records_.get_records().empty();
  if (is_withdrawn && have_paths_answered &&
      (delivered_manifest_ || std::ranges::any_of(get_paths(), is_denial))) {
    return Error{ErrorCode::kNotFound, fmt::format("{} is not found: {}", to_string(get_request().reference),
                                                   records_.list_manifests().empty()
                                                       ? "the name was unpublished"
                                                       : "the name is published with different content")};
  }
  std::optional<Error> error = find_definite_error(now);
  Duration error_delay = delivered_manifest_ ? kUnsignedErrorDelay : 0s;
  if (!error && outranking_error_) {
    repeat_unconfirmed_requests(now);
    if (outranking_error_->code != ErrorCode::kUnavailable) error = describe_error(*outranking_error_);
    error_delay = kDenialConfirmationTime;
  }
  error_time_ = error ? std::min(error_time_, now + error_delay) : kNoDeadline;
  return now >= error_time_ ? error : std::nullopt;
}

void Resolver::update_outranking_error() {
  if (!newest_manifest_ || outranking_sequence_number_ <= records_.get_sequence_number())
    outranking_error_.reset();
  if (!newest_manifest_) return;
  for (const auto& [face_id, path] : get_paths()) {
    if (!path.reply || path.reply->rows.empty()) continue;
    const bool has_content = shows_content(*path.reply, *newest_manifest_);
    if (has_content && path.reply->freshness == Freshness::kConfirmed) {
      outranking_error_.reset();
      return;
    }
    const uint64_t sequence_number = path.reply->rows.front().record.sequence_number;
    if (has_content || path.result || sequence_number <= records_.get_sequence_number()) continue;
    outranking_error_ = path.result.error();
    outranking_sequence_number_ = sequence_number;
  }
}

bool Resolver::is_contradicted(const Manifest& manifest) const {
  bool has_contradiction = false;
  for (const auto& [face_id, path] : get_paths()) {
    if (!path.reply) continue;
    if (path.result && shows_content(*path.reply, manifest)) return false;
    has_contradiction |= !path.reply->rows.empty() || path.denial_deadline != kNoDeadline;
  }
  return has_contradiction;
}

}  // namespace rankcast
