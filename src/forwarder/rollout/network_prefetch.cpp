#include "forwarder/rollout/network_prefetch.hpp"

#include <ranges>

#include "forwarder/prefetch_messages.hpp"

namespace rankcast {
namespace {

/// A router must miss this many surveys after the others have ended, because a busy one can miss one.
constexpr int kMaxIdleSurveyCount = 3;

}  // namespace

bool NetworkPrefetch::add_result(TimePoint now, const SurveyResult& result) {
  summary_ = {};
  bool has_progress = deadline_ == kNoDeadline;
  for (const RouterReport& router : result.routers) has_progress |= add_router(router);
  if (has_progress) deadline_ = now + timeout_;
  const size_t answered_failure_count = summary_.failures.size();
  const auto known_routers = std::views::values(answered_routers_);
  for (const NodeDescription& node :
       list_missing_nodes({known_routers.begin(), known_routers.end()}, result)) {
    if (node.role != Role::kRouter) continue;
    const char* hint =
        node.name.empty() ? "; if that peer is no router, list the routers with --inventory" : "";
    summary_.failures.push_back(
        {node.get_label(), {ErrorCode::kUnavailable, node.get_label() + " does not answer" + hint}});
  }
  idle_survey_count_ = summary_.pending_count > 0 ? 0 : idle_survey_count_ + 1;
  if (summary_.pending_count > 0) return now < deadline_;
  const bool lacks_routers = result.routers.empty() || summary_.failures.size() > answered_failure_count;
  return lacks_routers && idle_survey_count_ < kMaxIdleSurveyCount;
}

bool NetworkPrefetch::add_router(const RouterReport& router) {
  const PrefetchProgress progress = parse_prefetch_progress(router.status.prefetch_progress)
                                        .value_or(PrefetchProgress{.state = PrefetchState::kInvalidName});
  answered_routers_[router.node.node_id] = router.node;
  const bool has_progress =
      std::exchange(router_cached_bytes_[router.node.node_id], progress.cached_bytes) < progress.cached_bytes;
  const std::string label = router.node.get_label();
  const std::optional<Result<>> outcome = find_prefetch_outcome(progress, name_, label);
  summary_.size_bytes = std::max(summary_.size_bytes, progress.size_bytes);
  if (outcome && !*outcome) {
    summary_.failures.push_back({label, outcome->error()});
    return false;
  }
  summary_.cached_bytes += progress.cached_bytes;
  ++(outcome ? summary_.complete_count : summary_.pending_count);
  if (outcome) return has_progress;
  summary_.failures.push_back({label,
                               {ErrorCode::kUnavailable,
                                fmt::format("{}: no progress for {:g} s (--timeout); {}", label,
                                            to_seconds(timeout_), describe_prefetch_stall(progress.state))}});
  return has_progress;
}

}  // namespace rankcast
