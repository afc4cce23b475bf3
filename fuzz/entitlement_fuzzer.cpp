// Parses arbitrary tokens, console keys, restrictions and messages of the entitlement channel.
#include "content/restriction.hpp"
#include "entitlement/token_messages.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace rankcast;  // NOLINT(google-build-using-namespace)
  const ByteSpan bytes(data, size);
  const std::string_view text = as_string_view(bytes);
  if (const auto message = parse_token_message(bytes))
    RANKCAST_ASSERT(parse_token_message(encode_token_message(*message)) == message);
  if (const auto token = parse_token(bytes)) {
    RANKCAST_ASSERT(parse_token_text(format_token_text(*token)) == *token);
    std::ignore = TokenVerifier().has_valid_signature(*token);
    std::ignore = RsaVerifier(token->delegated_key).is_signature_valid(bytes, token->delegated_signature);
    std::ignore = ExchangeKey(Digest{}).derive_shared_secret(token->console_key);
  }
  std::ignore = parse_token_text(text);
  std::ignore = parse_console_key(text);
  std::ignore = parse_console_public_key(text);
  std::ignore = parse_restriction_pem(text);
  if (size > 0) std::ignore = parse_restriction_pem(format_pem_block(kRestrictionPemLabel, bytes));
  return 0;
}
