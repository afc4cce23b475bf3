#include "origin/publish_service.hpp"

namespace rankcast {
namespace {

/// An origin with an old or empty disk must learn the other origins' names before it accepts one. It waits
/// no longer than this, because those origins can be down.
constexpr Duration kCatchUpTimeout = 2s;

}  // namespace

PublishService::PublishService(const OriginOptions& options, const StoreId& store_id, FaceTable& faces,
                               RoutingAgent& routing, Inventory& inventory, TransferManager& transfers)
    : options_(&options),
      store_id_(store_id),
      faces_(&faces),
      routing_(&routing),
      inventory_(&inventory),
      uploads_(options, store_id, faces, inventory, transfers) {
  faces.add_listener(*this);
}

bool PublishService::has_loaded_catalog() const {
  const size_t expected_count = std::max<size_t>(options_->origin_count, 2) - 1;
  return routing_->get_remote_origin_count() >= expected_count && routing_->is_catalog_synchronized();
}

TimePoint PublishService::poll(TimePoint now) {
  catch_up_deadline_ = std::min(catch_up_deadline_, now + kCatchUpTimeout);
  if (is_catching_up_ && (now >= catch_up_deadline_ || has_loaded_catalog())) {
    is_catching_up_ = false;
    uploads_.start_admission();
    for (const auto& [face_id, message] : std::exchange(deferred_messages_, {}))
      dispatch_message(now, face_id, message);
  }
  return std::min(uploads_.poll(now), is_catching_up_ ? catch_up_deadline_ : kNoDeadline);
}

void PublishService::handle_face_down(TimePoint /*now*/, FaceId face_id) {
  deferred_messages_.erase(face_id);
  uploads_.handle_face_down(face_id);
}

void PublishService::handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) {
  if (channel != MessageChannel::kPublish) return;
  if (faces_->find_face(face_id)->remote_role != Role::kPublisher) {
    ++invalid_message_count_;
  } else if (const std::optional<PublishMessage> parsed = parse_publish_message(message)) {
    dispatch_message(now, face_id, *parsed);
  } else {
    ++invalid_message_count_;
    send_store_result(
        *faces_, face_id, store_id_,
        make_error(ErrorCode::kOther, "the message is malformed or has an unsupported version"));
  }
}

void PublishService::dispatch_message(TimePoint now, FaceId face_id, const PublishMessage& message) {
  Result<> result;
  if (const auto* offer = std::get_if<PublishOffer>(&message)) {
    result = uploads_.handle_offer(now, face_id, offer->manifest);
  } else if (const auto* certificate = std::get_if<Certificate>(&message)) {
    result = uploads_.handle_certificate(face_id, *certificate);
  } else if (is_catching_up_) {
    deferred_messages_.insert_or_assign(face_id, message);
  } else if (const auto* tombstone = std::get_if<Tombstone>(&message)) {
    result = start_unpublish(face_id, *tombstone);
  } else if (const auto* request = std::get_if<PurgeRequest>(&message)) {
    start_purge(face_id, *request);
  } else {
    ++invalid_message_count_;
  }
  if (!result) send_store_result(*faces_, face_id, store_id_, result);
}

Result<> PublishService::start_unpublish(FaceId face_id, const Tombstone& tombstone) {
  RANKCAST_RETURN_IF_ERROR(options_->trust_store.verify_tombstone(tombstone));
  bool is_known = inventory_->has_tombstone(tombstone.reference);
  for (const auto& manifest : inventory_->list_certified(tombstone.reference.name)) {
    if (!matches_reference(*manifest, tombstone.reference)) continue;
    if (!is_revoked_by(*manifest, tombstone)) {
      send_publish_message(*faces_, face_id,
                           PublishRejection{ErrorCode::kUnavailable,
                                            "the manifest is newer than the tombstone", manifest->timestamp});
      return {};
    }
    is_known = true;
  }
  if (!is_known)
    return make_error(ErrorCode::kNotFound, "{} is not published", to_string(tombstone.reference));
  inventory_->add_tombstone(tombstone, [this, face_id](const Result<>& result) {
    send_store_result(*faces_, face_id, store_id_, result);
  });
  return {};
}

void PublishService::start_purge(FaceId face_id, const PurgeRequest& request) {
  const auto is_in_use = [this](const ContentId& content_id) {
    return uploads_.is_content_in_use(content_id) || routing_->find_manifest(content_id) != nullptr;
  };
  inventory_->purge_uploads(request, is_in_use, [this, face_id](const Result<PurgeReport>& report) {
    if (report) send_publish_message(*faces_, face_id, *report);
    send_store_result(*faces_, face_id, store_id_, report.map([](const PurgeReport& /*report*/) {}));
  });
}

void PublishService::collect_metrics(MetricList& metrics) const {
  metrics.add_drop_counter("invalid_publish_message", invalid_message_count_);
}

}  // namespace rankcast
