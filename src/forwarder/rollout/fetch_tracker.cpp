#include "forwarder/rollout/fetch_tracker.hpp"

namespace rankcast {
namespace {

/// A fetch that misses two reports has crashed or lost its path.
constexpr Duration kFetchReportTimeout = 5 * kFetchReportInterval / 2;

/// Beyond this, the content that has been unused for the longest time is forgotten.
constexpr size_t kMaxTrackedContents = 1024;

}  // namespace

void FetchTracker::add_report(TimePoint now, const WorkerFaceId& face, const FetchReport& report) {
  active_fetches_.erase(face);
  if (report.new_bytes != DownloadedBytes{} || report.failure)
    get_history(now, report.content_id).usage.add_report(report.new_bytes, report.failure);
  if (report.phase == FetchPhase::kAborted) return;
  ContentFetches& history = get_history(now, report.content_id);
  if (report.phase == FetchPhase::kActive) {
    active_fetches_[face] = {report, now};
    return;
  }
  history.all.completed.add_sample(static_cast<double>(report.rate_bps));
  if (report.is_primary) history.primary.completed.add_sample(static_cast<double>(report.rate_bps));
}

ContentFetches& FetchTracker::get_history(TimePoint now, const ContentId& content_id) {
  if (histories_.size() == kMaxTrackedContents && !histories_.contains(content_id)) {
    histories_.erase(
        std::ranges::min_element(histories_, {}, [](const auto& item) { return item.second.last_use_time; }));
  }
  ContentFetches& history = histories_[content_id];
  history.last_use_time = now;
  return history;
}

std::map<ContentId, ContentFetches> FetchTracker::list_contents(TimePoint now) const {
  std::map<ContentId, ContentFetches> contents = histories_;
  for (const auto& [face, fetch] : active_fetches_) {
    if (now >= fetch.time + kFetchReportTimeout) continue;
    ContentFetches& content = contents[fetch.report.content_id];
    const auto rate_bps = static_cast<double>(fetch.report.rate_bps);
    content.all.active.add_sample(rate_bps);
    if (!fetch.report.is_primary) continue;
    content.primary.active.add_sample(rate_bps);
    content.primary_rate_bps += rate_bps;
  }
  return contents;
}

}  // namespace rankcast
