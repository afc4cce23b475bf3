#include "identity/node_certificate.hpp"

#include <algorithm>

#include "content/name.hpp"

namespace rankcast {

PrivateKey derive_root_key(const NetworkKey& network_key) {
  return {compute_hmac(network_key.bytes, as_byte_span("rankcast root key"))};
}

Result<std::string> parse_node_name(std::string_view text) {
  std::string name = to_lowercase(trim_text(text));
  if (!name.empty() && name.size() <= kMaxNodeNameBytes &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-_") == std::string::npos) {
    return name;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "a node name must have 1 to {} ASCII letters, digits, dots, hyphens or underscores",
                    kMaxNodeNameBytes);
}

Result<Role> parse_node_role(std::string_view text) {
  for (const Role role : {Role::kRouter, Role::kOrigin, Role::kPublisher}) {
    if (to_lowercase(trim_text(text)) == to_string(role)) return role;
  }
  return make_error(ErrorCode::kInvalidArgument, "the role must be router, origin or publisher");
}

}  // namespace rankcast
