#include "names/catalog_replicator.hpp"

namespace rankcast {
namespace {

/// A delta that has reached the size limit of a message has more entries than this.
constexpr size_t kMinBulkEntryCount = 20;

/// The pause after such a delta. It leaves most of the thread to forwarding while a catalog loads.
constexpr Duration kBulkTransferInterval = 15ms;

/// Bounds the traffic with a neighbor whose deltas never match their checkpoint.
constexpr Duration kMismatchRetryInterval = 100ms;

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

bool has_loaded_read_quorum(const Catalog& catalog, const DistanceVector& routes) {
  const std::vector<NodeId> origin_ids = routes.list_remote_origins();
  size_t origin_count = origin_ids.size();
  std::set<StoreId> loaded_stores;
  for (const NodeId origin_id : origin_ids) {
    const LogState* log = catalog.find_log(origin_id);
    if (log == nullptr) continue;
    origin_count = std::max<size_t>(origin_count, log->description.origin_count);
    if (log->is_synchronized && log->checkpoint.is_origin_current)
      loaded_stores.insert(log->description.store_id);
  }
  return origin_count > 0 && loaded_stores.size() >= get_read_quorum(origin_count);
}

void CatalogReplicator::add_subscription(FaceId face_id, const CatalogSubscription& subscription) {
  streams_[subscription.origin_id].subscribers[face_id] = subscription;
}

void CatalogReplicator::apply_delta(TimePoint now, FaceId face_id, const CatalogDelta& delta) {
  // The checkpoint also announces what the neighbor has, so it counts even if the delta is outdated.
  if (delta.checkpoint &&
      (delta.checkpoint->origin_id != delta.origin_id || !add_checkpoint(face_id, *delta.checkpoint))) {
    ++mismatch_count_;
    return;
  }
  Stream& stream = streams_[delta.origin_id];
  const KnownOrigin* origin = origins_->find_origin(delta.origin_id);
  if (stream.upstream != face_id || !stream.is_subscribed || origin == nullptr) return;
  LogState& log = catalog_->open_log(*origin);
  if (delta.after_version != log.version) return;  // It answers a subscription from before a route change.
  for (const CatalogEntry& entry : delta.entries) {
    if (catalog_->add_entry(delta.origin_id, entry)) log.version = std::max(log.version, entry.version);
  }
  log.is_synchronized = false;
  stream.is_subscribed = false;
  stream.has_checkpoint = false;
  if (delta.entries.size() > kMinBulkEntryCount) stream.next_subscription_time = now + kBulkTransferInterval;
  if (delta.checkpoint) {
    stream.checkpoints.skip_announcement(face_id, delta.checkpoint->version);
    match_checkpoint(now, *delta.checkpoint, log, stream);
  }
}

bool CatalogReplicator::add_checkpoint(FaceId face_id, const LogCheckpoint& checkpoint) {
  const KnownOrigin* origin = origins_->find_origin(checkpoint.origin_id);
  return origin != nullptr &&
         streams_[checkpoint.origin_id].checkpoints.add_checkpoint(face_id, checkpoint, origin->run_key);
}

void CatalogReplicator::match_checkpoint(TimePoint now, const LogCheckpoint& checkpoint, LogState& log,
                                         Stream& stream) {
  log.version = std::max(log.version, checkpoint.version);
  stream.has_checkpoint = true;
  // An entry ahead may have replaced one of the checkpoint. The delta that brings it has a later checkpoint.
  if (catalog_->has_entries_ahead(checkpoint.origin_id)) return;
  if (checkpoint.version == log.version &&
      checkpoint.entries_digest == catalog_->compute_entries_digest(checkpoint.origin_id)) {
    log.checkpoint = checkpoint;
    log.is_synchronized = true;
    return;
  }
  // Some delta since the previous checkpoint has omitted an entry.
  ++mismatch_count_;
  log.version = log.checkpoint.version;
  stream.has_checkpoint = false;
  stream.next_subscription_time = now + kMismatchRetryInterval;
}

void CatalogReplicator::remove_neighbor(FaceId face_id) {
  for (auto& [origin_id, stream] : streams_) {
    stream.subscribers.erase(face_id);
    stream.checkpoints.remove_neighbor(face_id);
    if (stream.upstream == face_id) stream.upstream.reset();
  }
}

TimePoint CatalogReplicator::poll(TimePoint now) {
  std::erase_if(streams_, [this](const auto& item) { return !routes_->has_destination(item.first); });
  TimePoint deadline = remove_obsolete_logs(now);
  catalog_->update_voters([this](NodeId origin_id) { return routes_->is_reachable(origin_id); });
  for (const NodeId origin_id : routes_->list_remote_origins()) {
    Stream& stream = streams_[origin_id];
    select_upstream(now, origin_id, stream);
    deadline =
        std::min({deadline, renew_subscription(now, origin_id, stream), stream.checkpoints.get_deadline()});
  }
  for (auto& [origin_id, stream] : streams_) serve_subscribers(origin_id, stream);
  return deadline;
}

void CatalogReplicator::select_upstream(TimePoint now, NodeId origin_id, Stream& stream) {
  const LogState* log = catalog_->find_log(origin_id);
  const std::vector<FaceId>& next_hops = routes_->get_route(origin_id).next_hops;
  std::optional<FaceId> upstream =
      stream.checkpoints.select_fallback(now, log == nullptr ? 0 : log->checkpoint.version);
  if (!upstream || neighbors_->at(*upstream).state == NeighborState::kSilent) {
    if (stream.upstream && std::ranges::count(next_hops, *stream.upstream) > 0) return;
    // The random node IDs spread the subscribers over their next hops.
    upstream =
        next_hops[(static_cast<uint64_t>(node_id_) ^ static_cast<uint64_t>(origin_id)) % next_hops.size()];
  }
  if (std::exchange(stream.upstream, upstream) == upstream) return;
  stream.is_subscribed = false;
  stream.has_checkpoint = false;
}

TimePoint CatalogReplicator::renew_subscription(TimePoint now, NodeId origin_id, Stream& stream) {
  // A publisher copies a log only to relay it between origins that have no other path.
  if (stream.is_subscribed || (role_ == Role::kPublisher && stream.subscribers.empty())) return kNoDeadline;
  if (needs_first_answer(origin_id)) {
    if (now >= stream.next_query_time) {
      stream.next_query_time = now + kQueryRetryInterval;
      queries_->send_query({.origin_id = origin_id, .key = std::string()});  // Its answer opens the log.
    }
    return stream.next_query_time;
  }
  if (now < stream.next_subscription_time) return stream.next_subscription_time;
  const LogState* log = catalog_->find_log(origin_id);
  send_message_(*stream.upstream, CatalogSubscription{.origin_id = origin_id,
                                                      .after_version = log == nullptr ? 0 : log->version,
                                                      .has_checkpoint = stream.has_checkpoint});
  stream.is_subscribed = true;
  return kNoDeadline;
}

bool CatalogReplicator::needs_first_answer(NodeId origin_id) const {
  return role_ == Role::kOrigin && catalog_->find_log(origin_id) == nullptr &&
         std::ranges::none_of(*neighbors_,
                              [&](const auto& item) { return item.second.node_id == origin_id; });
}

void CatalogReplicator::serve_subscribers(NodeId origin_id, Stream& stream) {
  const LogState* log = catalog_->find_log(origin_id);
  if (log == nullptr) return;
  std::erase_if(stream.subscribers, [&](const auto& item) {
    const auto& [face_id, subscription] = item;
    if (subscription.has_checkpoint && subscription.after_version == log->version) return false;
    const CatalogDelta delta = catalog_->make_delta(origin_id, subscription.after_version);
    if (delta.entries.empty() && !delta.checkpoint) return false;
    if (delta.checkpoint) stream.checkpoints.skip_announcement(face_id, delta.checkpoint->version);
    send_message_(face_id, delta);
    return true;
  });
  // A neighbor can verify a checkpoint only after it has received the origin's route.
  if (routes_->is_reachable(origin_id))
    stream.checkpoints.announce_checkpoint(log->checkpoint, *neighbors_, send_message_);
}

TimePoint CatalogReplicator::remove_obsolete_logs(TimePoint now) {
  std::set<std::pair<TimePoint, NodeId>> expiry_order;
  for (const NodeId origin_id : catalog_->list_logs()) {
    if (routes_->is_reachable(origin_id)) {
      expiry_times_.erase(origin_id);
    } else {
      const TimePoint expiry_time = expiry_times_.try_emplace(origin_id, now + kLogRetention).first->second;
      const bool is_revoked = origins_->find_origin(origin_id) == nullptr;
      expiry_order.emplace(is_revoked || is_superseded(origin_id) ? now : expiry_time, origin_id);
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
