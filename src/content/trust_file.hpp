// The text of a --trust file: at most one publisher's public key, and any number of restricted prefixes and
// networks' public keys.
#pragma once

#include "content/restriction.hpp"

namespace rankcast {

/// Precedes a network key that applies only to the names for which no other is given. Earlier releases take
/// it for a comment.
inline constexpr std::string_view kDefaultRootKeyLine = "Default network key:";

struct TrustFile {
  std::optional<PublicKey> publisher_key;
  std::vector<PublicKey> root_keys;
  std::vector<PublicKey> default_root_keys;
  std::vector<Restriction> restrictions;
};

/// Comments may surround the PEM blocks, as in RFC 7468. Text that can be part of a key is an error, because
/// a network key that is skipped would turn off the proofs. Errors are kInvalidArgument and name the line.
Result<TrustFile> parse_trust_file(std::string_view text);

}  // namespace rankcast
