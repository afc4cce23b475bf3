#include "entitlement/credentials.hpp"

#include "content/name.hpp"
#include "entitlement/content_key.hpp"

namespace rankcast {

void Credentials::request_renewal() {
  {
    const std::scoped_lock lock(mutex_);
    if (!start_renewal_ || std::exchange(state_.is_renewing, true)) return;
    ++revision_;
  }
  start_renewal_();
}

void Credentials::finish_renewal(const Result<Token>& token) {
  const std::scoped_lock lock(mutex_);
  state_.is_renewing = false;
  state_.error_message.clear();
  ++revision_;
  if (!token) {
    state_.error_message = token.error().message;
  } else if (token->console_key != get_public_key()) {
    state_.error_message = "the token was issued for another console key";
  } else if (!state_.token || *state_.token != *token) {
    state_.token = std::make_shared<const Token>(*token);
  }
}

Credentials::State Credentials::get_state() const {
  const std::scoped_lock lock(mutex_);
  return state_;
}

TokenProof Credentials::make_proof(const Token& token, const TokenChallenge& challenge) const {
  TokenProof proof{challenge.nonce, encode_token(token)};
  HmacContext hmac;
  if (const std::optional<Digest> secret = exchange_key_.derive_shared_secret(challenge.server_key))
    proof.mac = compute_proof_mac(hmac, *secret, challenge.nonce, proof.token);
  return proof;
}

std::optional<NameKeys> Credentials::find_name_keys(std::string_view name) const {
  const std::shared_ptr<const Token> token = get_state().token;
  if (!token || !has_name_prefix(name, token->name_prefix)) return std::nullopt;
  const std::optional<ReleaseKey> key = open_sealed_key(token->sealed_content_key, console_key_.bytes);
  if (!key) return std::nullopt;
  return derive_name_keys(unpack_token_keys(*key, get_day_index(token->expiry_time)), token->name_prefix,
                          name);
}

}  // namespace rankcast
