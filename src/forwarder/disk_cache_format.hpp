// The index file of the disk cache: a header, then one fixed-size record per slot of the data file.
// A record only says what its slot should hold. The reader verifies the slot against the signed hash tree,
// so neither file needs checksums, write ordering or fsync.
#pragma once

#include "content/name_record.hpp"

namespace rankcast {

inline constexpr uint32_t kDiskCacheVersion = 1;
inline constexpr size_t kDiskHeaderBytes = 12;
inline constexpr size_t kSlotRecordBytes = kDigestBytes + sizeof(GenerationIndex);

Bytes encode_disk_header();

/// Returns the format version, or nullopt if `bytes` is not the header of a disk cache.
std::optional<uint32_t> parse_disk_header(ByteSpan bytes);

/// The record of an empty slot, for which `key` is nullopt, is all zero.
Bytes encode_slot_record(const std::optional<GenerationKey>& key);

/// Also returns nullopt for the index UINT32_MAX, which no GenerationRange can contain.
std::optional<GenerationKey> parse_slot_record(ByteSpan bytes);

/// The records file has the catalog's current records. Parsing checks no signature.
Bytes encode_record_file(const std::vector<RecordPointer>& records);
std::optional<std::vector<NameRecord>> parse_record_file(ByteSpan bytes);

}  // namespace rankcast
