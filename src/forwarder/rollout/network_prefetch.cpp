#include "forwarder/rollout/network_prefetch.hpp"

#include "forwarder/prefetch_messages.hpp"

namespace rankcast {
namespace {

/// A router must miss this many surveys after the others have ended, because a busy one can miss one.
constexpr int kMaxIdleSurveyCount = 3;

}  // namespace

bool NetworkPrefetch::add_result(TimePoint now, const SurveyResult& result) {
  summary_ = {};
  for (const RouterReport& router : result.routers) add_router(router);
  const size_t answered_failure_count = summary_.failures.size();
  for (const NodeDescription& node : result.silent_nodes) {
    if (node.role == Role::kRouter && !node.name.empty())
      summary_.failures.push_back(
          {node.get_label(), {ErrorCode::kUnavailable, node.get_label() + " does not answer"}});
  }
  if (deadline_ == kNoDeadline || summary_.cached_bytes > max_cached_bytes_) deadline_ = now + timeout_;
  max_cached_bytes_ = std::max(max_cached_bytes_, summary_.cached_bytes);
  idle_survey_count_ = summary_.pending_count > 0 ? 0 : idle_survey_count_ + 1;
  if (summary_.pending_count > 0) return now < deadline_;
  const bool lacks_routers = result.routers.empty() || summary_.failures.size() > answered_failure_count;
  return lacks_routers && idle_survey_count_ < kMaxIdleSurveyCount;
}

void NetworkPrefetch::add_router(const RouterReport& router) {
  const PrefetchProgress progress = parse_prefetch_progress(router.status.prefetch_progress)
                                        .value_or(PrefetchProgress{.state = PrefetchState::kInvalidName});
  const std::string label = router.node.get_label();
  const std::optional<Result<>> outcome = find_prefetch_outcome(progress, name_, label);
  summary_.size_bytes = std::max(summary_.size_bytes, progress.size_bytes);
  if (outcome && !*outcome) {
    summary_.failures.push_back({label, outcome->error()});
    return;
  }
  summary_.cached_bytes += progress.cached_bytes;
  ++(outcome ? summary_.complete_count : summary_.pending_count);
  if (outcome) return;
  summary_.failures.push_back({label,
                               {ErrorCode::kUnavailable,
                                fmt::format("{}: no progress for {:g} s (--timeout); {}", label,
                                            to_seconds(timeout_), describe_prefetch_stall(progress.state))}});
}

}  // namespace rankcast
