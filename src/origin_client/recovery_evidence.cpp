#include "origin_client/recovery_evidence.hpp"

#include "names/record_heads.hpp"

namespace rankcast {
namespace {

/// `current` is null for a name without a record.
bool has_same_effect(const NameRecord& record, const RecordPointer& current) {
  if (!current || record.change.index() != current->change.index())
    return !current && std::holds_alternative<Tombstone>(record.change);
  if (const ChannelPointer* pointer = record.get_channel_pointer())
    return pointer->target == current->get_channel_pointer()->target;
  const Manifest* manifest = record.get_manifest();
  if (manifest == nullptr) return true;
  const Manifest& other = *current->get_manifest();
  return manifest->content_id == other.content_id && manifest->is_embargoed() == other.is_embargoed() &&
         (!manifest->is_embargoed() || manifest->embargo->release_time == other.embargo->release_time);
}

}  // namespace

std::vector<RecordPointer> NameEvidence::list_candidates() const {
  std::vector<RecordPointer> records;
  std::ranges::copy_if(reported_records, std::back_inserter(records), [this](const RecordPointer& record) {
    return is_trusted(*record) && !stored_records.covers_record(*record);
  });
  if (RecordPointer stored = stored_records.find_current_record()) records.push_back(std::move(stored));
  return records;
}

std::vector<RecordPointer> NameEvidence::list_missed_records(const RecordPointer& current) const {
  std::vector<RecordPointer> records;
  std::ranges::copy_if(reported_records, std::back_inserter(records), [&](const RecordPointer& record) {
    return is_trusted(*record) && !has_same_effect(*record, current) &&
           (!current || (supersedes(*current, *record) && !includes_change(*current, *record)));
  });
  return records;
}

void RecoveryEvidence::add_row(const RecoveryRow& row) {
  const RecordStage stage =
      row.source == RecordSource::kVote ? RecordStage::kProposed : RecordStage::kCommitted;
  NameEvidence& name = names_[row.record.get_name()];
  const auto record = std::make_shared<const NameRecord>(row.record);
  if (row.source == RecordSource::kRouter || row.source == RecordSource::kChannelHistory) {
    auto& records = row.source == RecordSource::kRouter ? name.reported_records : name.channel_history;
    const auto next = std::ranges::find_if(
        records, [&](const RecordPointer& other) { return !supersedes(*other, row.record); });
    if (next == records.end() || **next != row.record) {
      if (!has_valid_signatures(row.record, stage)) return;
      records.insert(next, record);
    }
  } else {
    RecordSet& records = row.source == RecordSource::kStore
                             ? name.stored_records
                             : (row.source == RecordSource::kSwitch ? name.switch_records : name.proposals);
    const auto is_equal = [&](const RecordPointer& other) { return *other == row.record; };
    if (std::ranges::none_of(records.get_records(), is_equal) && !has_valid_signatures(row.record, stage))
      return;
    records.add_record(record);
  }
  if (row.is_trusted) {
    name.trusted_signatures.insert(row.record.signature);
    highest_epoch_ = std::max(highest_epoch_, get_epoch(row.record.sequence_number));
  }
  const Manifest* manifest = row.record.get_manifest();
  if (manifest != nullptr && row.has_content) name.held_content_ids.insert(manifest->content_id);
  if (manifest != nullptr && row.damaged_generations) {
    GenerationSet& generations =
        name.damaged_generations.try_emplace(manifest->content_id, *row.damaged_generations).first->second;
    generations = generations.intersect_set(*row.damaged_generations);
  }
}

bool RecoveryEvidence::has_stored_record() const {
  return std::ranges::any_of(
      names_, [](const auto& item) { return !item.second.stored_records.get_records().empty(); });
}

RecordPointer RecoveryEvidence::find_missing_record(uint64_t min_epoch) const {
  for (const auto& [name, evidence] : names_) {
    const RecordPointer stored = evidence.stored_records.find_current_record();
    for (const RecordPointer& record : evidence.list_candidates()) {
      if (record != stored && (stored || get_epoch(record->sequence_number) >= min_epoch)) return record;
    }
  }
  return nullptr;
}

std::vector<RecordPointer> RecoveryEvidence::list_missed_records() const {
  std::vector<RecordPointer> records;
  for (const auto& [name, evidence] : names_) {
    std::ranges::move(evidence.list_missed_records(evidence.stored_records.find_current_record()),
                      std::back_inserter(records));
  }
  return records;
}

}  // namespace rankcast
