// The origin's side of the upload of a publish: admits offers, and issues receipts and confirmations.
#pragma once

#include "origin/key_escrow.hpp"
#include "origin/origin_options.hpp"
#include "origin/transfer_manager.hpp"
#include "upload/publish_messages.hpp"

namespace rankcast {

class UploadService {
 public:
  UploadService(const OriginOptions& options, const StoreId& store_id, FaceTable& faces,
                const Catalog& catalog, Inventory& inventory, TransferManager& transfers, KeyEscrow& escrow)
      : options_(&options),
        store_id_(store_id),
        faces_(&faces),
        catalog_(&catalog),
        inventory_(&inventory),
        transfers_(&transfers),
        escrow_(&escrow) {}

  /// The caller sends an error to the publisher.
  Result<> handle_offer(TimePoint now, FaceId face_id, const PublishOffer& offer);
  Result<> handle_deposit(FaceId face_id, const KeyDeposit& deposit);
  void handle_face_down(FaceId face_id) { sessions_.erase(face_id); }

  /// Call it between TransferManager::collect_results() and TransferManager::poll().
  TimePoint poll(TimePoint now);

  /// Returns whether a publisher that still responds has offered the content, and not committed it yet.
  [[nodiscard]] bool is_content_in_use(const Manifest& manifest) const;

 private:
  struct Session {
    std::shared_ptr<const Manifest> manifest;
    std::shared_ptr<TransferHandle> handle;  ///< Null for an alias, and while the offer is deferred.
    std::weak_ptr<const Inventory::Entry> entry;
    TimePoint last_response_time;
    TimePoint next_report_time;
    bool is_alias = false;
    bool is_admitted = false;
    bool has_sent_receipt = false;
    bool is_committed = false;  ///< The store has, or has had, a record of `manifest`.
    bool is_abandoned = false;  ///< The publisher has been silent for so long that it may be dead.
  };

  /// Returns the result of a session that has ended.
  std::optional<Result<>> poll_session(TimePoint now, FaceId face_id, Session& session);
  void admit_session(FaceId face_id, Session& session);
  void report_progress(TimePoint now, FaceId face_id, Session& session);

  const OriginOptions* options_;
  StoreId store_id_;
  FaceTable* faces_;
  const Catalog* catalog_;
  Inventory* inventory_;
  TransferManager* transfers_;
  KeyEscrow* escrow_;
  std::map<FaceId, Session> sessions_;
};

/// Sends a StoreConfirmation, or a PublishRejection with the error.
void send_store_result(FaceTable& faces, FaceId face_id, const StoreId& store_id, const Result<>& result);

}  // namespace rankcast
