#include "entitlement/token.hpp"

#include "base/serialization.hpp"
#include "content/name.hpp"

namespace rankcast {
namespace {

constexpr uint8_t kTokenVersion = 1;

/// Each process of a login service has one. An entry takes about 2 kB.
constexpr size_t kMaxDelegatedKeys = 4096;

// The tags keep a console's secret from being sent in place of its public key.
constexpr std::string_view kTokenTag = "rankcast-token-";
constexpr std::string_view kConsoleKeyTag = "rankcast-console-secret-";
constexpr std::string_view kConsolePublicKeyTag = "rankcast-console-public-";

void write_signed_fields(ByteWriter& writer, const Token& token) {
  writer.write_integer(kTokenVersion);
  writer.write_string(token.name_prefix);
  writer.write_integer(token.expiry_time);
  writer.write_bytes(token.console_key.bytes);
  writer.write_bytes(token.sealed_content_key);
  writer.write_bytes(token.issuer_key.bytes);
}

Bytes encode_signed_message(const Token& token) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_string("rankcast token");
  write_signed_fields(writer, token);
  return bytes;
}

Bytes encode_delegation(ByteSpan delegated_key) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_string("rankcast token key");
  writer.write_bytes(delegated_key);
  return bytes;
}

Bytes read_byte_string(ByteReader& reader) {
  const ByteSpan bytes = reader.read_sized_bytes();
  return {bytes.begin(), bytes.end()};
}

std::string format_tagged_hex(std::string_view tag, ByteSpan bytes) {
  return std::string(tag) + format_hex(bytes);
}

/// Returns no bytes unless `text` is `tag` and hexadecimal digits.
Bytes parse_tagged_hex(std::string_view tag, std::string_view text) {
  text = trim_text(text);
  return text.starts_with(tag) ? parse_hex(text.substr(tag.size())).value_or(Bytes{}) : Bytes{};
}

template <class Key>
Result<Key> parse_tagged_key(std::string_view tag, std::string_view text, std::string_view description) {
  const Bytes bytes = parse_tagged_hex(tag, text);
  if (bytes.size() == kKeyBytes) return Key{ByteReader(bytes).read_array<kKeyBytes>()};
  return make_error(ErrorCode::kInvalidArgument, "expected {}: \"{}\" and {} hexadecimal digits", description,
                    tag, 2 * kKeyBytes);
}

}  // namespace

Bytes encode_token(const Token& token) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_signed_fields(writer, token);
  writer.write_bytes(token.signature);
  writer.write_sized_bytes(token.delegated_key);
  writer.write_sized_bytes(token.delegated_signature);
  return bytes;
}

std::optional<Token> parse_token(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_integer<uint8_t>() != kTokenVersion) return std::nullopt;
  Token token{.name_prefix = reader.read_string(),
              .expiry_time = reader.read_integer<uint64_t>(),
              .console_key = {reader.read_array<kKeyBytes>()},
              .sealed_content_key = reader.read_array<kSealedKeyBytes>(),
              .issuer_key = {reader.read_array<kKeyBytes>()},
              .signature = reader.read_array<kSignatureBytes>(),
              .delegated_key = read_byte_string(reader),
              .delegated_signature = read_byte_string(reader)};
  if (!is_name_prefix(token.name_prefix)) return std::nullopt;
  return reader.accept_if_complete(std::move(token));
}

bool TokenVerifier::has_valid_signature(const Token& token) {
  const Bytes message = encode_signed_message(token);
  if (token.delegated_key.empty()) return is_signature_valid(token.issuer_key, message, token.signature);
  const std::pair delegation(token.issuer_key, token.delegated_key);
  auto entry = delegated_keys_.find(delegation);
  if (entry == delegated_keys_.end()) {
    if (!is_signature_valid(token.issuer_key, encode_delegation(token.delegated_key), token.signature))
      return false;
    if (delegated_keys_.size() == kMaxDelegatedKeys) delegated_keys_.clear();
    entry = delegated_keys_.emplace(delegation, RsaVerifier(token.delegated_key)).first;
  }
  return entry->second.is_signature_valid(message, token.delegated_signature);
}

std::string format_token_text(const Token& token) {
  return format_tagged_hex(kTokenTag, encode_token(token));
}

Result<Token> parse_token_text(std::string_view text) {
  if (std::optional<Token> token = parse_token(parse_tagged_hex(kTokenTag, text))) return std::move(*token);
  return make_error(
      ErrorCode::kInvalidArgument,
      "expected a whole token, as `rankcast token issue` prints it: \"{}\" and hexadecimal digits",
      kTokenTag);
}

std::string format_console_key(const ConsoleKey& key) { return format_tagged_hex(kConsoleKeyTag, key.bytes); }

Result<ConsoleKey> parse_console_key(std::string_view text) {
  return parse_tagged_key<ConsoleKey>(kConsoleKeyTag, text, "a console's secret key");
}

std::string format_console_public_key(const SealingKey& key) {
  return format_tagged_hex(kConsolePublicKeyTag, key.bytes);
}

Result<SealingKey> parse_console_public_key(std::string_view text) {
  return parse_tagged_key<SealingKey>(kConsolePublicKeyTag, text, "a console's public key");
}

IssuerKey::IssuerKey(const PrivateKey& private_key, TokenSigning signing)
    : signer_(private_key), root_keys_(derive_root_keys(private_key).front()) {
  if (signing == TokenSigning::kDelegated)
    delegate_signature_ = signer_.sign_message(encode_delegation(delegate_.emplace().get_public_key()));
}

Result<Token> IssuerKey::issue_token(const std::string& name_prefix, const SealingKey& console_key,
                                     uint64_t expiry_time) const {
  const std::optional<SealedKey> sealed_key = seal_release_key(
      pack_token_keys(derive_name_keys(root_keys_, "/", name_prefix), get_day_index(expiry_time)),
      console_key);
  if (!sealed_key)
    return make_error(ErrorCode::kInvalidArgument, "the console's public key is not a valid X25519 key");
  Token token{name_prefix, expiry_time, console_key, *sealed_key, signer_.get_public_key()};
  if (delegate_) {
    token.signature = delegate_signature_;
    token.delegated_key = delegate_->get_public_key();
    token.delegated_signature = delegate_->sign_message(encode_signed_message(token));
  } else {
    token.signature = signer_.sign_message(encode_signed_message(token));
  }
  return token;
}

Result<std::string> IssuerKey::issue_token_text(std::string_view name_prefix,
                                                std::string_view console_public_key, uint64_t unix_time,
                                                Duration lifetime) const {
  if (lifetime < kMinTokenLifetime || lifetime > kMaxTokenLifetime) {
    return make_error(ErrorCode::kInvalidArgument, "the lifetime is {:g} s, but must be from {} to {} s",
                      to_seconds(lifetime), kMinTokenLifetime / 1s, kMaxTokenLifetime / 1s);
  }
  const Result<std::string> prefix = parse_name_prefix(name_prefix);
  RANKCAST_RETURN_IF_ERROR(prefix);
  const Result<SealingKey> console_key = parse_console_public_key(console_public_key);
  RANKCAST_RETURN_IF_ERROR(console_key);
  return issue_token(*prefix, *console_key, unix_time + (lifetime / 1us)).map(format_token_text);
}

}  // namespace rankcast
