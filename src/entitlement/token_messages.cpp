#include "entitlement/token_messages.hpp"

#include "base/extension_fields.hpp"

namespace rankcast {
namespace {

std::optional<TokenMessage> read_fields(ByteReader& reader) {
  switch (reader.read_integer<uint8_t>()) {
    case 0:
      return ChallengeRequest{};
    case 1:
      return TokenChallenge{{reader.read_array<kKeyBytes>()}, reader.read_array<kDigestBytes>()};
    case 2: {
      const Digest nonce = reader.read_array<kDigestBytes>();
      const ByteSpan token = reader.read_sized_bytes();
      return TokenProof{nonce, {token.begin(), token.end()}, reader.read_array<kDigestBytes>()};
    }
    case 3:
      return TokenResult{read_extensible_enum(reader, TokenStatus::kOverloaded, TokenStatus::kInvalid),
                         1ms * static_cast<int64_t>(reader.read_varint(kMaxTokenLifetime / 1ms))};
    default:
      return std::nullopt;
  }
}

}  // namespace

Bytes encode_token_message(const TokenMessage& message) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_integer(static_cast<uint8_t>(message.index()));
  if (const auto* challenge = std::get_if<TokenChallenge>(&message)) {
    writer.write_bytes(challenge->server_key.bytes);
    writer.write_bytes(challenge->nonce);
  } else if (const auto* proof = std::get_if<TokenProof>(&message)) {
    writer.write_bytes(proof->nonce);
    writer.write_sized_bytes(proof->token);
    writer.write_bytes(proof->mac);
  } else if (const auto* result = std::get_if<TokenResult>(&message)) {
    writer.write_integer(static_cast<uint8_t>(result->status));
    writer.write_varint(result->remaining_lifetime / 1ms);
  }
  return bytes;
}

std::optional<TokenMessage> parse_token_message(ByteSpan bytes) {
  ByteReader reader(bytes);
  std::optional<TokenMessage> message = read_fields(reader);
  skip_extensions(reader);
  return reader.is_complete() ? message : std::nullopt;
}

Digest compute_proof_mac(HmacContext& hmac, const Digest& shared_secret, const Digest& nonce,
                         ByteSpan token) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_string("rankcast token proof");
  writer.write_bytes(nonce);
  writer.write_bytes(token);
  return hmac.compute_digest(shared_secret, message);
}

}  // namespace rankcast
