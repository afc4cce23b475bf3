// Decides when an origin has caught up and may vote, and keeps the number of origins durably.
// See docs/name-history.md.
#pragma once

#include "origin/lost_changes.hpp"
#include "origin/record_writer.hpp"

namespace rankcast {

/// Returns whether the store has a committed record or a vote.
bool has_name_record(const StoreRecords& loaded);

class Membership {
 public:
  /// Runs when the catch-up ends, and must start to write every record and pending vote of the catalog. It
  /// gets the reports if they include a read quorum of reliable stores.
  using CatchUpHandler = std::function<void(std::span<const OriginReport>)>;

  Membership(NodeId node_id, uint16_t configured_count, const Store& store, const StoreRecords& loaded,
             RoutingAgent& routing, RecordWriter& writer, LostChanges& lost_changes,
             CatchUpHandler handle_catch_up);

  /// Call it after RoutingAgent::poll(). It reports `unix_time` to other origins. Returns the next deadline.
  TimePoint poll(TimePoint now, uint64_t unix_time);

  /// Skips the catch-up if the state is kEmpty. A publisher has found `founder_count` such origins.
  void found_network(size_t founder_count);

  /// Each configured peer without an address may be an origin.
  void set_unresolved_peer_count(size_t peer_count) { unresolved_peer_count_ = peer_count; }

  [[nodiscard]] VoterStatus get_status() const;

  /// Returns why the origin cannot vote, unless it is VoterState::kCurrent.
  [[nodiscard]] Result<> check_current() const;

  /// Returns whether any origin may ever have caught up with too few reliable stores, which raises the epoch.
  [[nodiscard]] bool may_have_lost_changes() const { return get_epoch(record_.max_round) > 0; }

  /// Returns whether no store is intact, or all lack a change of a router, so that only start_epoch() can end
  /// the catch-up.
  [[nodiscard]] bool needs_recovery() const { return needs_recovery_ && phase_ == Phase::kReadingLogs; }
  [[nodiscard]] bool is_store_intact() const { return record_.fingerprint && !needs_recovery(); }

  /// A router has a voted record, so the network is not a new one.
  void mark_history_reported() { is_history_reported_ = true; }

  /// While it is paused, the catch-up does not end by itself.
  void set_catch_up_paused(bool is_paused) { is_catch_up_paused_ = is_paused; }

  /// Call it before a recovery stores anything. Unless the origin votes, its store counts as restored from
  /// then on, so that the origins do not catch up by themselves with a part of the plan.
  void begin_recovery();
  [[nodiscard]] bool is_recovery_durable() const {
    return phase_ != Phase::kReadingLogs || !has_durable_fingerprint_;
  }

  /// Call it before a promise. If a router has a lost record of the name, the next one gets a later epoch.
  void prepare_change(const std::string& name);

  /// Ends the catch-up with the records that the store has. `origin_count` applies if no count is known.
  void start_epoch(uint64_t epoch, size_t origin_count);

  /// Earlier runs of this origin may have promised any ballot up to this round.
  [[nodiscard]] uint64_t get_initial_round() const { return initial_round_; }

  /// Starts to write a VoterStatus::max_round of at least `round`.
  void reserve_round(uint64_t round);
  [[nodiscard]] bool is_round_durable(uint64_t round) const { return round <= durable_round_; }

 private:
  enum class Phase : uint8_t {
    kReadingLogs,
    kStoringLogs,        ///< The records and votes of the other origins are being written.
    kStoringMembership,  ///< The fingerprint is being written.
    kCurrent,
  };

  void start_read(TimePoint now, uint64_t unix_time);

  /// Returns how far the incomplete log of each reachable origin has been copied.
  [[nodiscard]] std::map<NodeId, uint64_t> get_loading_log_versions() const;
  void advance_replicated_version();
  void handle_reports(TimePoint now, std::span<const OriginReport> reports, uint64_t unix_time);
  void decide_catch_up(TimePoint now, std::span<const OriginReport> reports, size_t origin_count,
                       uint64_t unix_time);

