#include "store/record.hpp"

#include "base/message_fields.hpp"

namespace rankcast {
namespace {

constexpr std::array<uint8_t, 4> kRecordMagic = {'R', 'K', 'S', 'T'};

/// In format 1, these bytes follow the manifest of a content that is published and complete.
constexpr size_t kCertificateBytes = 96;

void write_digest(ByteWriter& writer, const Digest& digest) { writer.write_bytes(digest); }
Digest read_digest(ByteReader& reader) { return reader.read_array<kDigestBytes>(); }

void write_body(ByteWriter& writer, const StoreId& store_id) { writer.write_bytes(store_id.bytes); }
void write_body(ByteWriter& writer, const Vote& vote) { write_vote(writer, vote); }

void write_body(ByteWriter& writer, const UploadRecord& upload) {
  write_manifest(writer, upload.manifest);
  if (upload.is_content_complete) write_flag(writer, true);
}

void write_body(ByteWriter& writer, const CommittedRecord& committed) {
  write_name_record(writer, committed.record);
  write_flag(writer, committed.is_content_complete);
}

void write_body(ByteWriter& writer, const MembershipRecord& membership) {
  writer.write_integer(membership.origin_count);
  writer.write_integer(membership.configured_count);
  writer.write_varint(membership.max_round);
  write_optional(writer, membership.fingerprint, write_digest);
  write_member_ids(writer, membership.member_ids);
}

void write_body(ByteWriter& writer, const EscrowRecord& escrow) {
  write_content_reference(writer, escrow.reference);
  writer.write_bytes(escrow.key.bytes);
}

void write_body(ByteWriter& writer, const NodeRevocation& revocation) {
  write_node_revocation(writer, revocation);
}

void write_body(ByteWriter& writer, const HistoryRecord& history) {
  write_name_record(writer, history.record);
}
void write_body(ByteWriter& writer, const SwitchRecord& scheduled) {
  write_name_record(writer, scheduled.record);
}

void write_body(ByteWriter& writer, const RestoredRecord& restored) {
  writer.write_bytes(restored.signature);
}

Record read_body(ByteReader& reader) {
  switch (reader.read_integer<uint8_t>()) {
    case 0:
      return StoreId{reader.read_array<kStoreIdBytes>()};
    case 1:
      return UploadRecord{read_manifest(reader),
                          reader.get_remaining_size() > kDigestBytes && read_flag(reader)};
    case 2:
      return CommittedRecord{read_name_record(reader), read_flag(reader)};
    case 3:
      return read_vote(reader);
    case 4:
      return MembershipRecord{reader.read_integer<uint16_t>(), reader.read_integer<uint16_t>(),
                              reader.read_varint(), read_optional(reader, read_digest),
                              read_member_ids(reader)};
    case 5:
      return EscrowRecord{read_content_reference(reader), {read_digest(reader)}};
    case 6:
      return read_node_revocation(reader);
    case 7:
      return HistoryRecord{read_name_record(reader)};
    case 8:
      return SwitchRecord{read_name_record(reader)};
    case 9:
      return RestoredRecord{reader.read_array<kSignatureBytes>()};
    default:
      reader.set_invalid();
      return {};
  }
}

Record read_version_1_body(ByteReader& reader) {
  switch (reader.read_integer<uint8_t>()) {
    case 0:
      return StoreId{reader.read_array<kStoreIdBytes>()};
    case 1: {
      Manifest manifest = read_manifest(reader);
      if (reader.get_remaining_size() <= kDigestBytes) return UploadRecord{std::move(manifest)};
      reader.read_bytes(kCertificateBytes);
      return CommittedRecord{.record = {.change = std::move(manifest)}, .is_content_complete = true};
    }
    case 2:
      return CommittedRecord{.record = {.change = read_tombstone(reader)}};
    default:
      reader.set_invalid();
      return {};
  }
}

std::string make_file_name(const ContentReference& reference, std::string_view extension) {
  return format_hex(compute_sha256(as_byte_span(to_string(reference)))).append(extension);
}

}  // namespace

Bytes encode_record(const Record& record) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(kRecordMagic);
  writer.write_integer(kStoreFormatVersion);
  writer.write_integer(static_cast<uint8_t>(record.index()));
  std::visit([&](const auto& body) { write_body(writer, body); }, record);
  writer.write_bytes(compute_sha256(bytes));
  return bytes;
}

Result<Record> parse_record(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_array<kRecordMagic.size()>() != kRecordMagic || bytes.size() < kDigestBytes) {
    return make_error(ErrorCode::kIo, "not a store record");
  }
  const auto version = reader.read_integer<uint8_t>();
  if (version == 0 || version > kStoreFormatVersion) {
    return make_error(ErrorCode::kIo,
                      "store format version {} is not supported; this release reads versions 1 to {}",
                      version, kStoreFormatVersion);
  }
  Record record = version == 1 ? read_version_1_body(reader) : read_body(reader);
  const Digest checksum = read_digest(reader);
  if (!reader.is_complete() || checksum != compute_sha256(bytes.first(bytes.size() - kDigestBytes))) {
    return make_error(ErrorCode::kIo, "the record is corrupt");
  }
  return record;
}

std::string get_record_file_name(const Record& record) {
  if (const auto* upload = std::get_if<UploadRecord>(&record))
    return make_file_name(get_reference(upload->manifest), ".publication");
  if (const auto* committed = std::get_if<CommittedRecord>(&record)) {
    constexpr std::array kExtensions{".publication", ".tombstone", ".channel"};
    return make_file_name(committed->record.get_reference(),
                          kExtensions.at(committed->record.change.index()));
  }
  if (const auto* vote = std::get_if<Vote>(&record))
    return make_file_name({vote->proposal.get_name()}, ".vote");
  if (const auto* escrow = std::get_if<EscrowRecord>(&record))
    return make_file_name(escrow->reference, ".key");
  if (const auto* revocation = std::get_if<NodeRevocation>(&record))
    return make_file_name({format_hex(revocation->root_key.bytes) + revocation->name}, ".revocation");
  if (const auto* history = std::get_if<HistoryRecord>(&record))
    return make_file_name({fmt::format("{}@{}", history->record.get_name(), history->record.sequence_number)},
                          ".history");
  if (const auto* scheduled = std::get_if<SwitchRecord>(&record))
    return make_file_name({scheduled->record.get_name()}, ".switch");
  if (const auto* restored = std::get_if<RestoredRecord>(&record))
    return format_hex(compute_sha256(restored->signature)) + ".restored";
  return std::holds_alternative<StoreId>(record) ? "identity" : "origins.membership";
}

}  // namespace rankcast
