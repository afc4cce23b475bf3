#include "names/resolution_records.hpp"

namespace rankcast {

void ResolutionRecords::add_record(const RecordPointer& record) {
  const std::string target_name = records_.follow_channel(reference_).name;
  if (record->get_name() == reference_.name) {
    records_.add_record(record);
    if (records_.follow_channel(reference_).name != target_name) target_records_ = {};
  } else if (record->get_name() == target_name) {
    target_records_.add_record(record);
  }
}

const RecordSet& ResolutionRecords::get_records(std::string_view name) const {
  static const RecordSet kNoRecords;
  if (name == reference_.name) return records_;
  return name == records_.follow_channel(reference_).name ? target_records_ : kNoRecords;
}

RecordPointer ResolutionRecords::find_channel_record() const {
  return records_.find_channel_pointer() != nullptr ? records_.find_current_record() : nullptr;
}

std::vector<std::shared_ptr<const Manifest>> ResolutionRecords::list_manifests() const {
  return resolve_reference(reference_, records_, get_records(records_.follow_channel(reference_).name));
}

std::optional<std::string> ResolutionRecords::find_withdrawal_reason() const {
  const ContentReference target = records_.follow_channel(reference_);
  const RecordSet& records = get_records(target.name);
  if (!records.find_current_record() || !list_manifests().empty()) return std::nullopt;
  if (records.find_manifest(target))
    return fmt::format("its target {} was unpublished after the channel was set", target.name);
  const char* state = std::holds_alternative<Tombstone>(records.find_current_record()->change)
                          ? "was unpublished"
                          : "is published with different content";
  if (target.name == reference_.name) return fmt::format("the name {}", state);
  if (records.get_sequence_number() <= records_.find_channel_pointer()->target_sequence_number)
    return std::nullopt;
  return fmt::format("its target {} {}", target.name, state);
}

}  // namespace rankcast
