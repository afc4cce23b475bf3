// A name prefix whose content needs a token, and the keys that apply to it. See docs/entitlements.md.
#pragma once

#include "content/keys.hpp"

namespace rankcast {

struct Restriction {
  std::string name_prefix;

  /// Signs the names under the prefix. It appears in no other PEM block, so a node that lacks the
  /// restriction, or whose release cannot enforce it, does not trust these names.
  PublicKey publisher_key;
  PublicKey issuer_key;  ///< Signs tokens.
};

inline constexpr const char* kRestrictionPemLabel = "RANKCAST RESTRICTED PREFIX";

std::string format_restriction_pem(const Restriction& restriction);

/// The error is kInvalidArgument.
Result<Restriction> parse_restriction_pem(std::string_view text);

}  // namespace rankcast
