#include "identity/revocation.hpp"

#include <algorithm>
#include <ranges>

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

void RevocationList::add_revocation(const NodeRevocation& revocation) {
  revocations_.try_emplace({revocation.root_key, revocation.name}, revocation);
  if (is_root_trusted(revocation.root_key)) add_revoked_name(revocation.name);
}

bool RevocationList::add_trusted_root(const PublicKey& root_key) {
  for (const auto& [key, revocation] : revocations_) {
    if (revocation.root_key == root_key) add_revoked_name(revocation.name);
  }
  return trusted_root_keys_.insert(root_key).second;
}

std::vector<NodeRevocation> RevocationList::list_revocations() const {
  const auto revocations = std::views::values(revocations_);
  return {revocations.begin(), revocations.end()};
}

size_t RevocationList::count_untrusted_revocations() const {
  return std::ranges::count_if(revocations_,
                               [this](const auto& item) { return !is_root_trusted(item.second.root_key); });
}

}  // namespace rankcast
