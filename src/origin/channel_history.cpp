#include "origin/channel_history.hpp"

#include <ranges>

#include "origin_protocol/publish_messages.hpp"

namespace rankcast {

ChannelHistory::ChannelHistory(const StoreRecords& loaded, RecordWriter& writer) : writer_(&writer) {
  for (const LoadedRecord& loaded_record : loaded.records) {
    if (const auto* history = std::get_if<HistoryRecord>(&loaded_record.record))
      records_[history->record.get_name()][history->record.sequence_number] = history->record;
  }
}

void ChannelHistory::handle_durable_record(const NameRecord& record) {
  const auto found = records_.find(record.get_name());
  const bool follows_pointer =
      found != records_.end() && found->second.rbegin()->second.get_channel_pointer() != nullptr;
  if (record.get_manifest() != nullptr || (record.get_channel_pointer() == nullptr && !follows_pointer))
    return;
  std::map<uint64_t, NameRecord>& records = records_[record.get_name()];
  records[record.sequence_number] = record;
  writer_->write_record(HistoryRecord{record});
  while (records.size() > kMaxHistoryEntries)
    writer_->remove_record(HistoryRecord{records.extract(records.begin()).mapped()});
}

std::vector<NameRecord> ChannelHistory::list_records(const std::string& channel_name) const {
  if (!records_.contains(channel_name)) return {};
  const auto records = std::views::values(records_.at(channel_name));
  return {records.begin(), records.end()};
}

}  // namespace rankcast
