#include "origin_protocol/publish_messages.hpp"

#include "base/message_fields.hpp"
#include "face/face_table.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kPublishProtocolVersion = 2;

void write_body(ByteWriter& writer, const PublishOffer& offer) {
  write_manifest(writer, offer.manifest);
  write_flag(writer, offer.is_alias);
}
void read_body(ByteReader& reader, PublishOffer& offer) {
  offer = {read_manifest(reader), read_flag(reader)};
}

void write_body(ByteWriter& writer, const PublishDeferral& deferral) { writer.write_string(deferral.reason); }
void read_body(ByteReader& reader, PublishDeferral& deferral) {
  deferral.reason = read_printable_text(reader);
}

void write_body(ByteWriter& writer, const UploadProgress& progress) {
  writer.write_bytes(progress.store_id.bytes);
  writer.write_varint(progress.stored_bytes);
  writer.write_varint(progress.step_count);
}
void read_body(ByteReader& reader, UploadProgress& progress) {
  progress = {{reader.read_array<kStoreIdBytes>()}, reader.read_varint(), reader.read_varint()};
}

void write_body(ByteWriter& /*writer*/, const UploadReceipt& /*receipt*/) {}
void read_body(ByteReader& /*reader*/, UploadReceipt& /*receipt*/) {}

void write_body(ByteWriter& writer, const StoreConfirmation& confirmation) {
  writer.write_bytes(confirmation.store_id.bytes);
}
void read_body(ByteReader& reader, StoreConfirmation& confirmation) {
  confirmation.store_id.bytes = reader.read_array<kStoreIdBytes>();
}

void write_body(ByteWriter& writer, const PublishRejection& rejection) {
  writer.write_integer(static_cast<uint8_t>(rejection.code));
  writer.write_string(rejection.reason);
}
void read_body(ByteReader& reader, PublishRejection& rejection) {
  rejection.code = static_cast<ErrorCode>(reader.read_integer<uint8_t>());
  if (rejection.code < ErrorCode::kOther || rejection.code > ErrorCode::kConflict) reader.set_invalid();
  rejection.reason = read_printable_text(reader);
}

void write_body(ByteWriter& writer, const PurgeRequest& request) {
  writer.write_string(request.name_prefix);
  writer.write_varint(request.is_dry_run ? 1 : 0);
}
void read_body(ByteReader& reader, PurgeRequest& request) {
  request = {reader.read_string(), reader.read_varint(1) == 1};
  if (request.name_prefix != "/" && !validate_name(request.name_prefix)) reader.set_invalid();
}

void write_body(ByteWriter& writer, const PurgeReport& report) {
  writer.write_varint(report.upload_count);
  writer.write_varint(report.size_bytes);
  writer.write_varint(report.uploads.size());
  for (const PurgedUpload& upload : report.uploads) {
    writer.write_string(upload.name);
    writer.write_bytes(upload.content_id.bytes);
    writer.write_varint(upload.size_bytes);
  }
}
void read_body(ByteReader& reader, PurgeReport& report) {
  report.upload_count = reader.read_varint();
  report.size_bytes = reader.read_varint();
  report.uploads.resize(reader.read_varint(kMaxPurgeReportEntries));
  for (PurgedUpload& upload : report.uploads) {
    upload = {read_printable_text(reader), {reader.read_array<kDigestBytes>()}, reader.read_varint()};
  }
}

void write_body(ByteWriter& writer, const DepositRequest& request) {
  writer.write_bytes(request.sealing_key.bytes);
}
void read_body(ByteReader& reader, DepositRequest& request) {
  request.sealing_key.bytes = reader.read_array<kKeyBytes>();
}

void write_body(ByteWriter& writer, const KeyDeposit& deposit) { writer.write_bytes(deposit.sealed_key); }
void read_body(ByteReader& reader, KeyDeposit& deposit) {
  deposit.sealed_key = reader.read_array<kSealedKeyBytes>();
}

void write_body(ByteWriter& writer, const NodeRevocation& revocation) {
  write_node_revocation(writer, revocation);
}
void read_body(ByteReader& reader, NodeRevocation& revocation) { revocation = read_node_revocation(reader); }

void write_body(ByteWriter& writer, const ScheduledSwitch& scheduled) {
  write_name_record(writer, scheduled.record);
}

void read_body(ByteReader& reader, ScheduledSwitch& scheduled) {
  scheduled.record = read_name_record(reader);
  if (scheduled.record.get_channel_pointer() == nullptr) reader.set_invalid();
}

void write_body(ByteWriter& writer, const HistoryRequest& request) {
  writer.write_string(request.channel_name);
}

void read_body(ByteReader& reader, HistoryRequest& request) {
  request.channel_name = reader.read_string();
  if (!validate_name(request.channel_name)) reader.set_invalid();
}

void write_body(ByteWriter& writer, const HistoryEntry& entry) { write_name_record(writer, entry.record); }
void read_body(ByteReader& reader, HistoryEntry& entry) { entry.record = read_name_record(reader); }

template <size_t kIndex = 0>
std::optional<PublishMessage> read_alternative(ByteReader& reader, size_t type_index) {
  if constexpr (kIndex < std::variant_size_v<PublishMessage>) {
    if (type_index != kIndex) return read_alternative<kIndex + 1>(reader, type_index);
    std::variant_alternative_t<kIndex, PublishMessage> body;
    read_body(reader, body);
    if (reader.is_complete()) return body;
  }
  return std::nullopt;
}

}  // namespace

Bytes encode_publish_message(const PublishMessage& message) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_integer(kPublishProtocolVersion);
  writer.write_integer(static_cast<uint8_t>(message.index()));
  std::visit([&](const auto& body) { write_body(writer, body); }, message);
  return bytes;
}

std::optional<PublishMessage> parse_publish_message(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_integer<uint8_t>() != kPublishProtocolVersion) return std::nullopt;
  return read_alternative(reader, reader.read_integer<uint8_t>());
}

void send_publish_message(FaceTable& faces, FaceId face_id, const PublishMessage& message) {
  faces.send_message(face_id, MessageChannel::kPublish, encode_publish_message(message));
}

}  // namespace rankcast
