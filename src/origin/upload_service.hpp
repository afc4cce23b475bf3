// The origin's side of the upload of a publish: admits offers, and issues receipts and confirmations.
#pragma once

#include "origin/copy_verifier.hpp"
#include "origin/key_escrow.hpp"
#include "origin/origin_options.hpp"
#include "origin/replicator.hpp"
#include "origin/transfer_manager.hpp"
#include "origin_protocol/publish_messages.hpp"

namespace rankcast {

class UploadService {
 public:
  UploadService(const OriginOptions& options, const Store& store, Executor& executor, FaceTable& faces,
                const Catalog& catalog, Inventory& inventory, TransferManager& transfers,
                Replicator& replicator, KeyEscrow& escrow)
      : options_(&options),
        store_(&store),
        executor_(&executor),
        faces_(&faces),
        catalog_(&catalog),
        inventory_(&inventory),
        transfers_(&transfers),
        replicator_(&replicator),
        escrow_(&escrow) {}

  /// The caller sends an error to the publisher.
  Result<> handle_offer(TimePoint now, FaceId face_id, const PublishOffer& offer);
  Result<> handle_deposit(FaceId face_id, const KeyDeposit& deposit);
  void handle_face_down(FaceId face_id) { end_session(face_id); }

  /// Call it between TransferManager::collect_results() and TransferManager::poll().
  TimePoint poll(TimePoint now);

  /// Returns whether a publisher that still responds has offered the content, and not committed it yet.
  [[nodiscard]] bool is_content_in_use(const Manifest& manifest) const;

  [[nodiscard]] TimePoint get_last_offer_time() const { return last_offer_time_; }

 private:
  struct Session {
    std::shared_ptr<const Manifest> manifest;
    std::shared_ptr<TransferHandle> handle;  ///< Null while the offer is deferred, or reuses intact data.
    std::unique_ptr<CopyVerifier> verifier;  ///< Set if the offer reuses stored data.
    std::optional<GenerationIndex> reported_damage_index;
    std::weak_ptr<const Inventory::Entry> entry;
    TimePoint last_response_time;
    TimePoint next_report_time;
    uint64_t change_timestamp = 0;  ///< Of the name's current record at the admission.
    bool is_alias = false;
    bool is_admitted = false;
    bool has_sent_receipt = false;
    bool is_committed = false;  ///< The store has, or has had, a record of `manifest`.
    bool is_abandoned = false;  ///< The publisher has been silent for so long that it may be dead.
  };

  /// Returns the result of a session that has ended.
  std::optional<Result<>> poll_session(TimePoint now, FaceId face_id, Session& session);

  [[nodiscard]] bool can_start_transfer() const;

  /// Also removes the upload if only the session has protected it from a change of its name.
  void end_session(FaceId face_id);
  [[nodiscard]] bool is_upload_superseded(const Session& session) const;

  /// A store that was restored during the command has lost reused data that it had confirmed.
  [[nodiscard]] bool may_lack_reused_data(const Session& session) const;
  void admit_session(FaceId face_id, Session& session);

  /// Has the reused data read, and repaired from the other holders and the publisher. Returns the next
  /// deadline.
  TimePoint verify_reused_data(TimePoint now, FaceId face_id, Session& session);
  void report_progress(TimePoint now, FaceId face_id, Session& session);

  const OriginOptions* options_;
  const Store* store_;
  Executor* executor_;
  FaceTable* faces_;
  const Catalog* catalog_;
  Inventory* inventory_;
  TransferManager* transfers_;
  Replicator* replicator_;
  KeyEscrow* escrow_;
  std::map<FaceId, Session> sessions_;
  TimePoint last_offer_time_ = TimePoint::min();
};

/// Sends a StoreConfirmation, or a PublishRejection with the error.
void send_store_result(FaceTable& faces, FaceId face_id, const StoreId& store_id, const Result<>& result);

}  // namespace rankcast
