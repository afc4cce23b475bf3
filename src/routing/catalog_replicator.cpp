#include "routing/catalog_replicator.hpp"

namespace rankcast {
namespace {

/// The pause after a full delta. It leaves most of the thread to forwarding while a catalog loads.
constexpr Duration kBulkTransferInterval = 15ms;

/// Cached content stays resolvable for this long after its last holder has become unreachable.
constexpr Duration kLogRetention = 24h;

/// Bounds the logs that an origin in a crash loop leaves behind.
constexpr size_t kMaxUnreachableLogs = 64;

}  // namespace

bool is_catalog_synchronized(const Catalog& catalog, const DistanceVector& routes) {
  return std::ranges::any_of(catalog.list_logs(),
                             [&](NodeId origin_id) { return routes.is_reachable(origin_id); }) &&
         std::ranges::all_of(routes.list_remote_origins(),
                             [&](NodeId origin_id) { return catalog.is_log_synchronized(origin_id); });
}

void CatalogReplicator::add_subscription(FaceId face_id, const CatalogSubscription& subscription) {
  streams_[subscription.origin_id].subscribers[face_id] = subscription;
}

void CatalogReplicator::apply_delta(TimePoint now, FaceId face_id, const CatalogDelta& delta) {
  Stream& stream = streams_[delta.origin_id];
  if (stream.upstream != face_id || !stream.is_subscribed) return;
  LogState& log = catalog_->open_log(delta.origin_id, delta.description);
  if (delta.after_version != log.version) return;  // It answers a subscription from before a route change.
  for (const CatalogEntry& entry : delta.entries) catalog_->add_entry(delta.origin_id, entry);
  log.version = std::max(log.version, delta.through_version);
  log.is_synchronized = delta.is_synchronized;
  log.is_origin_current = delta.is_origin_current;
  stream.is_subscribed = false;
  if (delta.entries.size() == kMaxEntriesPerMessage)
    stream.next_subscription_time = now + kBulkTransferInterval;
}

void CatalogReplicator::remove_neighbor(FaceId face_id) {
  for (auto& [origin_id, stream] : streams_) {
    stream.subscribers.erase(face_id);
    if (stream.upstream == face_id) stream.upstream.reset();
  }
}

TimePoint CatalogReplicator::poll(TimePoint now) {
  std::erase_if(streams_, [this](const auto& item) { return !routes_->has_destination(item.first); });
  TimePoint deadline = remove_obsolete_logs(now);
  for (const NodeId origin_id : routes_->list_remote_origins()) {
    deadline = std::min(deadline, renew_subscription(now, origin_id));
  }
  for (auto& [origin_id, stream] : streams_) serve_subscribers(origin_id, stream);
  return deadline;
}

TimePoint CatalogReplicator::renew_subscription(TimePoint now, NodeId origin_id) {
  Stream& stream = streams_[origin_id];
  const std::vector<FaceId>& next_hops = routes_->get_route(origin_id).next_hops;
  if (!stream.upstream || std::ranges::count(next_hops, *stream.upstream) == 0) {
    // The random node IDs spread the subscribers over their next hops.
    stream.upstream =
        next_hops[(static_cast<uint64_t>(node_id_) ^ static_cast<uint64_t>(origin_id)) % next_hops.size()];
    stream.is_subscribed = false;
  }
  // A publisher copies a log only to relay it between origins that have no other path.
  if (stream.is_subscribed || (role_ == Role::kPublisher && stream.subscribers.empty())) return kNoDeadline;
  if (now < stream.next_subscription_time) return stream.next_subscription_time;
  const LogState* log = catalog_->find_log(origin_id);
  send_message_(*stream.upstream,
                CatalogSubscription{.origin_id = origin_id,
                                    .after_version = log == nullptr ? 0 : log->version,
                                    .is_synchronized = catalog_->is_log_synchronized(origin_id)});
  stream.is_subscribed = true;
  return kNoDeadline;
}

void CatalogReplicator::serve_subscribers(NodeId origin_id, Stream& stream) {
  const LogState* log = catalog_->find_log(origin_id);
  // An entry ahead may have replaced an earlier one, so a delta would have neither. The next delta brings it.
  if (log == nullptr || (log->is_synchronized && catalog_->has_entries_ahead(origin_id))) return;
  std::erase_if(stream.subscribers, [&](const auto& item) {
    const auto& [face_id, subscription] = item;
    const bool is_outdated =
        log->version > subscription.after_version || log->is_synchronized != subscription.is_synchronized;
    if (is_outdated) send_message_(face_id, catalog_->make_delta(origin_id, subscription.after_version));
    return is_outdated;
  });
}

TimePoint CatalogReplicator::remove_obsolete_logs(TimePoint now) {
  std::set<std::pair<TimePoint, NodeId>> expiry_order;
  for (const NodeId origin_id : catalog_->list_logs()) {
    if (routes_->is_reachable(origin_id)) {
      expiry_times_.erase(origin_id);
    } else {
      const TimePoint expiry_time = expiry_times_.try_emplace(origin_id, now + kLogRetention).first->second;
      expiry_order.emplace(is_superseded(origin_id) ? now : expiry_time, origin_id);
    }
  }
  for (const auto& [expiry_time, origin_id] : expiry_order) {
    if (expiry_time > now && expiry_times_.size() <= kMaxUnreachableLogs) return expiry_time;
    catalog_->remove_log(origin_id);
    expiry_times_.erase(origin_id);
    streams_[origin_id].upstream.reset();
  }
  return kNoDeadline;
}

bool CatalogReplicator::is_superseded(NodeId origin_id) const {
  const StoreId& store_id = catalog_->find_log(origin_id)->description.store_id;
  return std::ranges::any_of(catalog_->list_logs(), [&](NodeId other_id) {
    const LogState& other = *catalog_->find_log(other_id);
    return other.description.store_id == store_id && other.is_synchronized && routes_->is_reachable(other_id);
  });
}

}  // namespace rankcast
