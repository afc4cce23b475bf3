// The small files of a store. See docs/store-format.md.
#pragma once

#include "content/store_id.hpp"
#include "content/vote.hpp"
#include "identity/revocation.hpp"

namespace rankcast {

inline constexpr uint8_t kStoreFormatVersion = 2;
inline constexpr size_t kMaxRecordBytes = 4096;

/// Content that a publisher has offered, and that no committed record names.
struct UploadRecord {
  Manifest manifest;
  bool is_content_complete = false;
  bool operator==(const UploadRecord&) const = default;
};

struct CommittedRecord {
  NameRecord record;
  bool is_content_complete = false;  ///< The content files were complete and synced before this was written.
  bool operator==(const CommittedRecord&) const = default;
};

/// What an origin must remember about the set of voters.
struct MembershipRecord {
  uint16_t origin_count = 0;      ///< 0 if unknown.
  uint16_t configured_count = 0;  ///< The last value of --origin-count, or 0.
  uint64_t max_round = 0;         ///< At least the round of every ballot that the origin has promised.

  /// RecordFiles::get_fingerprint(), if the store has every record and vote that the origin has acknowledged.
  std::optional<Digest> fingerprint;
  std::vector<MemberId> member_ids;  ///< See VoterStatus::member_ids.
  bool operator==(const MembershipRecord&) const = default;
};

/// The key of a content under embargo.
struct EscrowRecord {
  ContentReference reference;
  ReleaseKey key;
  bool operator==(const EscrowRecord&) const = default;
};

/// A committed record of a channel, which the store keeps after it is superseded.
struct HistoryRecord {
  NameRecord record;
  bool operator==(const HistoryRecord&) const = default;
};

/// The next record of a channel, which the origin announces at the release of its target.
struct SwitchRecord {
  NameRecord record;
  bool operator==(const SwitchRecord&) const = default;
};

/// Release 0.4.0 writes it after a restore. It has no effect.
struct RestoredRecord {
  Signature signature{};  ///< Of the name record.
  bool operator==(const RestoredRecord&) const = default;
};

/// The index of an alternative is its type byte on disk.
using Record = std::variant<StoreId, UploadRecord, CommittedRecord, Vote, MembershipRecord, EscrowRecord,
                            NodeRevocation, HistoryRecord, SwitchRecord, RestoredRecord>;

Bytes encode_record(const Record& record);

/// Reads every format version. Checks the checksum, but no signature. Errors are kIo; the caller adds the
/// path.
Result<Record> parse_record(ByteSpan bytes);

/// A record replaces the one that has the same file name.
std::string get_record_file_name(const Record& record);

}  // namespace rankcast
