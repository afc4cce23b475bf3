// Keeps the last records of each channel that this origin has stored, for `rankcast channel history`.
#pragma once

#include "origin/record_writer.hpp"

namespace rankcast {

class ChannelHistory {
 public:
  ChannelHistory(const StoreRecords& loaded, RecordWriter& writer);

  /// Keeps a channel pointer, and the tombstone that follows one.
  void handle_durable_record(const NameRecord& record);

  /// Returns the oldest record first.
  [[nodiscard]] std::vector<NameRecord> list_records(const std::string& channel_name) const;

 private:
  RecordWriter* writer_;
  std::map<std::string, std::map<uint64_t, NameRecord>> records_;  ///< By name and sequence number.
};

}  // namespace rankcast
