// An origin's part in `rankcast recover-history`. It shows what its store and the routers know, and
// stores only what the operator has signed again. See docs/name-history.md.
#pragma once

#include "origin/channel_history.hpp"
#include "origin/key_escrow.hpp"
#include "origin/reported_copy_verifier.hpp"
#include "origin/switch_scheduler.hpp"
#include "origin_protocol/publish_messages.hpp"

namespace rankcast {

class RecoveryService {
 public:
  using RecordHandler = std::function<void(const RecordPointer&)>;

  RecoveryService(const Store& store, Executor& executor, FaceTable& faces, const RoutingAgent& routing,
                  ReportCollector& collector, Membership& membership, RecordWriter& writer,
                  Inventory& inventory, const KeyEscrow& escrow, const SwitchScheduler& switches,
                  const ChannelHistory& history, RecordHandler store_record)
      : store_id_(store.get_id()),
        faces_(&faces),
        catalog_(&routing.get_catalog()),
        reports_(&routing.get_received_heads()),
        collector_(&collector),
        membership_(&membership),
        writer_(&writer),
        inventory_(&inventory),
        escrow_(&escrow),
        switches_(&switches),
        history_(&history),
        store_record_(std::move(store_record)),
        copies_(store, executor) {}

  /// Each answers with a StoreConfirmation or a PublishRejection, at once or later.
  void handle_query(FaceId face_id, const RecoveryQuery& query);
  void store_records(FaceId face_id, const RecoveredRecords& request);
  void start_epoch(FaceId face_id, const EpochStart& request);
  void handle_face_down(FaceId face_id);

  /// Call it after Membership::poll(), which reports `unix_time` too. Returns the next deadline.
  TimePoint poll(TimePoint now, uint64_t unix_time);

 private:
  /// Returns false, and sends nothing, if the page waits for the verification of content files.
  bool send_page(FaceId face_id, const std::string& after_name, uint64_t unix_time);
  void add_rows(const std::string& name, std::vector<RecoveryRow>& rows);
  void add_row(RecordSource source, const NameRecord& record, std::vector<RecoveryRow>& rows);
  TimePoint send_progress(TimePoint now);
  [[nodiscard]] bool is_trusted(const NameRecord& record) const;
  [[nodiscard]] bool has_completed_upload(const Manifest& manifest) const;

  /// Returns whether the recovery must not rely on the mark that the copy of `manifest` is complete.
  [[nodiscard]] bool must_verify(const Manifest& manifest) const;
  void collect_reported_targets();
  [[nodiscard]] Result<> check_last_command(FaceId face_id) const;
  [[nodiscard]] Result<> check_records(FaceId face_id, const RecoveredRecords& request) const;
  [[nodiscard]] Result<> check_epoch_start(FaceId face_id, const EpochStart& request) const;

  StoreId store_id_;
  FaceTable* faces_;
  const Catalog* catalog_;
  const RecordHeads* reports_;
  ReportCollector* collector_;
  Membership* membership_;
  RecordWriter* writer_;
  Inventory* inventory_;
  const KeyEscrow* escrow_;
  const SwitchScheduler* switches_;
  const ChannelHistory* history_;
  RecordHandler store_record_;
  ReportedCopyVerifier copies_;
  std::map<FaceId, std::string> pending_queries_;  ///< With RecoveryQuery::after_name.
  std::map<FaceId, uint64_t> pending_epochs_;
  std::set<FaceId> command_face_ids_;      ///< The origin does not catch up by itself while there is one.
  std::optional<NodeId> last_command_id_;  ///< Of the command that has started last.
  std::set<std::string> reported_target_names_;  ///< Of the channel changes that the store lacks.
  TimePoint next_progress_time_ = TimePoint::min();
};

}  // namespace rankcast
