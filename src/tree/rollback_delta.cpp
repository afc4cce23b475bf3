#include "tree/rollback_delta.hpp"

namespace rankcast {

std::string get_rollback_name(const ContentReference& base, const VersionIdentity& version,
                              std::string_view component_prefix) {
  const Digest digest = compute_hmac(version.digest, as_byte_span("rankcast rollback name"));
  return append_name_digest(
      fmt::format("{}/{}", get_alias_prefix(base.name, *base.content_id), component_prefix),
      ByteSpan(digest).first(kShortHashBytes));
}

ReleaseKey derive_rollback_key(const Pack& base, const VersionIdentity& version) {
  return {compute_hmac(compute_hmac(version.digest, as_byte_span("rankcast rollback key")),
                       base.key.value_or(ReleaseKey()).bytes)};
}

}  // namespace rankcast
