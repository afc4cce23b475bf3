#include "entitlement/content_key.hpp"

#include "content/name.hpp"

namespace rankcast {

ReleaseKey derive_name_key(const ReleaseKey& prefix_key, std::string_view name_prefix,
                           std::string_view name) {
  RANKCAST_ASSERT(has_name_prefix(name, name_prefix));
  ReleaseKey key = prefix_key;
  if (name == name_prefix) return key;
  // Each message starts with '/', unlike the labels with which other keys derive from this one.
  for (std::string_view rest = name.substr(name_prefix == "/" ? 0 : name_prefix.size()); !rest.empty();) {
    const std::string_view component = rest.substr(0, rest.find('/', 1));
    key.bytes = compute_hmac(key.bytes, as_byte_span(component));
    rest.remove_prefix(component.size());
  }
  return key;
}

}  // namespace rankcast
