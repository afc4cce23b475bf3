// The small files of a store: its identity, its publications and its tombstones. See docs/store-format.md.
#pragma once

#include <variant>

#include "content/certificate.hpp"
#include "content/tombstone.hpp"

namespace rankcast {

inline constexpr uint8_t kStoreFormatVersion = 1;
inline constexpr size_t kMaxRecordBytes = 4096;

struct PublicationRecord {
  Manifest manifest;

  /// Present only if the content files were complete and synced first. Without it, the record is an upload.
  std::optional<Certificate> certificate;

  bool operator==(const PublicationRecord&) const = default;
};

/// The index of an alternative is its type byte on disk.
using Record = std::variant<StoreId, PublicationRecord, Tombstone>;

Bytes encode_record(const Record& record);

/// Checks the version and the checksum, but no signature. Errors are kIo; the caller adds the path.
Result<Record> parse_record(ByteSpan bytes);

inline ContentReference get_reference(const Manifest& manifest) {
  return {manifest.name, manifest.content_id};
}

}  // namespace rankcast
