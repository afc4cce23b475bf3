// The origin's side of a publish: admits offers, reserves names, and issues receipts and confirmations.
#pragma once

#include "origin/origin_options.hpp"
#include "origin/transfer_manager.hpp"

namespace rankcast {

class UploadService {
 public:
  UploadService(const OriginOptions& options, const StoreId& store_id, FaceTable& faces, Inventory& inventory,
                TransferManager& transfers)
      : options_(&options),
        store_id_(store_id),
        faces_(&faces),
        inventory_(&inventory),
        transfers_(&transfers) {}

  /// The caller sends an error to the publisher.
  Result<> handle_offer(TimePoint now, FaceId face_id, const Manifest& manifest);
  Result<> handle_certificate(FaceId face_id, const Certificate& certificate);
  void handle_face_down(FaceId face_id) { sessions_.erase(face_id); }

  /// Offers are deferred until this call, which says that the origin knows the other origins' names.
  void start_admission() { is_admitting_ = true; }

  /// Call it between TransferManager::collect_results() and TransferManager::poll().
  TimePoint poll(TimePoint now);

  /// Returns whether a publisher that still responds is publishing the content.
  [[nodiscard]] bool is_content_in_use(const ContentId& content_id) const;

 private:
  enum class State : uint8_t { kDeferred, kTransferring, kReceipted };

  struct Session {
    std::shared_ptr<const Manifest> manifest;
    State state = State::kDeferred;
    std::shared_ptr<TransferHandle> handle;
    std::weak_ptr<const Inventory::Entry> entry;
    TimePoint last_response_time;
    TimePoint blocked_time = kNoDeadline;  ///< When another publisher's reservation first deferred it.
    TimePoint next_report_time;
    bool is_abandoned = false;  ///< The publisher has been silent for so long that it may be dead.
  };

  [[nodiscard]] Result<> check_name(const Manifest& manifest) const;
  Result<> poll_session(TimePoint now, FaceId face_id, Session& session);
  Result<> admit_session(TimePoint now, FaceId face_id, Session& session);
  void report_progress(TimePoint now, FaceId face_id, Session& session);

  /// Returns the admitted session that publishes different content under the name of `manifest`, or nullptr.
  [[nodiscard]] const Session* find_reservation(const Manifest& manifest) const;

  const OriginOptions* options_;
  StoreId store_id_;
  FaceTable* faces_;
  Inventory* inventory_;
  TransferManager* transfers_;
  std::map<FaceId, Session> sessions_;
  bool is_admitting_ = false;
};

/// Sends a StoreConfirmation, or a PublishRejection with the error.
void send_store_result(FaceTable& faces, FaceId face_id, const StoreId& store_id, const Result<>& result);

}  // namespace rankcast
