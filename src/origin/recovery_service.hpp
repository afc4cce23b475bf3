// An origin's part in `rankcast recover-history`. It keeps the records that routers report in memory, and
// stores only what the operator has signed again. See docs/name-history.md.
#pragma once

#include "origin/key_escrow.hpp"
#include "origin/reported_copy_verifier.hpp"
#include "origin/switch_scheduler.hpp"
#include "origin_protocol/publish_messages.hpp"

namespace rankcast {

class RecoveryService {
 public:
  using RecordHandler = std::function<void(const RecordPointer&)>;

  RecoveryService(const Store& store, Executor& executor, FaceTable& faces, const Catalog& catalog,
                  Membership& membership, RecordWriter& writer, const Inventory& inventory,
                  const KeyEscrow& escrow, const SwitchScheduler& switches, RecordHandler store_record)
      : store_id_(store.get_id()),
        faces_(&faces),
        catalog_(&catalog),
        membership_(&membership),
        writer_(&writer),
        inventory_(&inventory),
        escrow_(&escrow),
        switches_(&switches),
        store_record_(std::move(store_record)),
        copies_(store, executor) {}

  /// Takes a verified record that a router has and the reachable origins lack.
  void add_reported_record(const RecordPointer& record);

  /// Each answers with a StoreConfirmation or a PublishRejection, at once or later.
  void handle_query(FaceId face_id, const RecoveryQuery& query);
  void store_records(FaceId face_id, const RecoveredRecords& request);
  void start_epoch(FaceId face_id, const EpochStart& request);
  void handle_face_down(FaceId face_id);

  /// Call it after Membership::poll(), which reports `unix_time` too. Returns the next deadline.
  TimePoint poll(TimePoint now, uint64_t unix_time);

 private:
  void send_page(FaceId face_id, const std::string& after_name, uint64_t unix_time);
  void send_row(FaceId face_id, RecordSource source, const NameRecord& record);
  [[nodiscard]] bool is_trusted(const NameRecord& record) const;
  [[nodiscard]] bool has_completed_upload(const Manifest& manifest) const;
  [[nodiscard]] bool has_content(const Manifest& manifest) const;
  [[nodiscard]] Result<> check_epoch_start(FaceId face_id, const EpochStart& request) const;

  StoreId store_id_;
  FaceTable* faces_;
  const Catalog* catalog_;
  Membership* membership_;
  RecordWriter* writer_;
  const Inventory* inventory_;
  const KeyEscrow* escrow_;
  const SwitchScheduler* switches_;
  RecordHandler store_record_;
  ReportedCopyVerifier copies_;
  std::map<std::string, RecordSet> reported_records_;
  std::map<FaceId, std::string> pending_queries_;  ///< With RecoveryQuery::after_name.
  std::map<FaceId, uint64_t> pending_epochs_;
  std::set<FaceId> command_face_ids_;      ///< The origin does not catch up by itself while there is one.
  std::optional<NodeId> last_command_id_;  ///< Of the command that has started last.
};

}  // namespace rankcast
