// Tokens, and the console keys to which they are bound. docs/entitlements.md has the formats.
// The parse functions for text accept a byte order mark and surrounding whitespace. Their errors are
// kInvalidArgument and never quote the input.
#pragma once

#include <map>

#include "base/time.hpp"
#include "content/sealed_key.hpp"
#include "entitlement/content_key.hpp"
#include "entitlement/rsa_key.hpp"

namespace rankcast {

/// An X25519 private key that never leaves its console.
struct ConsoleKey {
  Digest bytes{};
};

/// It is not secret: only the owner of `console_key` can use it.
struct Token {
  std::string name_prefix;
  uint64_t expiry_time = 0;  ///< Microseconds since the Unix epoch.
  SealingKey console_key;
  SealedKey sealed_content_key{};  ///< A result of pack_token_keys() for `name_prefix`.
  PublicKey issuer_key;
  Signature signature{};  ///< Of `delegated_key`, or of the fields above if that is empty.
  Bytes delegated_key;    ///< An RSA key, which has signed those fields instead.
  Bytes delegated_signature;
  bool operator==(const Token&) const = default;
};

inline constexpr Duration kMinTokenLifetime = 1s;
inline constexpr Duration kMaxTokenLifetime = 24h * 366;

Bytes encode_token(const Token& token);
std::optional<Token> parse_token(ByteSpan bytes);

/// Checks the signatures of tokens against their embedded issuer key. It verifies each delegated key once.
class TokenVerifier {
 public:
  bool has_valid_signature(const Token& token);

 private:
  std::map<std::pair<PublicKey, Bytes>, RsaVerifier> delegated_keys_;
};

std::string format_token_text(const Token& token);
Result<Token> parse_token_text(std::string_view text);

std::string format_console_key(const ConsoleKey& key);
Result<ConsoleKey> parse_console_key(std::string_view text);

std::string format_console_public_key(const SealingKey& key);
Result<SealingKey> parse_console_public_key(std::string_view text);

enum class TokenSigning : uint8_t {
  kDirect,

  /// For a process that issues many tokens. It costs 0.1 s once, and halves a router's time for each token.
  kDelegated,
};

/// The secret of a login service. It is thread-safe.
class IssuerKey {
 public:
  explicit IssuerKey(const PrivateKey& private_key, TokenSigning signing = TokenSigning::kDirect);

  /// `name_prefix` is a result of parse_name_prefix(). Fails if `console_key` is a point of low order.
  [[nodiscard]] Result<Token> issue_token(const std::string& name_prefix, const SealingKey& console_key,
                                          uint64_t expiry_time) const;

  /// The same for the texts of a user. The lifetime starts at `unix_time`, which is in microseconds.
  [[nodiscard]] Result<std::string> issue_token_text(std::string_view name_prefix,
                                                     std::string_view console_public_key, uint64_t unix_time,
                                                     Duration lifetime) const;

 private:
  Signer signer_;
  NameKeys root_keys_;
  std::optional<RsaSigner> delegate_;
  Signature delegate_signature_{};
};

}  // namespace rankcast
