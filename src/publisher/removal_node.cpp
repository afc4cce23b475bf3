#include "publisher/removal_node.hpp"

#include <utility>

namespace rankcast {

void RemovalNode::send_request(TimePoint now) {
  if (auto* unpublish = std::get_if<UnpublishRequest>(&options_.request)) {
    unpublish->timestamp = std::max(unpublish->timestamp, origins_.get_min_timestamp());
    origins_.send_request(now,
                          make_tombstone(unpublish->reference, unpublish->timestamp, unpublish->private_key));
  } else {
    origins_.send_request(now, std::get<PurgeRequest>(options_.request));
  }
}

TimePoint RemovalNode::poll(TimePoint now, DatagramSink& sink) {
  if (result_) return faces_.poll(now, sink);
  if (!std::exchange(has_started_, true) || origins_.get_min_timestamp() > 0) send_request(now);
  const TimePoint deadline = origins_.poll(now);
  result_ = decide_result(now);
  if (result_) faces_.close_all_faces();
  return std::min(deadline, faces_.poll(now, sink));
}

std::optional<Result<>> RemovalNode::decide_result(TimePoint now) const {
  const auto sessions = origins_.get_sessions();
  const auto* unpublish = std::get_if<UnpublishRequest>(&options_.request);
  const auto holds_nothing = [](const OriginSession& session) {
    const auto& rejection = session.replies.rejection;
    return session.replies.is_confirmed || (rejection && rejection->code == ErrorCode::kNotFound);
  };
  if (std::ranges::all_of(sessions, holds_nothing)) {
    if (unpublish == nullptr || origins_.count_confirmed_stores() > 0) return Result<>{};
    return make_error(ErrorCode::kNotFound, "{} is not published", to_string(unpublish->reference));
  }
  const bool has_timed_out = now >= origins_.get_progress_time() + options_.timeout;
  const auto is_pending = [&](const OriginSession& session) {
    return !session.has_ended() && origins_.is_responsive(now, session);
  };
  if (!has_timed_out && std::ranges::any_of(sessions, is_pending)) return std::nullopt;
  if (unpublish != nullptr && origins_.count_confirmed_stores() >= kRequiredStoreCount) return Result<>{};
  const bool is_refused = origins_.find_rejection(ErrorCode::kUntrusted) != nullptr &&
                          origins_.count_possible_stores() < kRequiredStoreCount;
  if (has_timed_out || is_refused || std::ranges::all_of(sessions, &OriginSession::has_ended)) {
    return describe_failure();
  }
  return std::nullopt;
}

tl::unexpected<Error> RemovalNode::describe_failure() const {
  const ErrorCode code = origins_.find_rejection(ErrorCode::kUntrusted) != nullptr ? ErrorCode::kUntrusted
                                                                                   : ErrorCode::kUnavailable;
  const auto* unpublish = std::get_if<UnpublishRequest>(&options_.request);
  if (unpublish == nullptr)
    return make_error(code, "not every origin confirmed the purge{}", origins_.format_statuses());
  return make_error(code, "fewer than 2 origins confirmed the unpublish of {}{}{}",
                    to_string(unpublish->reference), origins_.format_statuses(),
                    origins_.count_possible_stores() > 0
                        ? "\n  the unpublish may still take effect; it is safe to run the same command again"
                        : "");
}

}  // namespace rankcast
