#include "origin_client/store_request_node.hpp"

#include <utility>

namespace rankcast {
namespace {

const char* describe_request(const PublishMessage& request) {
  if (std::holds_alternative<PurgeRequest>(request)) return "purge";
  if (std::holds_alternative<NodeRevocation>(request)) return "revocation";
  return std::holds_alternative<ScheduledSwitch>(request) ? "switch" : "history";
}

}  // namespace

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
  const std::optional<size_t>& store_count = options_.sufficient_store_count;
  const bool is_confirmed =
      store_count
          ? origins_.count_confirmed_stores() >= *store_count
          : std::ranges::all_of(sessions, [](const auto& session) { return session.replies.is_confirmed; });
  const bool is_decided = is_confirmed || origins_.get_failure_code() == ErrorCode::kUntrusted;
  const auto is_pending = [&](const OriginSession& session) {
    return !session.has_ended() && (!is_decided || origins_.is_responsive(now, session));
  };
  if (now < origins_.get_progress_time() + options_.timeout && std::ranges::any_of(sessions, is_pending))
    return std::nullopt;
  if (is_confirmed) return Result<>{};
  return make_error(origins_.get_failure_code(), "{} confirmed the {}{}",
                    store_count ? "too few origins" : "not every origin", describe_request(options_.request),
                    origins_.format_statuses());
}

}  // namespace rankcast
