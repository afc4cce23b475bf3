#include "names/directory_messages.hpp"

#include "base/extension_fields.hpp"
#include "base/message_fields.hpp"
#include "routing/origin_statements.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kDirectoryVersion = 2;
constexpr uint8_t kReplyType = 3;  ///< The lower types are the values of DirectoryOperation.

// The extension fields of a request and of a reply.
constexpr uint64_t kDenialNonceField = 1;
constexpr uint64_t kTokenPrefixField = 2;
constexpr uint64_t kDenialProofField = 1;

void write_holder(ByteWriter& writer, const HolderInfo& holder) {
  writer.write_bytes(holder.store_id.bytes);
  writer.write_string(holder.label);
  write_flag(writer, holder.is_reachable);
}

HolderInfo read_holder(ByteReader& reader) {
  return {.store_id = {reader.read_array<kStoreIdBytes>()},
          .label = sanitize_label(reader.read_string()),
          .is_reachable = read_flag(reader)};
}

void write_row(ByteWriter& writer, const DirectoryRow& row) {
  write_name_record(writer, row.record);
  write_list(writer, row.holders, write_holder);
}

DirectoryRow read_row(ByteReader& reader) {
  return {.record = read_name_record(reader), .holders = read_list(reader, kMaxHoldersPerRow, read_holder)};
}

}  // namespace

Bytes encode_directory_request(const DirectoryRequest& request) {
  Bytes bytes{kDirectoryVersion, static_cast<uint8_t>(request.operation)};
  ByteWriter writer(bytes);
  writer.write_varint(request.request_id);
  if (request.operation == DirectoryOperation::kList) {
    writer.write_string(request.name_prefix);
    writer.write_string(request.after_name);
  } else {
    write_content_reference(writer, request.reference);
  }
  if (request.denial_nonce != 0) write_varint_extension(writer, kDenialNonceField, request.denial_nonce);
  if (request.token_prefix != "/") {
    writer.write_varint(kTokenPrefixField);
    writer.write_string(request.token_prefix);
  }
  return bytes;
}

std::optional<DirectoryRequest> parse_directory_request(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_integer<uint8_t>() != kDirectoryVersion) return std::nullopt;
  DirectoryRequest request{.operation = reader.read_enum(DirectoryOperation::kList),
                           .request_id = reader.read_varint()};
  if (request.operation == DirectoryOperation::kList) {
    request.name_prefix = reader.read_string();
    request.after_name = reader.read_string();
    if (request.name_prefix != "/" && !validate_name(request.name_prefix)) return std::nullopt;
  } else {
    request.reference = read_content_reference(reader);
  }
  read_extensions(reader, [&](uint64_t type, ByteReader& field) {
    if (type == kDenialNonceField) request.denial_nonce = field.read_varint();
    if (type != kTokenPrefixField) return;
    const ByteSpan value = field.read_bytes(field.get_remaining_size());
    request.token_prefix.assign(value.begin(), value.end());
  });
  return reader.accept_if_complete(std::move(request));
}

Bytes encode_directory_reply(const DirectoryReply& reply) {
  Bytes bytes{kDirectoryVersion, kReplyType};
  ByteWriter writer(bytes);
  writer.write_varint(reply.request_id);
  write_enumerator(writer, reply.status);
  write_enumerator(writer, reply.freshness);
  writer.write_varint(reply.confirmation_count);
  writer.write_varint(reply.origin_count);
  write_flag(writer, reply.has_next_page);
  write_list(writer, reply.rows, write_row);
  if (!reply.denial_proof.empty()) {
    writer.write_varint(kDenialProofField);
    writer.write_sized_bytes(reply.denial_proof);
  }
  return bytes;
}

bool is_directory_reply(ByteSpan bytes) {
  return bytes.size() >= 2 && bytes[0] == kDirectoryVersion && bytes[1] == kReplyType;
}

std::optional<DirectoryReply> parse_directory_reply(ByteSpan bytes) {
  if (!is_directory_reply(bytes)) return std::nullopt;
  ByteReader reader(bytes.subspan(2));
  DirectoryReply reply{
      .request_id = reader.read_varint(),
      .status = read_extensible_enum(reader, DirectoryStatus::kNotEntitled, DirectoryStatus::kOverloaded),
      .freshness = reader.read_enum(Freshness::kConfirmed),
      .confirmation_count = reader.read_varint<uint16_t>(),
      .origin_count = reader.read_varint<uint16_t>(),
      .has_next_page = read_flag(reader),
      .rows = read_list(reader, kMaxRowsPerReply, read_row)};
  read_extensions(reader, [&](uint64_t type, ByteReader& field) {
    const ByteSpan value = field.read_bytes(field.get_remaining_size());
    if (type == kDenialProofField) reply.denial_proof.assign(value.begin(), value.end());
  });
  return reader.accept_if_complete(std::move(reply));
}

size_t get_encoded_size(const std::vector<DirectoryRow>& rows) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_list(writer, rows, write_row);
  return bytes.size();
}

}  // namespace rankcast
