#include "identity/revocation.hpp"

namespace rankcast {
namespace {

std::string make_signed_text(const std::string& name) { return "rankcast revocation " + name; }

}  // namespace

NodeRevocation make_node_revocation(const NetworkKey& network_key, const std::string& name) {
  const Signer root(derive_root_key(network_key));
  return {root.get_public_key(), name, root.sign_message(as_byte_span(make_signed_text(name)))};
}

bool is_revocation_valid(const NodeRevocation& revocation, const PublicKey& root_key) {
  return revocation.root_key == root_key &&
         is_signature_valid(root_key, as_byte_span(make_signed_text(revocation.name)), revocation.signature);
}

void write_node_revocation(ByteWriter& writer, const NodeRevocation& revocation) {
  writer.write_bytes(revocation.root_key.bytes);
  writer.write_string(revocation.name);
  writer.write_bytes(revocation.signature);
}

NodeRevocation read_node_revocation(ByteReader& reader) {
  NodeRevocation revocation{
      {reader.read_array<kKeyBytes>()}, reader.read_string(), reader.read_array<kSignatureBytes>()};
  if (parse_node_name(revocation.name) != revocation.name) reader.set_invalid();
  return revocation;
}

std::vector<NodeRevocation> RevocationList::list_revocations(const PublicKey& root_key) const {
  std::vector<NodeRevocation> revocations;
  for (const auto& [key, revocation] : revocations_) {
    if (revocation.root_key == root_key) revocations.push_back(revocation);
  }
  return revocations;
}

}  // namespace rankcast
