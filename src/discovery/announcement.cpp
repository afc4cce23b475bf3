#include "discovery/announcement.hpp"

#include "base/message_fields.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kClaimLabel = "rankcast address claim 1";
constexpr std::string_view kValidatorLabel = "rankcast address witness 1";

void write_claim_fields(ByteWriter& writer, const AddressClaim& claim) {
  write_node_id(writer, claim.node_id);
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

CertifiedSignature countersign_claim(const AddressClaim& claim, const Identity& identity) {
  return {identity.get_certificate_der(),
          identity.sign_message(get_signed_claim_bytes(kValidatorLabel, claim))};
}

std::vector<std::string> verify_announcement(const Announcement& announcement, const RootOfTrust& root) {
  const AddressClaim& claim = announcement.claim;
  const auto router =
      verify_certified_signature(claim.signer, get_signed_claim_bytes(kClaimLabel, claim), root);
  if (!router || router->role != Role::kRouter) return {};
  const auto validator = verify_certified_signature(announcement.validator,
                                                    get_signed_claim_bytes(kValidatorLabel, claim), root);
  // Self-enrolled nodes share one name, and each of them has the root key.
  if (!validator || validator->role == Role::kPublisher ||
      (validator->name == router->name && router->name != kSelfEnrolledName))
    return {};
  return {router->name, validator->name};
}

void write_socket_address(ByteWriter& writer, const SocketAddress& address) {
  writer.write_bytes(address.ip.bytes);
  writer.write_integer(address.port);
}

SocketAddress read_socket_address(ByteReader& reader) {
  return {{reader.read_array<sizeof(IpAddress)>()}, reader.read_integer<uint16_t>()};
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
  return {read_node_id(reader), reader.read_varint(), read_socket_address(reader),
          read_list(reader, kMaxClientPrefixes, read_prefix), read_certified_signature(reader)};
}

}  // namespace rankcast
