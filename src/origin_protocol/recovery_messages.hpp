// The messages of `rankcast recover-history`, which are alternatives of PublishMessage. See
// docs/store-format.md.
#pragma once

#include "content/name_record.hpp"

namespace rankcast {

/// Keeps RecoveredRecords within kMaxMessageBytes.
inline constexpr size_t kMaxRecoveredRecordCount = 24;

/// Keeps every sequence number and round of the epoch below 2^63.
inline constexpr uint64_t kMaxEpoch = (INT64_MAX / kSlotsPerEpoch) / 2;

/// To an origin: send a RecoveryRow per record of the next names, and then a RecoveryPage. The first page
/// waits for the reports of the routers, and meanwhile the origin sends UploadProgress and PublishDeferral.
struct RecoveryQuery {
  std::string after_name;
  bool is_dry_run = false;  ///< Otherwise the origin does not catch up by itself until the session ends.
  bool operator==(const RecoveryQuery&) const = default;
};

/// Bounds RecoveryRow::damaged_generations.
inline constexpr size_t kMaxDamagedRangeCount = 64;

enum class RecordSource : uint8_t {
  kStore,
  kSwitch,
  kRouter,
  kChannelHistory,  ///< One of the last records of a channel.
  kVote,            ///< The record is a proposal.
};

struct RecoveryRow {
  RecordSource source = RecordSource::kStore;
  NameRecord record;
  bool is_trusted = false;   ///< The origin trusts the keys of the record and of its change.
  bool has_content = false;  ///< The origin has the files of the manifest, and any release key.

  /// Set if the origin has a copy that was complete, but lacks these generations, and perhaps further ones.
  std::optional<GenerationSet> damaged_generations;
  bool operator==(const RecoveryRow&) const = default;
};

struct RecoveryPage {
  std::string last_name;  ///< Empty for the last page.
  bool is_store_intact = false;
  uint16_t origin_count = 0;
  uint64_t epoch = 0;      ///< Of the origin's highest round.
  uint64_t unix_time = 0;  ///< In microseconds.
  std::vector<std::string> unheard_router_names;
  bool operator==(const RecoveryPage&) const = default;
};

struct RecoveredRecord {
  NameRecord record;
  uint64_t replaced_number = 0;  ///< The origin refuses the record if the name has changed since this one.
  bool operator==(const RecoveredRecord&) const = default;
};

/// To an origin: store these committed records without a vote.
struct RecoveredRecords {
  std::vector<RecoveredRecord> records;
  bool operator==(const RecoveredRecords&) const = default;
};

/// To an origin that has each trusted record in `epoch`: start to vote.
struct EpochStart {
  uint64_t epoch = 0;
  uint16_t origin_count = 0;
  PublicKey publisher_key;
  Signature signature{};
  bool operator==(const EpochStart&) const = default;
};

/// Returns what the signature covers.
Bytes make_signed_bytes(const EpochStart& start);

void write_body(ByteWriter& writer, const RecoveryQuery& query);
void read_body(ByteReader& reader, RecoveryQuery& query);
void write_body(ByteWriter& writer, const RecoveryRow& row);
void read_body(ByteReader& reader, RecoveryRow& row);
void write_body(ByteWriter& writer, const RecoveryPage& page);
void read_body(ByteReader& reader, RecoveryPage& page);
void write_body(ByteWriter& writer, const RecoveredRecords& request);
void read_body(ByteReader& reader, RecoveredRecords& request);
void write_body(ByteWriter& writer, const EpochStart& start);
void read_body(ByteReader& reader, EpochStart& start);

}  // namespace rankcast
