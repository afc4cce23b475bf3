#include "entitlement/content_key.hpp"

#include "base/serialization.hpp"
#include "base/time.hpp"
#include "content/name.hpp"

namespace rankcast {
namespace {

/// Follows the two keys of a token. Release 0.5.0 has sealed a single key of 32 bytes.
constexpr std::string_view kDayKeyMarker = "days";
static_assert((2 * kShortKeyBytes) + kDayKeyMarker.size() == kDigestBytes);

/// `path` is empty, or starts with '/', unlike the labels with which other keys derive from `key`.
ReleaseKey derive_descendant_key(ReleaseKey key, std::string_view path, bool is_short) {
  HmacContext hmac;
  while (!path.empty()) {
    const std::string_view component = path.substr(0, path.find('/', 1));
    key.bytes = hmac.compute_digest(key.bytes, as_byte_span(component));
    if (is_short) key = make_short_key(key.bytes);
    path.remove_prefix(component.size());
  }
  return key;
}

}  // namespace

DayIndex get_day_index(uint64_t timestamp) { return static_cast<DayIndex>(timestamp / (24h / 1us)); }

ReleaseKey make_short_key(ByteSpan bytes) {
  ReleaseKey key;
  std::ranges::copy(bytes.first(kShortKeyBytes), key.bytes.begin());
  return key;
}

NameKeys derive_name_keys(const NameKeys& prefix_keys, std::string_view name_prefix, std::string_view name) {
  RANKCAST_ASSERT(has_name_prefix(name, name_prefix));
  if (name == name_prefix) return prefix_keys;
  const std::string path(name.substr(name_prefix == "/" ? 0 : name_prefix.size()));
  const bool has_day_keys = prefix_keys.find_day_key != nullptr;
  NameKeys keys{derive_descendant_key(prefix_keys.permanent_key, path, /*is_short=*/has_day_keys)};
  if (!has_day_keys) return keys;
  keys.find_day_key = [find_prefix_key = prefix_keys.find_day_key, path](DayIndex day) {
    const std::optional<ReleaseKey> key = find_prefix_key(day);
    return key ? std::optional(derive_descendant_key(*key, path, /*is_short=*/true)) : std::nullopt;
  };
  return keys;
}

std::array<NameKeys, 2> derive_root_keys(const PrivateKey& issuer_key) {
  const auto derive_day_key = [issuer_key](DayIndex day) {
    return make_short_key(
        compute_hmac(issuer_key.bytes, as_byte_span(fmt::format("rankcast day key {}", day))));
  };
  return {NameKeys{make_short_key(compute_hmac(issuer_key.bytes, as_byte_span("rankcast permanent key"))),
                   derive_day_key},
          NameKeys{{compute_hmac(issuer_key.bytes, as_byte_span("rankcast content key"))}}};
}

Digest derive_content_secret(const PrivateKey& issuer_key) {
  return compute_hmac(issuer_key.bytes, as_byte_span("rankcast content secret"));
}

ReleaseKey pack_token_keys(const NameKeys& keys, DayIndex expiry_day) {
  ReleaseKey packed_keys = keys.permanent_key;
  std::ranges::copy_n(keys.find_day_key(expiry_day).value().bytes.begin(), kShortKeyBytes,
                      &packed_keys.bytes[kShortKeyBytes]);
  std::ranges::copy(as_byte_span(kDayKeyMarker), &packed_keys.bytes[2 * kShortKeyBytes]);
  return packed_keys;
}

NameKeys unpack_token_keys(const ReleaseKey& packed_keys, DayIndex expiry_day) {
  const ByteSpan bytes = packed_keys.bytes;
  if (as_string_view(bytes.last(kDayKeyMarker.size())) != kDayKeyMarker) return {packed_keys};
  return {make_short_key(bytes),
          [key = make_short_key(bytes.subspan(kShortKeyBytes)), expiry_day](DayIndex day) {
            return day == expiry_day ? std::optional(key) : std::nullopt;
          }};
}

}  // namespace rankcast
