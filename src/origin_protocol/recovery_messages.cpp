#include "origin_protocol/recovery_messages.hpp"

#include "content/vote.hpp"
#include "names/catalog_messages.hpp"

namespace rankcast {
namespace {

/// A command and an origin of different versions refuse each other before the first write.
constexpr uint64_t kRecoveryVersion = 2;

std::string read_optional_name(ByteReader& reader) {
  std::string name = reader.read_string();
  if (!name.empty() && !validate_name(name)) reader.set_invalid();
  return name;
}

}  // namespace

Bytes make_signed_bytes(const EpochStart& start) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_string("rankcast epoch");
  writer.write_varint(start.epoch);
  writer.write_varint(start.origin_count);
  return bytes;
}

void write_body(ByteWriter& writer, const RecoveryQuery& query) {
  writer.write_string(query.after_name);
  write_flag(writer, query.is_dry_run);
  writer.write_varint(kRecoveryVersion);
}
void read_body(ByteReader& reader, RecoveryQuery& query) {
  query = {read_optional_name(reader), read_flag(reader)};
  if (reader.read_varint() != kRecoveryVersion) reader.set_invalid();
}

void write_body(ByteWriter& writer, const RecoveryRow& row) {
  write_enumerator(writer, row.source);
  write_name_record(writer, row.record);
  write_flag(writer, row.is_trusted);
  write_flag(writer, row.has_content);
  write_optional(writer, row.damaged_generations, write_generation_set);
}
void read_body(ByteReader& reader, RecoveryRow& row) {
  row = {reader.read_enum(RecordSource::kVote), read_name_record(reader), read_flag(reader),
         read_flag(reader)};
  row.damaged_generations = read_optional(reader, [](ByteReader& input) {
    return read_generation_set(input, std::numeric_limits<GenerationIndex>::max());
  });
  if (row.source == RecordSource::kSwitch && row.record.get_channel_pointer() == nullptr)
    reader.set_invalid();
}

void write_body(ByteWriter& writer, const RecoveryPage& page) {
  writer.write_string(page.last_name);
  write_flag(writer, page.is_store_intact);
  writer.write_varint(page.origin_count);
  writer.write_varint(page.epoch);
  writer.write_integer(page.unix_time);
  write_router_names(writer, page.unheard_router_names);
}
void read_body(ByteReader& reader, RecoveryPage& page) {
  page = {read_optional_name(reader),      read_flag(reader),
          reader.read_varint<uint16_t>(),  reader.read_varint(),
          reader.read_integer<uint64_t>(), read_router_names(reader)};
}

void write_body(ByteWriter& writer, const RecoveredRecords& request) {
  write_list(writer, request.records, [](ByteWriter& output, const RecoveredRecord& recovered) {
    write_name_record(output, recovered.record);
    output.write_varint(recovered.replaced_number);
  });
}
void read_body(ByteReader& reader, RecoveredRecords& request) {
  request.records = read_list(reader, kMaxRecoveredRecordCount, [](ByteReader& input) {
    return RecoveredRecord{read_name_record(input), input.read_varint()};
  });
}

void write_body(ByteWriter& writer, const EpochStart& start) {
  writer.write_varint(start.epoch);
  writer.write_varint(start.origin_count);
  writer.write_bytes(start.publisher_key.bytes);
  writer.write_bytes(start.signature);
}
void read_body(ByteReader& reader, EpochStart& start) {
  start = {reader.read_varint(kMaxEpoch),
           static_cast<uint16_t>(reader.read_varint(kMaxOriginCount)),
           {reader.read_array<kKeyBytes>()},
           reader.read_array<kSignatureBytes>()};
}

}  // namespace rankcast
