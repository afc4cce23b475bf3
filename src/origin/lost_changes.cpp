#include "origin/lost_changes.hpp"

namespace rankcast {

bool LostChanges::is_lost(const NameRecord& record, VoteRule vote_rule) const {
  const std::string& name = record.get_name();
  const uint64_t current_number = catalog_->get_records(name).get_sequence_number();
  if (record.sequence_number <= current_number ||
      !catalog_->get_trust_store().is_key_trusted(record.get_ordering_key(), name))
    return false;
  // A router can see a record before a majority has it. A majority then has its vote, or its scheduled
  // switch.
  const std::optional<Vote> vote =
      vote_rule == VoteRule::kIgnored ? std::nullopt : catalog_->find_pending_vote(name);
  const bool is_scheduled_switch = record.get_channel_pointer() != nullptr &&
                                   get_change_timestamp(record) == kScheduledSwitchTimestamp &&
                                   record.sequence_number == current_number + 1;
  return !is_scheduled_switch &&
         (!vote || std::is_lt(compare_slots(vote->proposal.sequence_number, record.sequence_number)));
}

std::vector<RecordPointer> LostChanges::find_records(std::string_view name, VoteRule vote_rule) const {
  std::vector<RecordPointer> records;
  std::ranges::copy_if(reports_->find_records(name), std::back_inserter(records),
                       [&](const RecordPointer& record) { return is_lost(*record, vote_rule); });
  return records;
}

std::vector<RecordPointer> LostChanges::list_records(VoteRule vote_rule) {
  std::erase_if(reported_names_, [this](const std::string& name) {
    return std::ranges::all_of(reports_->find_records(name), [&](const RecordPointer& record) {
      return catalog_->get_records(name).covers_record(*record);
    });
  });
  std::vector<RecordPointer> records;
  for (const std::string& name : reported_names_)
    std::ranges::move(find_records(name, vote_rule), std::back_inserter(records));
  return records;
}

}  // namespace rankcast
