#include "origin/switch_scheduler.hpp"

namespace rankcast {

SwitchScheduler::SwitchScheduler(const StoreRecords& loaded, const Catalog& catalog, Inventory& inventory,
                                 RecordWriter& writer)
    : catalog_(&catalog), inventory_(&inventory), writer_(&writer) {
  for (const LoadedRecord& loaded_record : loaded.records) {
    if (const auto* scheduled = std::get_if<SwitchRecord>(&loaded_record.record))
      switches_[scheduled->record.get_name()] = std::make_shared<const NameRecord>(scheduled->record);
  }
}

void SwitchScheduler::schedule_switch(const NameRecord& record,
                                      const std::function<void(const Result<>&)>& handle_result) {
  const std::string& name = record.get_name();
  if (const Result<> trust = catalog_->get_trust_store().verify_record(record, RecordStage::kCommitted);
      !trust) {
    handle_result(trust);
    return;
  }
  // Otherwise a later command has replaced the switch, or another origin has announced it.
  if (const RecordPointer other = find_switch(name);
      !catalog_->get_records(name).covers_record(record) && !(other && supersedes(*other, record))) {
    switches_[name] = std::make_shared<const NameRecord>(record);
    checked_revision_.reset();
    writer_->write_record(SwitchRecord{record});
  }
  writer_->run_after_writes([this, record, handle_result] {
    handle_result(
        !find_switch(record.get_name()) || writer_->is_durable(SwitchRecord{record})
            ? Result<>{}
            : make_error(ErrorCode::kIo, "cannot store the switch: {}", writer_->get_last_error_message()));
  });
}

void SwitchScheduler::handle_durable_record(const NameRecord& record) {
  const RecordPointer scheduled = find_switch(record.get_name());
  if (!scheduled || scheduled->sequence_number > record.sequence_number) return;
  writer_->remove_record(SwitchRecord{*scheduled});
  switches_.erase(scheduled->get_name());
}

void SwitchScheduler::announce_due_switches() {
  if (std::exchange(checked_revision_, catalog_->get_revision()) == catalog_->get_revision()) return;
  for (const auto& [name, record] : switches_) {
    if (is_due(record)) inventory_->add_record(record);
  }
}

bool SwitchScheduler::is_due(const RecordPointer& record) const {
  const std::string& name = record->get_name();
  if (catalog_->get_records(name).covers_record(*record) ||
      !catalog_->is_key_trusted(record->signer_key, name))
    return false;
  const ChannelPointer& pointer = *record->get_channel_pointer();
  const RecordSet& target_records = catalog_->get_records(pointer.target.name);
  const auto manifest = target_records.find_manifest(pointer.target);
  return manifest && !manifest->is_embargoed() && !target_records.is_republished_after(pointer) &&
         target_records.get_sequence_number() >= pointer.target_sequence_number;
}

RecordPointer SwitchScheduler::find_switch(const std::string& channel_name) const {
  const auto found = switches_.find(channel_name);
  return found == switches_.end() ? nullptr : found->second;
}

std::vector<std::string> SwitchScheduler::list_channels(const std::string& target_name) const {
  std::vector<std::string> names;
  for (const auto& [name, record] : switches_) {
    if (record->get_channel_pointer()->target.name == target_name) names.push_back(name);
  }
  return names;
}

}  // namespace rankcast
