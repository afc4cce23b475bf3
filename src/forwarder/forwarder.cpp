#include "forwarder/forwarder.hpp"

namespace rankcast {

Forwarder::Forwarder(const RouterOptions& options, const TrustStore& trust_store, FaceTable& faces,
                     WorkerChannels& channels, ContentStore& store, DiskCache* disk_cache,
                     const LoadMeter& load_meter)
    : faces_(&faces),
      channels_(&channels),
      store_(&store),
      disk_cache_(disk_cache),
      routing_(faces, *this, trust_store),
      local_fetcher_(channels),
      misses_(options, faces, routing_, channels, local_fetcher_, store, disk_cache),
      reverifier_(store, local_fetcher_),
      prefetch_service_(faces, routing_, local_fetcher_, store, disk_cache),
      rollout_(faces, routing_.get_catalog(), store, disk_cache, load_meter, prefetch_service_),
      revocations_(routing_, store, disk_cache) {
  if (options.disk_cache) record_file_.emplace(*options.disk_cache, routing_);
  if (options.state_directory) {
    head_file_.emplace(*options.state_directory, faces, routing_);
    revoked_node_writer_.emplace(*options.state_directory);
  }
  const RetentionClassifier classify_key = [this](const GenerationKey& key) {
    const auto [owner, successor] = routing_.get_peer_group().find_holders(key);
    if (owner == nullptr) return RetentionClass::kOwner;
    return successor == nullptr ? RetentionClass::kSuccessor : RetentionClass::kReplica;
  };
  // The last tier keeps the router's share of its group's generations.
  disk_cache == nullptr ? store.set_retention_classifier(classify_key)
                        : disk_cache->set_retention_classifier(classify_key);
}

TimePoint Forwarder::poll(TimePoint now) {
  if (!std::exchange(has_started_, true)) misses_.handle_routes_changed(now);
  TimePoint deadline = routing_.poll(now);
  cancel_transfers(now,
                   revocations_.erase_revoked_contents(now, !record_file_ || record_file_->is_covered()));
  if (store_->remove_withdrawn_generations()) deadline = now;
  if (disk_cache_ != nullptr) {
    if (disk_cache_->remove_withdrawn_generations()) deadline = now;
    disk_cache_->expire_reads(now);
    deadline = std::min(deadline, disk_cache_->erase_next_slot(now));
  }
  if (record_file_) deadline = std::min(deadline, record_file_->poll(now));
  if (head_file_) deadline = std::min(deadline, head_file_->poll(now));
  if (revoked_node_writer_) deadline = std::min(deadline, revoked_node_writer_->poll(now));
  local_fetcher_.dispatch_replies(now);
  deadline = std::min({deadline, rollout_.poll(now), prefetch_service_.poll(now)});
  for (const ForwarderMessage& message : channels_->take_forwarder_messages()) {
    std::visit([&](const auto& alternative) { handle_worker_message(now, alternative); }, message);
  }
  deadline =
      std::min({deadline, misses_.poll(now), local_fetcher_.get_deadline(), revocations_.get_deadline()});
  if (disk_cache_ != nullptr) deadline = std::min(deadline, disk_cache_->get_read_deadline());
  return local_fetcher_.take_pending_work() ? now : deadline;
}

void Forwarder::handle_worker_message(TimePoint now, Demand demand) { misses_.add_demand(now, demand); }

void Forwarder::handle_worker_message(TimePoint now, const DemandCancellation& cancellation) {
  misses_.cancel_demand(now, cancellation);
}

void Forwarder::handle_worker_message(TimePoint now, const DirectoryMessage& request) {
  const auto send_reply = [this, face = request.face](Bytes reply) {
    channels_->send_to_worker(face.worker_index, DirectoryMessage{face, std::move(reply)});
  };
  routing_.answer_directory_request(now, {request.face.worker_index, request.face.face_id}, request.bytes,
                                    send_reply);
}

void Forwarder::handle_worker_message(TimePoint now, const MismatchNotice& notice) {
  misses_.verify_partial_result(notice.key);
  if (disk_cache_ != nullptr) disk_cache_->forget_checksum(notice.key);
  if (faces_->get_options().hooks.payload_mode == PayloadMode::kOmitted ||
      !store_->find_generation(0, notice.key))
    return;
  if (const auto manifest = routing_.find_manifest(notice.key.content_id)) {
    reverifier_.handle_notice(now, notice, *manifest);
  }
}

void Forwarder::handle_worker_message(TimePoint now, const ReadPositionMessage& request) {
  if (auto answer = misses_.get_availability_service().answer_request(now, request.bytes))
    channels_->send_to_worker(request.face.worker_index,
                              ReadPositionMessage{request.face, std::move(*answer)});
}

void Forwarder::handle_routes_changed(TimePoint now) {
  revocations_.schedule_scan(now);
  if (record_file_) record_file_->schedule_write(now);
  misses_.handle_routes_changed(now);
}

void Forwarder::handle_node_revoked(const NodeRevocation& revocation) {
  if (revoked_node_writer_) revoked_node_writer_->add_revocation(revocation);
}

void Forwarder::handle_content_revoked(TimePoint /*now*/, const ContentId& content_id) {
  revocations_.add_revoked_content(content_id);
}

void Forwarder::cancel_transfers(TimePoint now, ContentSet content_ids) {
  if (content_ids.empty()) return;
  for (const ContentId& content_id : content_ids) misses_.cancel_content(now, content_id);
  prefetch_service_.cancel_jobs(content_ids);
  // Each mailbox delivers it after the replies that carry the contents, so it ends those answers too.
  channels_->send_to_all_workers(
      RevocationNotice{std::make_shared<const ContentSet>(std::move(content_ids))});
}

}  // namespace rankcast
