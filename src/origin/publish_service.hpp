// Receives MessageChannel::kPublish on an origin. It runs unpublish and purge, and passes publishes on to the
// UploadService.
#pragma once

#include "origin/upload_service.hpp"

namespace rankcast {

class PublishService final : public FaceListener {
 public:
  /// Registers itself with `faces`.
  PublishService(const OriginOptions& options, const StoreId& store_id, FaceTable& faces,
                 RoutingAgent& routing, Inventory& inventory, TransferManager& transfers);

  /// Call it between TransferManager::collect_results() and TransferManager::poll().
  TimePoint poll(TimePoint now);
  void collect_metrics(MetricList& metrics) const;

  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;

 private:
  [[nodiscard]] bool has_loaded_catalog() const;
  void dispatch_message(TimePoint now, FaceId face_id, const PublishMessage& message);
  Result<> start_unpublish(FaceId face_id, const Tombstone& tombstone);
  void start_purge(FaceId face_id, const PurgeRequest& request);

  const OriginOptions* options_;
  StoreId store_id_;
  FaceTable* faces_;
  RoutingAgent* routing_;
  Inventory* inventory_;
  UploadService uploads_;
  bool is_catching_up_ = true;
  TimePoint catch_up_deadline_ = kNoDeadline;
  std::map<FaceId, PublishMessage> deferred_messages_;
  uint64_t invalid_message_count_ = 0;
};

}  // namespace rankcast
