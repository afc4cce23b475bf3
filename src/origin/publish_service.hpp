// Receives MessageChannel::kPublish on an origin. It runs purges, and passes the other requests on.
#pragma once

#include "origin/channel_history.hpp"
#include "origin/membership.hpp"
#include "origin/recovery_service.hpp"
#include "origin/revocation_store.hpp"
#include "origin/switch_scheduler.hpp"
#include "origin/upload_service.hpp"

namespace rankcast {

class PublishService final : public FaceListener {
 public:
  /// Registers itself with `faces`.
  PublishService(const Store& store, Executor& executor, FaceTable& faces, const Membership& membership,
                 Inventory& inventory, UploadService& uploads, RevocationStore& revocations,
                 const ChannelHistory& history, SwitchScheduler& switches, RecoveryService& recovery);

  /// Call it after Membership::poll().
  void start_pending_purges();
  void collect_metrics(MetricList& metrics) const;

  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;

 private:
  void send_history(FaceId face_id, const std::string& channel_name);
  void purge_uploads(FaceId face_id, const PurgeRequest& request, const std::set<ContentId>& content_ids);

  const Store* store_;
  TaskScope tasks_;
  FaceTable* faces_;
  const Membership* membership_;
  Inventory* inventory_;
  UploadService* uploads_;
  RevocationStore* revocations_;
  const ChannelHistory* history_;
  SwitchScheduler* switches_;
  RecoveryService* recovery_;
  std::map<FaceId, PurgeRequest> pending_purges_;
  uint64_t invalid_message_count_ = 0;
};

}  // namespace rankcast
