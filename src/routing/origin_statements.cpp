#include "routing/origin_statements.hpp"

#include "base/message_fields.hpp"

namespace rankcast {

Bytes make_signed_bytes(const OriginCredential& credential) {
  OriginCredential unsigned_credential = credential;
  unsigned_credential.identity_signature.signature = {};
  return encode_for_signing("rankcast credential", std::move(unsigned_credential), write_credential);
}

Bytes make_signed_bytes(const SequenceProof& proof) {
  return encode_for_signing("rankcast sequence number", proof, write_sequence_proof);
}

Bytes make_signed_bytes(const LogCheckpoint& checkpoint) {
  return encode_for_signing("rankcast checkpoint", checkpoint, write_checkpoint);
}

std::optional<NodeCertificate> verify_credential_identity(const OriginCredential& credential,
                                                          const RootOfTrust& root) {
  const auto certificate =
      verify_certified_signature(credential.identity_signature, make_signed_bytes(credential), root);
  return certificate && certificate->role == Role::kOrigin ? certificate : std::nullopt;
}

std::string sanitize_label(std::string_view label) {
  std::string result(label.substr(0, kMaxLabelBytes));
  std::ranges::replace_if(result, [](char character) { return character < ' ' || character > '~'; }, '?');
  return result;
}

void write_description(ByteWriter& writer, const OriginDescription& description) {
  writer.write_bytes(description.store_id.bytes);
  writer.write_integer(description.origin_count);
  writer.write_string(description.label);
  writer.write_bytes(description.sealing_key.bytes);
}

OriginDescription read_description(ByteReader& reader) {
  return {.store_id = {reader.read_array<kStoreIdBytes>()},
          .origin_count = reader.read_integer<uint16_t>(),
          .label = sanitize_label(reader.read_string()),
          .sealing_key = {reader.read_array<kKeyBytes>()}};
}

void write_credential(ByteWriter& writer, const OriginCredential& credential) {
  write_node_id(writer, credential.origin_id);
  writer.write_varint(credential.revision);
  writer.write_bytes(credential.run_key.bytes);
  write_description(writer, credential.description);
  write_certified_signature(writer, credential.identity_signature);
  writer.write_bytes(credential.signature);
}

OriginCredential read_credential(ByteReader& reader) {
  return {read_node_id(reader),
          reader.read_varint(),
          {reader.read_array<kKeyBytes>()},
          read_description(reader),
          read_certified_signature(reader),
          reader.read_array<kSignatureBytes>()};
}

void write_sequence_proof(ByteWriter& writer, const SequenceProof& proof) {
  write_node_id(writer, proof.origin_id);
  writer.write_varint(proof.sequence_number);
  writer.write_bytes(proof.signature);
}

SequenceProof read_sequence_proof(ByteReader& reader) {
  return {read_node_id(reader), reader.read_varint(), reader.read_array<kSignatureBytes>()};
}

void write_checkpoint(ByteWriter& writer, const LogCheckpoint& checkpoint) {
  write_node_id(writer, checkpoint.origin_id);
  writer.write_varint(checkpoint.version);
  write_flag(writer, checkpoint.is_origin_current);
  writer.write_bytes(checkpoint.entries_digest);
  writer.write_bytes(checkpoint.signature);
}

LogCheckpoint read_checkpoint(ByteReader& reader) {
  return {read_node_id(reader), reader.read_varint(), read_flag(reader), reader.read_array<kDigestBytes>(),
          reader.read_array<kSignatureBytes>()};
}

}  // namespace rankcast
