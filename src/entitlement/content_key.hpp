// The keys with which a static mirror encrypts restricted names. A token carries those of its prefix, for the
// day of its expiry. docs/entitlements.md has the formulas.
#pragma once

#include <functional>

#include "content/embargo.hpp"

namespace rankcast {

/// Two such keys and a marker fit the sealed key of a token. The other bytes of their ReleaseKey are zero.
inline constexpr size_t kShortKeyBytes = 14;

/// Days since the Unix epoch, in UTC.
using DayIndex = uint32_t;

/// `timestamp` is in microseconds since the Unix epoch.
DayIndex get_day_index(uint64_t timestamp);

/// Requires at least kShortKeyBytes bytes.
ReleaseKey make_short_key(ByteSpan bytes);

/// The keys of one name or prefix. They reveal nothing of the keys of other names, except those below it.
struct NameKeys {
  ReleaseKey permanent_key;

  /// Returns the key of the tokens that expire on a day, if it is known. It is empty for the tokens of
  /// release 0.5.0, whose only key is permanent.
  std::function<std::optional<ReleaseKey>(DayIndex)> find_day_key;
};

/// Returns the keys of `name`, which is `name_prefix` or a name below it.
NameKeys derive_name_keys(const NameKeys& prefix_keys, std::string_view name_prefix, std::string_view name);

/// Returns the keys of "/" for each kind of token. Those of the tokens that this release issues are first.
std::array<NameKeys, 2> derive_root_keys(const PrivateKey& issuer_key);

/// Returns the secret from which the keys of all contents derive. No token reveals it.
Digest derive_content_secret(const PrivateKey& issuer_key);

/// Convert between the keys of a prefix and the value that a token seals. The first requires that day's key.
ReleaseKey pack_token_keys(const NameKeys& keys, DayIndex expiry_day);
NameKeys unpack_token_keys(const ReleaseKey& packed_keys, DayIndex expiry_day);

}  // namespace rankcast
