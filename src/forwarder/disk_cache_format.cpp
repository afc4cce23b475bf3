#include "forwarder/disk_cache_format.hpp"

#include "base/message_fields.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kMagic = "RKCCACHE";
constexpr std::string_view kRecordFileMagic = "RKCNAMES";
constexpr uint32_t kRecordFileVersion = 1;

}  // namespace

Bytes encode_disk_header() {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(as_byte_span(kMagic));
  writer.write_integer(kDiskCacheVersion);
  return bytes;
}

std::optional<uint32_t> parse_disk_header(ByteSpan bytes) {
  ByteReader reader(bytes);
  const std::string_view magic = as_string_view(reader.read_bytes(kMagic.size()));
  const auto version = reader.read_integer<uint32_t>();
  if (!reader.is_complete() || magic != kMagic) return std::nullopt;
  return version;
}

Bytes encode_slot_record(const std::optional<GenerationKey>& key) {
  const GenerationKey stored_key = key.value_or(GenerationKey{});
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(stored_key.content_id.bytes);
  writer.write_integer(stored_key.index);
  return bytes;
}

std::optional<GenerationKey> parse_slot_record(ByteSpan bytes) {
  ByteReader reader(bytes);
  const GenerationKey key{{reader.read_array<kDigestBytes>()}, reader.read_integer<GenerationIndex>()};
  if (!reader.is_complete() || key.content_id == ContentId{} || key.index == UINT32_MAX) return std::nullopt;
  return key;
}

Bytes encode_record_file(const std::vector<RecordPointer>& records) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(as_byte_span(kRecordFileMagic));
  writer.write_integer(kRecordFileVersion);
  write_list(writer, records,
             [](ByteWriter& output, const RecordPointer& record) { write_name_record(output, *record); });
  return bytes;
}

std::optional<std::vector<NameRecord>> parse_record_file(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (as_string_view(reader.read_bytes(kRecordFileMagic.size())) != kRecordFileMagic ||
      reader.read_integer<uint32_t>() != kRecordFileVersion)
    return std::nullopt;
  return reader.accept_if_complete(read_list(reader, bytes.size(), read_name_record));
}

}  // namespace rankcast
