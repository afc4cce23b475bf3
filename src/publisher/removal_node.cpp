#include "publisher/removal_node.hpp"

namespace rankcast {
namespace {

bool was_never_published(const RecordSet& records) {
  return std::ranges::all_of(records.get_records(), [](const RecordPointer& record) {
    return record->get_reference().content_id == kNoContentId;
  });
}

Result<NameChange> choose_withdrawal(const UnpublishRequest& request, const RecordSet& records) {
  const ContentReference& reference = request.reference;
  if (was_never_published(records))
    return make_tombstone({reference.name, kNoContentId}, request.timestamp, request.private_key);
  auto remaining = records.list_manifests();
  const size_t withdrawn_count =
      std::erase_if(remaining, [&](const auto& manifest) { return matches_reference(*manifest, reference); });
  const bool is_repeated = std::ranges::any_of(records.get_records(), [&](const RecordPointer& record) {
    return !reference.content_id || record->get_reference() == reference;
  });
  if (withdrawn_count == 0 && (!is_repeated || !remaining.empty()))
    return make_error(ErrorCode::kNotFound, "{} is not published", to_string(reference));
  if (remaining.empty()) return make_tombstone(reference, request.timestamp, request.private_key);
  // Only store format 1 can have several contents under one name, and a record names at most one.
  if (remaining.size() == 1) return *remaining.front();
  return make_error(ErrorCode::kConflict,
                    "{} has {} other contents; publish the one to keep, or unpublish the name",
                    reference.name, remaining.size());
}

}  // namespace

RemovalNode::RemovalNode(RemovalOptions options)
    : options_(std::move(options)), faces_(options_.faces), origins_(faces_, options_.origins) {
  if (const auto* request = std::get_if<UnpublishRequest>(&options_.request)) {
    const auto choose_change = [this, request](const RecordSet& records) {
      was_never_published_ = was_never_published(records);
      return choose_withdrawal(*request, records);
    };
    proposer_.emplace(faces_, ProposerOptions{.name = request->reference.name,
                                              .private_key = request->private_key,
                                              .choose_change = choose_change,
                                              .named_origin_count = options_.origins.size(),
                                              .is_withdrawal = !request->reference.content_id});
  }
}

TimePoint RemovalNode::poll(TimePoint now, DatagramSink& sink) {
  if (result_) return faces_.poll(now, sink);
  if (!start_time_) {
    start_time_ = now;
    if (!proposer_) origins_.send_request(now, std::get<PurgeRequest>(options_.request));
  }
  const TimePoint deadline = std::min(origins_.poll(now), proposer_ ? proposer_->poll(now) : kNoDeadline);
  result_ = proposer_ ? decide_unpublish(now) : decide_purge(now);
  if (result_ && *result_ && proposer_) {
    for (const auto& [report, result] : proposer_->list_answers()) {
      if (result.outcome == VoteOutcome::kGranted)
        origins_.mark_confirmed(report.origin_id, report.description.store_id);
    }
  }
  if (result_) faces_.close_all_faces();
  return std::min(deadline, faces_.poll(now, sink));
}

std::optional<Result<>> RemovalNode::decide_unpublish(TimePoint now) const {
  const std::string reference = to_string(std::get<UnpublishRequest>(options_.request).reference);
  std::optional<Result<>> result = proposer_->get_result();
  if (result && *result && was_never_published_)
    return make_error(ErrorCode::kNotFound, "{} is not published", reference);
  if (result && (*result || result->error().code == ErrorCode::kNotFound)) return result;
  const bool has_timed_out = now >= std::max(*start_time_, proposer_->get_progress_time()) + options_.timeout;
  if (!result && !has_timed_out && origins_.count_possible_stores() > 0) return std::nullopt;
  const Error error =
      result ? result->error() : Error{origins_.get_failure_code(), proposer_->describe_wait()};
  return make_error(error.code, "cannot unpublish {}: {}{}{}", reference, error.message,
                    origins_.format_statuses(),
                    proposer_->has_proposed()
                        ? "\n  the unpublish may still take effect; it is safe to run the same command again"
                        : "");
}

std::optional<Result<>> RemovalNode::decide_purge(TimePoint now) const {
  const auto sessions = origins_.get_sessions();
  if (std::ranges::all_of(sessions,
                          [](const OriginSession& session) { return session.replies.is_confirmed; }))
    return Result<>{};
  const bool has_timed_out = now >= origins_.get_progress_time() + options_.timeout;
  const bool is_refused = origins_.get_failure_code() == ErrorCode::kUntrusted;
  const auto is_pending = [&](const OriginSession& session) {
    return !session.has_ended() && (!is_refused || origins_.is_responsive(now, session));
  };
  if (!has_timed_out && std::ranges::any_of(sessions, is_pending)) return std::nullopt;
  return make_error(origins_.get_failure_code(), "not every origin confirmed the purge{}",
                    origins_.format_statuses());
}

}  // namespace rankcast
