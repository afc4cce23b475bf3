// Keeps the signed next record of a channel, copies it to all origins, and announces it at the release of its
// target. Any other record with that sequence number cancels it.
//
// An origin that has the switch and the release accepts no first vote for that number. Once a read quorum is
// in this state, no majority can choose another record, and the switch is announced. See
// journal/bugs/records/scheduled-switch-shares-channel-version.md.
#pragma once

#include "origin/inventory.hpp"
#include "origin/membership.hpp"

namespace rankcast {

class SwitchScheduler {
 public:
  using ResultHandler = std::function<void(const Result<>&)>;

  SwitchScheduler(NodeId node_id, const StoreRecords& loaded, RoutingAgent& routing,
                  const Membership& membership, Inventory& inventory, RecordWriter& writer,
                  LostChanges& lost_changes);

  /// Takes a publisher's `record`, which has a channel pointer. `handle_result` gets success once the switch
  /// is durable, and the reachable origins have had the time to store it too.
  void schedule_switch(TimePoint now, const NameRecord& record, const ResultHandler& handle_result);

  /// Takes the switch that another origin has sent.
  void handle_request(const NameRecord& record, const VoteResultSender& send_result);
  void handle_answer(const CatalogAnswer& answer);

  /// Removes the switch that the durable `record` has completed or cancelled.
  void handle_durable_record(const NameRecord& record);

  /// Call it after RoutingAgent::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Returns nullptr if the channel has no switch.
  [[nodiscard]] RecordPointer find_switch(const std::string& channel_name) const;

  /// Returns the sequence number of the channel's switch if its target is released, and otherwise 0.
  [[nodiscard]] uint64_t get_due_number(const std::string& channel_name) const;

  /// Returns the channels that have a switch to `name`, and `name` if it has a switch itself.
  [[nodiscard]] std::vector<std::string> list_channels(const std::string& name) const;

 private:
  struct Switch {
    RecordPointer record;
    std::set<NodeId> holder_ids;  ///< The origins that have confirmed a durable copy, and this one.

    /// When each origin got its first copy, or kNoDeadline once it has answered.
    std::map<NodeId, TimePoint> unanswered_times;

    /// The log of each holder has, up to this version, every vote that it has accepted before the switch.
    std::map<NodeId, uint64_t> log_versions;
    bool is_write_pending = false;  ///< The log of this origin can still lack such a vote.
  };

  struct PendingConfirmation {
    std::string channel_name;
    TimePoint end_time;
    ResultHandler handle_result;
  };

  void store_switch(const NameRecord& record, const ResultHandler& handle_result);
  [[nodiscard]] std::vector<NodeId> list_origins_without_copy(const std::string& channel_name) const;
  TimePoint send_copies(TimePoint now);
  TimePoint send_confirmations(TimePoint now);
  void announce_due_switches(TimePoint now);

  /// Returns whether the log of the origin shows the release, and no vote or record for the number of
  /// `record`.
  [[nodiscard]] bool has_reserved_number(NodeId origin_id, const NameRecord& record) const;

  /// Returns whether the origin can have voted for an unpublish of the target without reporting the switch.
  [[nodiscard]] bool may_withdraw_target(NodeId origin_id, const Switch& scheduled) const;

  NodeId node_id_;
  RoutingAgent* routing_;
  const Catalog* catalog_;
  const Membership* membership_;
  Inventory* inventory_;
  RecordWriter* writer_;
  LostChanges* lost_changes_;
  std::map<std::string, Switch> switches_;
  std::vector<PendingConfirmation> confirmations_;
  std::vector<std::string> due_names_;
  std::optional<uint64_t> checked_revision_;  ///< Of the catalog, when `due_names_` was computed.
  std::vector<NodeId> origin_ids_;            ///< The other reachable origins.
  TimePoint copy_time_ = kNoDeadline;
};

}  // namespace rankcast
