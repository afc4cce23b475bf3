#include "origin/transfer_manager.hpp"

#include <nlohmann/json.hpp>

#include "coding/generation.hpp"
#include "origin/executor_queues.hpp"
#include "store/damage_markers.hpp"

namespace rankcast {
namespace {

constexpr Duration kSourceCheckInterval = 100ms;

/// A shorter outage of all sources keeps the partly decoded generations.
constexpr Duration kSuspendDelay = 1s;

/// A repair without progress for this long stops waiting for holders that lack the same generation.
constexpr Duration kRejectionTimeout = 1s;

constexpr auto kIsExpired = [](const auto& pointer) { return pointer.expired(); };

ExecutorQueues select_hash_queues(Executor& executor) {
  return executor.get_core_count() > 1 ? ExecutorQueues{&executor, {kGenerationVerificationQueue}}
                                       : ExecutorQueues();
}

}  // namespace

TransferManager::TransferManager(const OriginOptions& options, FaceTable& faces, RoutingAgent& routing,
                                 Inventory& inventory, const Store& store, Executor& executor)
    : options_(&options),
      faces_(&faces),
      routing_(&routing),
      inventory_(&inventory),
      consumer_(faces, *this, {.hash_executor = select_hash_queues(executor)}),
      page_exchange_(routing, inventory, executor),
      context_{&store, &executor, &consumer_, &page_exchange_, faces.get_options().hooks.payload_mode},
      tasks_(executor) {}

std::shared_ptr<TransferHandle> TransferManager::start_transfer(
    const std::shared_ptr<const Manifest>& manifest, std::optional<FaceId> publisher_face_id) {
  collect_results();
  inventory_->add_upload(manifest);
  update_damage_marker(manifest->content_id, create_damage_marker);
  RunningTransfer& running = transfers_[manifest->content_id];
  const auto entry = inventory_->find_entry(get_reference(*manifest));
  const bool has_publisher = std::ranges::any_of(
      running.handles, [](const auto& other) { return !other.expired() && other.lock()->publisher_face_id; });
  std::erase_if(running.entries, [&](const auto& other) {
    // An untrusted name may have no source, and must not hold up this one, unless a publisher may supply it.
    return other.expired() || other.lock() == entry || (is_untrusted(other) && !has_publisher);
  });
  running.entries.push_back(entry);
  update_generations(manifest->content_id);
  auto handle = std::make_shared<TransferHandle>(TransferHandle{running.transfer.lock(), publisher_face_id});
  if (!handle->transfer) {
    handle->transfer =
        std::make_shared<Transfer>(context_, manifest, get_required_generations(manifest->content_id),
                                   started_count_++ % kTransferGroupCount);
    running.transfer = handle->transfer;
  }
  std::erase_if(running.handles, kIsExpired);
  running.handles.push_back(handle);
  handle_routes_changed();
  return handle;
}

void TransferManager::update_generations(const ContentId& content_id) {
  const std::shared_ptr<Transfer> transfer = find_transfer(content_id);
  // Otherwise collect_results() aborts the transfer, and a restart would create its files again.
  if (transfer && !std::ranges::all_of(transfers_.at(content_id).entries, kIsExpired))
    transfer->set_generations(get_required_generations(content_id));
}

GenerationSet TransferManager::get_required_generations(const ContentId& content_id) const {
  return inventory_->get_generations(content_id, [&](const Inventory::Entry& entry) {
    const bool is_published = entry.record && routing_->get_catalog().is_trusted(*entry.manifest);
    return (is_published && (entry.is_complete || accepts_name(*options_, entry.manifest->name))) ||
           std::ranges::any_of(transfers_.at(content_id).entries,
                               [&](const auto& other) { return other.lock().get() == &entry; });
  });
}

std::shared_ptr<Transfer> TransferManager::find_transfer(const ContentId& content_id) const {
  const auto found = transfers_.find(content_id);
  return found == transfers_.end() ? nullptr : found->second.transfer.lock();
}

void TransferManager::collect_results() {
  std::erase_if(transfers_, [this](const auto& item) {
    const ContentId& content_id = item.first;
    const std::shared_ptr<Transfer> transfer = item.second.transfer.lock();
    if (!transfer) return true;
    if (std::ranges::all_of(item.second.entries, kIsExpired)) {
      transfer->abort_transfer({ErrorCode::kUnavailable, "the content was removed during its transfer"});
    }
    const std::optional<Result<>>& result = transfer->get_result();
    if (!result) return false;
    if (*result) {
      update_damage_marker(content_id, remove_damage_marker);
      inventory_->mark_complete(content_id, transfer->get_generations());
    } else if (result->error().code == ErrorCode::kIo) {
      inventory_->discard_incomplete_content(content_id);
    }
    return true;
  });
}

void TransferManager::update_damage_marker(const ContentId& content_id, MarkerUpdate update) {
  if (!inventory_->get_damaged_contents().contains(content_id)) return;
  tasks_.submit_task(
      kMetadataQueue, [store = context_.store, content_id, update] { return update(*store, content_id); },
      [](TimePoint /*now*/, const Result<>& result) { log_store_error(result); });
}

TimePoint TransferManager::poll(TimePoint now) {
  collect_results();
  if (now >= next_check_time_) {
    next_check_time_ = now + kSourceCheckInterval;
    for (auto& [content_id, running] : transfers_) check_sources(now, content_id, running);
    page_exchange_.complete_pages(
        now,
        [this](const GenerationKey& key) {
          const std::shared_ptr<Transfer> transfer = find_transfer(key.content_id);
          return transfer && !transfer->has_received(key.index);
        },
        [this](const GenerationKey& key, ByteSpan page) {
          find_transfer(key.content_id)->handle_generation(key.index, Generation::copy_from(page));
        });
  }
  return std::min(consumer_.poll(now), transfers_.empty() ? kNoDeadline : next_check_time_);
}

void TransferManager::check_sources(TimePoint now, const ContentId& content_id, RunningTransfer& running) {
  const Route route = get_route(content_id);
  if (std::exchange(running.route, route) != route) consumer_.invalidate_routes();
  const std::shared_ptr<Transfer> transfer = running.transfer.lock();
  check_rejections(now, content_id, running);
  if (std::ranges::any_of(route.next_hops, [this](FaceId face_id) { return is_face_up(face_id); })) {
    running.suspend_time = kNoDeadline;
    transfer->resume_requests();
    return;
  }
  running.suspend_time = std::min(running.suspend_time, now + kSuspendDelay);
  if (now >= running.suspend_time) transfer->suspend_requests();
}

void TransferManager::check_rejections(TimePoint now, const ContentId& content_id, RunningTransfer& running) {
  const uint64_t step_count = running.transfer.lock()->get_step_count();
  if (std::exchange(running.step_count, step_count) != step_count || running.route.next_hops.empty())
    running.progress_time = now;
  // The status of a hop covers all contents, so a pending request may be this transfer's.
  const auto has_refused = [this](FaceId face_id) {
    const NextHopStatus status = consumer_.get_next_hop_status(face_id);
    return status.last_nack_reason == NackReason::kNoRoute && !status.has_requests;
  };
  running.is_refused = now >= running.progress_time + kRejectionTimeout &&
                       !running.transfer.lock()->is_waiting_for_disk() &&
                       std::ranges::all_of(running.route.next_hops, has_refused);
  const auto has_rejected = [this](FaceId face_id) {
    return consumer_.get_next_hop_status(face_id).last_nack_reason == NackReason::kUnavailable;
  };
  if (now >= running.progress_time + kRejectionTimeout &&
      inventory_->get_damaged_contents().contains(content_id) &&
      std::ranges::all_of(running.route.next_hops, has_rejected))
    routing_->end_withdrawal(now, content_id);
}

bool TransferManager::is_untrusted(const std::weak_ptr<const Inventory::Entry>& weak_entry) const {
  const auto entry = weak_entry.lock();
  return entry && entry->record && !routing_->get_catalog().is_trusted(*entry->manifest);
}

bool TransferManager::is_face_up(FaceId face_id) const {
  const FaceInfo* face = faces_->find_face(face_id);
  return face != nullptr && face->state == FaceState::kUp;
}

Route TransferManager::get_route(const ContentId& content_id) {
  Route route = routing_->get_route(content_id);
  const auto found = transfers_.find(content_id);
  if (found == transfers_.end()) return route;
  // No router forwards the content of an untrusted key, and no log shows which origins hold it.
  if (std::ranges::any_of(found->second.entries, [this](const auto& entry) { return is_untrusted(entry); })) {
    for (const FaceId face_id : routing_->list_origin_faces()) {
      if (std::ranges::count(route.next_hops, face_id) == 0) route.next_hops.push_back(face_id);
    }
  }
  for (const auto& weak_handle : found->second.handles) {
    const auto handle = weak_handle.lock();
    if (handle && handle->publisher_face_id) route.next_hops.push_back(*handle->publisher_face_id);
  }
  return route;
}

void TransferManager::handle_generation(TimePoint /*now*/, const GenerationKey& key,
                                        std::shared_ptr<const Generation> generation) {
  if (const auto transfer = find_transfer(key.content_id)) transfer->handle_generation(key.index, generation);
}

bool TransferManager::is_transfer_refused(const ContentId& content_id) const {
  const auto found = transfers_.find(content_id);
  return found != transfers_.end() && found->second.is_refused;
}

void TransferManager::handle_quarantine(TimePoint now, FaceId face_id, TimePoint end_time) {
  routing_->quarantine_face(now, face_id, end_time);
}

nlohmann::json TransferManager::get_status() const {
  nlohmann::json status = nlohmann::json::array();
  for (const auto& [content_id, running] : transfers_) {
    const std::shared_ptr<Transfer> transfer = running.transfer.lock();
    if (!transfer) continue;
    status.push_back({{"name", transfer->get_manifest().name},
                      {"content_id", to_string(content_id)},
                      {"size_bytes", transfer->get_manifest().size_bytes},
                      {"stored_bytes", transfer->get_stored_bytes()},
                      {"source_count", running.route.next_hops.size()}});
  }
  return status;
}

void TransferManager::collect_metrics(MetricList& metrics) const {
  consumer_.collect_metrics(metrics);
  metrics.add_gauge("rankcast_origin_transfers", "Running uploads, replications and repairs.",
                    transfers_.size());
}

}  // namespace rankcast