  /// Ends a catch-up without a read quorum of reliable stores, unless a router shows a lost change.
  void decide_epoch_skip(TimePoint now, std::span<const OriginReport> reports, size_t origin_count,
                         size_t intact_count, uint64_t unix_time, bool had_to_recover);

  /// Returns whether the store looks intact, but may lack changes that its position has acknowledged.
  [[nodiscard]] bool is_unproven(const OriginReport& report) const;

  /// Returns false if the network is new. A store of format 1 can be a backup from before later changes.
  [[nodiscard]] bool has_history(std::span<const OriginReport> reports) const;

  /// Returns whether this store is a copy with a higher count than --origin-count, which no intact store in
  /// `reports` has any more. Without such a store, the further origin may only be down.
  [[nodiscard]] bool has_outdated_count(std::span<const OriginReport> reports) const;

  [[nodiscard]] bool has_voted_record() const;

  /// Returns the name of a lost change that a new epoch would overrule, or nullopt.
  std::optional<std::string> find_overruled_name(LostChanges::VoteRule vote_rule);

  /// While the origin votes, it outnumbers each lost change that a router serves instead of the name's
  /// record. Returns the next deadline.
  TimePoint outnumber_lost_changes(TimePoint now, uint64_t unix_time);
  void require_recovery(bool is_logged, std::string reason);

  /// Raises the epoch to the origins' time. Returns false until that second has passed, so that the next loss
  /// of history gets a higher epoch.
  bool skip_to_new_epoch(TimePoint now, std::span<const OriginReport> reports, uint64_t unix_time);

  void update_members(std::span<const OriginReport> reports);

  /// Returns whether another store has taken the position of this one, whose votes it may have replaced.
  [[nodiscard]] bool is_replaced(std::span<const OriginReport> reports) const;
  void store_logs(size_t origin_count, std::span<const OriginReport> reliable_reports = {});
  void raise_origin_count(size_t origin_count);
  void write_record();

  NodeId node_id_;
  Digest fingerprint_;
  RoutingAgent* routing_;
  RecordWriter* writer_;
  LostChanges* lost_changes_;
  CatchUpHandler handle_catch_up_;
  MembershipRecord record_;
  Phase phase_ = Phase::kReadingLogs;
  WitnessProof witness_proof_;
  bool is_new_store_;

  /// The store has caught up before, and is no copy. While it is not intact, it stores the hash of its
  /// fingerprint.
  bool is_original_store_ = false;

  /// The store is intact, but had no record at the start. It counts only beside another intact store, because
  /// empty replacements that have once run together say nothing about a backup that is restored beside them.
  bool is_intact_without_records_ = false;
  bool has_durable_fingerprint_ = false;  ///< Or its hash.
  bool needs_recovery_ = false;
  bool is_history_reported_ = false;
  bool is_catch_up_paused_ = false;
  bool is_discovering_ = true;
  bool has_unregistered_origin_ = false;          ///< A read has not made every reachable origin a member.
  std::map<NodeId, MemberId> member_ids_by_run_;  ///< The runs of members that have reported.
  std::set<NodeId> replaced_run_ids_;  ///< Those that have left MembershipRecord::member_ids since.
  bool has_surplus_origin_ = false;    ///< One of those is reachable, and counts as a further origin.
  size_t unresolved_peer_count_ = 0;
  size_t previous_origin_count_ = 0;  ///< Before --origin-count of this run was applied.
  uint16_t previous_configured_count_ = 0;
  uint64_t new_epoch_ = 0;
  TimePoint new_epoch_time_ = kNoDeadline;
  uint64_t initial_round_ = 0;
  uint64_t durable_round_ = 0;
  uint64_t replicated_version_ = 0;  ///< See VoterStatus.
  std::string wait_reason_ = "it is asking the other origins";
  std::vector<NodeId> read_origin_ids_;  ///< The reachable origins when the last read started.
  TimePoint next_read_time_ = TimePoint::min();
  uint64_t checked_lost_revision_ = 0;                   ///< See LostChanges::get_revision().
  std::map<std::string, uint64_t> outnumbering_epochs_;  ///< Of the lost names without a record.
  TimePoint next_lost_check_time_ = TimePoint::min();
  TimePoint discovery_end_time_ = kNoDeadline;
};

}  // namespace rankcast
