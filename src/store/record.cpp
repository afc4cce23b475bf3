#include "store/record.hpp"

namespace rankcast {
namespace {

constexpr std::array<uint8_t, 4> kRecordMagic = {'R', 'K', 'S', 'T'};

enum class RecordType : uint8_t { kIdentity, kPublication, kTombstone };

void write_body(ByteWriter& writer, const StoreId& store_id) { writer.write_bytes(store_id.bytes); }
void write_body(ByteWriter& writer, const Tombstone& tombstone) { write_tombstone(writer, tombstone); }

void write_body(ByteWriter& writer, const PublicationRecord& record) {
  write_manifest(writer, record.manifest);
  if (record.certificate) write_certificate(writer, *record.certificate);
}

Record read_body(ByteReader& reader) {
  switch (static_cast<RecordType>(reader.read_integer<uint8_t>())) {
    case RecordType::kIdentity:
      return StoreId{reader.read_array<kStoreIdBytes>()};
    case RecordType::kPublication: {
      PublicationRecord record{.manifest = read_manifest(reader)};
      if (reader.get_remaining_size() > kDigestBytes) record.certificate = read_certificate(reader);
      return record;
    }
    case RecordType::kTombstone:
      return read_tombstone(reader);
  }
  reader.set_invalid();
  return {};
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
  if (const auto version = reader.read_integer<uint8_t>(); version != kStoreFormatVersion) {
    return make_error(ErrorCode::kIo,
                      "store format version {} is not supported; this release reads version {}", version,
                      kStoreFormatVersion);
  }
  Record record = read_body(reader);
  const Digest checksum = reader.read_array<kDigestBytes>();
  if (!reader.is_complete() || checksum != compute_sha256(bytes.first(bytes.size() - kDigestBytes))) {
    return make_error(ErrorCode::kIo, "the record is corrupt");
  }
  return record;
}

}  // namespace rankcast
