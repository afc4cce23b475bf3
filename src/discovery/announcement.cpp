#include "discovery/announcement.hpp"

#include "base/message_fields.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kClaimLabel = "rankcast address claim 1";
constexpr std::string_view kValidatorLabel = "rankcast address witness 1";

// Nodes of release 0.4.0 drop the extensions of an announcement when they relay it. So a second address
// travels as two more prefixes: its IP address, and its port within the discard prefix 100::/64 (RFC 6666).
IpPrefix make_port_prefix(uint16_t port) {
  IpPrefix prefix{{{0x01}}, kMaxIpPrefixLength};
  prefix.address.bytes[14] = static_cast<uint8_t>(port >> 8);
  prefix.address.bytes[15] = static_cast<uint8_t>(port);
  return prefix;
}

std::vector<IpPrefix> list_encoded_prefixes(const AddressClaim& claim) {
  std::vector<IpPrefix> prefixes = claim.client_prefixes;
  if (claim.second_address) {
    prefixes.push_back({claim.second_address->ip, kMaxIpPrefixLength});
    prefixes.push_back(make_port_prefix(claim.second_address->port));
  }
  return prefixes;
}

void extract_second_address(AddressClaim& claim) {
  std::vector<IpPrefix>& prefixes = claim.client_prefixes;
  if (prefixes.size() < kSecondAddressPrefixCount) return;
  const IpPrefix& host = prefixes[prefixes.size() - kSecondAddressPrefixCount];
  const auto port = static_cast<uint16_t>(load_big_endian(&prefixes.back().address.bytes[14], 2));
  if (prefixes.back() != make_port_prefix(port) || host.length != kMaxIpPrefixLength ||
      host.address.is_ipv4() == claim.address.ip.is_ipv4())
    return;
  claim.second_address = {host.address, port};
  prefixes.resize(prefixes.size() - kSecondAddressPrefixCount);
}

void write_claim_fields(ByteWriter& writer, const AddressClaim& claim) {
  write_node_id(writer, claim.node_id);
  writer.write_varint(claim.sequence_number);
  write_socket_address(writer, claim.address);
  write_list(writer, list_encoded_prefixes(claim), [](ByteWriter& output, const IpPrefix& prefix) {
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
  AddressClaim claim{read_node_id(reader), reader.read_varint(), read_socket_address(reader),
                     read_list(reader, kMaxClientPrefixes, read_prefix), read_certified_signature(reader)};
  extract_second_address(claim);
  return claim;
}

}  // namespace rankcast
