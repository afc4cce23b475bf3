// Keeps the signed next record of a channel, and announces it at the release of its target. Any other record
// with that sequence number cancels it. See journal/scheduled-switches.md.
#pragma once

#include "origin/inventory.hpp"

namespace rankcast {

class SwitchScheduler {
 public:
  SwitchScheduler(const StoreRecords& loaded, const Catalog& catalog, Inventory& inventory,
                  RecordWriter& writer);

  /// `record` has a channel pointer. `handle_result` gets success once the switch is durable.
  void schedule_switch(const NameRecord& record, const std::function<void(const Result<>&)>& handle_result);

  /// Removes the switch that the durable `record` has completed or cancelled.
  void handle_durable_record(const NameRecord& record);

  /// Call it after RoutingAgent::poll().
  void announce_due_switches();

  /// Returns nullptr if the channel has no switch.
  [[nodiscard]] RecordPointer find_switch(const std::string& channel_name) const;

  /// Returns the channels that have a switch to `target_name`.
  [[nodiscard]] std::vector<std::string> list_channels(const std::string& target_name) const;

 private:
  [[nodiscard]] bool is_due(const RecordPointer& record) const;

  const Catalog* catalog_;
  Inventory* inventory_;
  RecordWriter* writer_;
  std::map<std::string, RecordPointer> switches_;
  std::optional<uint64_t> checked_revision_;  ///< Of the catalog.
};

}  // namespace rankcast
