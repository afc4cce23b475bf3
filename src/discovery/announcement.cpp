#include "discovery/announcement.hpp"

#include "base/message_fields.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kClaimLabel = "rankcast address claim 1";
constexpr std::string_view kWitnessLabel = "rankcast address witness 1";

void write_claim_fields(ByteWriter& writer, const AddressClaim& claim) {
  writer.write_integer(static_cast<uint64_t>(claim.node_id));
  writer.write_varint(claim.sequence_number);
  write_socket_address(writer, claim.address);
  write_list(writer, claim.client_prefixes, [](ByteWriter& output, const IpPrefix& prefix) {
    output.write_bytes(prefix.address.bytes);
    output.write_varint(prefix.length);
  });
}

Bytes get_signed_claim_bytes(std::string_view label, const AddressClaim& claim) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(as_byte_span(label));
  write_claim_fields(writer, claim);
  writer.write_sized_bytes(claim.signer.certificate_der);
  return bytes;
}

std::optional<NodeCertificate> verify_claim_signature(std::string_view label, const AddressClaim& claim,
                                                      const CertifiedSignature& signature,
                                                      const Identity& identity) {
  std::optional<NodeCertificate> certificate = identity.verify_certificate(signature.certificate_der);
  if (certificate && !identity.make_verifying_key(certificate->public_key)
                          .has_signed(get_signed_claim_bytes(label, claim), signature.signature))
    return std::nullopt;
  return certificate;
}

}  // namespace

AnnouncerId AddressClaim::get_announcer_id() const {
  Bytes bytes = signer.certificate_der;
  ByteWriter(bytes).write_integer(static_cast<uint64_t>(node_id));
  return AnnouncerId{load_big_endian(compute_sha256(bytes).data(), sizeof(AnnouncerId))};
}

void sign_claim(AddressClaim& claim, const Identity& identity) {
  claim.signer.certificate_der = identity.get_certificate_der();
  claim.signer.signature = identity.sign_message(get_signed_claim_bytes(kClaimLabel, claim));
}

CertifiedSignature witness_claim(const AddressClaim& claim, const Identity& identity) {
  return {identity.get_certificate_der(),
          identity.sign_message(get_signed_claim_bytes(kWitnessLabel, claim))};
}

bool verify_announcement(const Announcement& announcement, const Identity& identity) {
  const AddressClaim& claim = announcement.claim;
  const auto router = verify_claim_signature(kClaimLabel, claim, claim.signer, identity);
  if (!router || router->role != Role::kRouter) return false;
  const auto witness = verify_claim_signature(kWitnessLabel, claim, announcement.witness, identity);
  // Self-enrolled nodes share one name, and each of them has the root key.
  return witness && witness->role != Role::kPublisher &&
         (witness->name != router->name || router->name == kSelfEnrolledName);
}

void write_socket_address(ByteWriter& writer, const SocketAddress& address) {
  writer.write_bytes(address.ip.bytes);
  writer.write_integer(address.port);
}

SocketAddress read_socket_address(ByteReader& reader) {
  return {{reader.read_array<sizeof(IpAddress)>()}, reader.read_integer<uint16_t>()};
}

void write_certified_signature(ByteWriter& writer, const CertifiedSignature& signature) {
  writer.write_sized_bytes(signature.certificate_der);
  writer.write_bytes(signature.signature);
}

CertifiedSignature read_certified_signature(ByteReader& reader) {
  const ByteSpan der = reader.read_bytes(reader.read_varint(kMaxCertificateBytes));
  return {Bytes(der.begin(), der.end()), reader.read_array<kSignatureBytes>()};
}

void write_claim(ByteWriter& writer, const AddressClaim& claim) {
  write_claim_fields(writer, claim);
  write_certified_signature(writer, claim.signer);
}

AddressClaim read_claim(ByteReader& reader) {
  const auto read_prefix = [](ByteReader& input) {
    const IpAddress address{input.read_array<sizeof(IpAddress)>()};
    return IpPrefix::from_address(address, input.read_varint<uint8_t>(kMaxIpPrefixLength));
  };
  return {NodeId{reader.read_integer<uint64_t>()}, reader.read_varint(), read_socket_address(reader),
          read_list(reader, kMaxClientPrefixes, read_prefix), read_certified_signature(reader)};
}

}  // namespace rankcast
