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

bool RevocationList::is_name_revoked(const std::string& name) const {
  return std::ranges::any_of(trusted_root_keys_,
                             [&](const PublicKey& root_key) { return has_revocation(root_key, name); });
}

std::vector<NodeRevocation> RevocationList::list_revocations() const {
  const auto revocations = std::views::values(revocations_);
  return {revocations.begin(), revocations.end()};
}

size_t RevocationList::count_untrusted_revocations() const {
  return std::ranges::count_if(revocations_,
                               [this](const auto& item) { return !is_root_trusted(item.second.root_key); });
}

std::set<std::string> RevocationList::list_revoked_names() const {
  std::set<std::string> names;
  for (const auto& [key, revocation] : revocations_) {
    if (is_root_trusted(revocation.root_key)) names.insert(revocation.name);
  }
  return names;
}

}  // namespace rankcast
