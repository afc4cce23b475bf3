// The messages of MessageChannel::kEntitlement. docs/entitlements.md gives their encoding.
#pragma once

#include <variant>

#include "entitlement/token.hpp"

namespace rankcast {

struct ChallengeRequest {
  bool operator==(const ChallengeRequest&) const = default;
};

struct TokenChallenge {
  SealingKey server_key;
  Digest nonce{};  ///< Valid for one proof, in one session and from one address.
  bool operator==(const TokenChallenge&) const = default;
};

struct TokenProof {
  Digest nonce{};
  Bytes token;  ///< Empty if the client has none.
  Digest mac{};
  bool operator==(const TokenProof&) const = default;
};

enum class TokenStatus : uint8_t {
  kAccepted,
  kExpired,
  kUnknownIssuer,
  kWrongConsole,  ///< The proof was not made with the token's console key.
  kInvalid,
  kOverloaded,  ///< The server has not checked the token.
};

/// Answers a proof. A server also sends it when it finds that an accepted token has expired.
struct TokenResult {
  TokenStatus status = TokenStatus::kInvalid;
  Duration remaining_lifetime{};  ///< By the server's clock, in whole milliseconds.
  bool operator==(const TokenResult&) const = default;
};

/// The index of an alternative is its type on the wire.
using TokenMessage = std::variant<ChallengeRequest, TokenChallenge, TokenProof, TokenResult>;

Bytes encode_token_message(const TokenMessage& message);

/// Returns no value for an unknown type too.
std::optional<TokenMessage> parse_token_message(ByteSpan bytes);

/// `shared_secret` is that of the console's key and the challenge's `server_key`.
Digest compute_proof_mac(HmacContext& hmac, const Digest& shared_secret, const Digest& nonce, ByteSpan token);

}  // namespace rankcast
