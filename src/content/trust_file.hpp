// The text of a --trust file: at most one publisher's public key, and any number of networks' public keys.
#pragma once

#include "content/keys.hpp"

namespace rankcast {

struct TrustFile {
  std::optional<PublicKey> publisher_key;
  std::vector<PublicKey> root_keys;
};

/// Comments may surround the PEM blocks, as in RFC 7468. Text that can be part of a key is an error, because
/// a network key that is skipped would turn off the proofs. Errors are kInvalidArgument and name the line.
Result<TrustFile> parse_trust_file(std::string_view text);

}  // namespace rankcast
