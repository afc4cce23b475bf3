#include "publisher/store_request_node.hpp"

#include <utility>

namespace rankcast {

StoreRequestNode::StoreRequestNode(StoreRequestOptions options)
    : options_(std::move(options)), faces_(options_.faces), origins_(faces_, options_.origins) {}

TimePoint StoreRequestNode::poll(TimePoint now, DatagramSink& sink) {
  if (result_) return faces_.poll(now, sink);
  if (!std::exchange(has_started_, true)) origins_.send_request(now, options_.request);
  const TimePoint deadline = origins_.poll(now);
  result_ = decide_result(now);
  if (result_) faces_.close_all_faces();
  return std::min(deadline, faces_.poll(now, sink));
}

std::optional<Result<>> StoreRequestNode::decide_result(TimePoint now) const {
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
  return make_error(origins_.get_failure_code(), "not every origin confirmed the {}{}",
                    std::holds_alternative<PurgeRequest>(options_.request) ? "purge" : "revocation",
                    origins_.format_statuses());
}

}  // namespace rankcast
