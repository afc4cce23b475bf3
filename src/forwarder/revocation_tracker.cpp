#include "forwarder/revocation_tracker.hpp"

#include <utility>

namespace rankcast {
namespace {

/// A scan looks up every cached content on worker 0, so a burst of route changes must not repeat it.
constexpr Duration kMinScanInterval = 2s;

}  // namespace

ContentSet RevocationTracker::erase_revoked_contents(TimePoint now, bool has_stored_records) {
  if (now >= scan_time_) scan_caches(now, has_stored_records);
  if (revoked_contents_.empty()) return {};
  store_->remove_contents(revoked_contents_);
  // A name that is not loaded yet may use the content. A disk read needs a manifest, so the disk tier serves
  // nothing of it until the scan of the whole catalog decides.
  if (disk_cache_ != nullptr && !routing_->has_loading_logs())
    disk_cache_->remove_contents(revoked_contents_);
  return std::exchange(revoked_contents_, {});
}

void RevocationTracker::scan_caches(TimePoint now, bool has_stored_records) {
  if (!routing_->is_catalog_synchronized() || !(has_stored_records || routing_->has_loaded_read_quorum())) {
    scan_time_ = now + kMinScanInterval;
    return;
  }
  earliest_scan_time_ = now + kMinScanInterval;
  ContentSet content_ids = store_->list_contents();
  if (disk_cache_ != nullptr) content_ids.merge(disk_cache_->list_contents());
  PartialContents partial_contents;
  for (const ContentId& content_id : content_ids) {
    if (const auto manifest = routing_->find_manifest(content_id)) {
      GenerationSet generations = routing_->get_catalog().get_published_generations(content_id);
      if (generations.count_bytes(manifest->size_bytes) < manifest->size_bytes)
        partial_contents.emplace(content_id, std::move(generations));
    } else {
      revoked_contents_.insert(content_id);
    }
  }
  erase_withdrawn_generations(std::move(partial_contents));
  scan_time_ = narrowed_contents_.empty() ? kNoDeadline : earliest_scan_time_;
}

void RevocationTracker::erase_withdrawn_generations(PartialContents partial_contents) {
  ContentSet content_ids = std::exchange(narrowed_contents_, {});
  for (const auto& [content_id, generations] : partial_contents) {
    if (partial_contents_[content_id] != generations) narrowed_contents_.insert(content_id);
  }
  partial_contents_ = std::move(partial_contents);
  content_ids.insert(narrowed_contents_.begin(), narrowed_contents_.end());
  const auto erase_from_cache = [&](auto& cache) {
    for (const GenerationKey& key : cache.list_keys(content_ids)) {
      if (routing_->get_catalog().is_generation_withdrawn(key)) cache.remove_generation(key);
    }
  };
  erase_from_cache(*store_);
  if (disk_cache_ != nullptr) erase_from_cache(*disk_cache_);
}

}  // namespace rankcast
