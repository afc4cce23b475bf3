#include "forwarder/revocation_tracker.hpp"

#include <utility>

namespace rankcast {
namespace {

/// A scan looks up every cached content on worker 0, so a burst of route changes must not repeat it.
constexpr Duration kMinScanInterval = 2s;

}  // namespace

ContentSet RevocationTracker::erase_revoked_contents(TimePoint now) {
  if (now >= scan_time_) scan_caches(now);
  if (revoked_contents_.empty()) return {};
  store_->remove_contents(revoked_contents_);
  // A name that is not loaded yet may use the content. A disk read needs a manifest, so the disk tier serves
  // nothing of it until the scan of the whole catalog decides.
  if (disk_cache_ != nullptr && !routing_->has_loading_logs())
    disk_cache_->remove_contents(revoked_contents_);
  return std::exchange(revoked_contents_, {});
}

void RevocationTracker::scan_caches(TimePoint now) {
  if (!routing_->is_catalog_synchronized()) {
    scan_time_ = now + kMinScanInterval;
    return;
  }
  earliest_scan_time_ = now + kMinScanInterval;
  scan_time_ = kNoDeadline;
  ContentSet content_ids = store_->list_contents();
  if (disk_cache_ != nullptr) content_ids.merge(disk_cache_->list_contents());
  for (const ContentId& content_id : content_ids) {
    if (!routing_->find_manifest(content_id)) revoked_contents_.insert(content_id);
  }
}

}  // namespace rankcast
