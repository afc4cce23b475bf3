#include "entitlement/token_gate.hpp"

namespace rankcast {
namespace {

// A verification costs about as much as sending 200 slices. These bound what one session, and what one
// address without a valid token, can take from the transfers of a worker.
constexpr int kMaxFaceProofsPerSecond = 8;
constexpr int kMaxAddressFailuresPerSecond = 50;
constexpr size_t kFailureLimiterCount = 4096;

SocketAddress get_source_address(const FaceInfo& face) {
  return face.unvalidated_remote.value_or(face.path.remote);
}

}  // namespace

TokenGate::TokenGate(FaceTable& faces, std::shared_ptr<const AccessPolicy> policy, AccessObserver& observer)
    : faces_(&faces),
      policy_(std::move(policy)),
      observer_(&observer),
      random_(compute_hmac(faces.get_options().random_seed, as_byte_span("token challenge"))) {
  faces.add_listener(*this);
  faces.set_client_filter(std::bind_front(&TokenGate::allows_generation, this));
}

Access TokenGate::check_name(FaceId face_id, std::string_view name) {
  const Client* client = update_client(face_id);
  if (policy_->allows_name(client != nullptr && client->grant ? &*client->grant : nullptr, name))
    return Access::kAllowed;
  return client != nullptr && client->nonce ? Access::kPending : Access::kRefused;
}

bool TokenGate::allows_generation(FaceId face_id, const GenerationKey& key) {
  if (policy_->allows_generation(nullptr, key)) return true;
  const Client* client = update_client(face_id);
  if (client != nullptr && client->grant && policy_->allows_generation(&*client->grant, key)) return true;
  ++refused_generation_count_;
  return false;
}

std::string_view TokenGate::get_token_prefix(FaceId face_id) const {
  const auto item = clients_.find(face_id);
  if (item == clients_.end() || !item->second.grant) return "/";
  return item->second.grant->name_prefix;
}

TokenGate::Client* TokenGate::update_client(FaceId face_id) {
  const auto item = clients_.find(face_id);
  if (item == clients_.end()) return nullptr;
  Client& client = item->second;
  // An observer of a session can compute its tags, and so move it to another address.
  if (client.address != get_source_address(*faces_->find_face(face_id))) {
    send_challenge(face_id, client);
  } else if (client.grant && faces_->get_options().get_unix_time() >= client.expiry_time) {
    client.grant.reset();
    if (!client.nonce) {
      send_message(face_id, TokenResult{TokenStatus::kExpired});
      observer_->handle_token_expiry(face_id);
    }
  }
  return &client;
}

void TokenGate::handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) {
  if (channel != MessageChannel::kEntitlement || !faces_->find_face(face_id)->is_incoming_client()) return;
  const std::optional<TokenMessage> message = parse_token_message(bytes);
  if (!message) return;
  if (std::holds_alternative<ChallengeRequest>(*message)) {
    send_challenge(face_id, clients_[face_id]);
  } else if (const auto* proof = std::get_if<TokenProof>(&*message)) {
    if (Client* client = update_client(face_id); client != nullptr && client->nonce)
      handle_proof(now, face_id, *client, *proof);
  }
}

void TokenGate::send_challenge(FaceId face_id, Client& client) {
  const SocketAddress address = get_source_address(*faces_->find_face(face_id));
  if (std::exchange(client.address, address) != address) client.grant.reset();
  if (!server_key_) server_key_.emplace(random_.generate_digest());
  client.nonce = random_.generate_digest();
  send_message(face_id, TokenChallenge{server_key_->get_public_key(), *client.nonce});
}

void TokenGate::handle_proof(TimePoint now, FaceId face_id, Client& client, const TokenProof& proof) {
  // A proof for an earlier challenge is in flight after a change of the address. The next one follows it.
  if (proof.nonce != *client.nonce) return;
  client.nonce.reset();
  failure_limiters_.resize(kFailureLimiterCount);
  const Digest address_hash =
      hmac_.compute_digest(address_hash_key_, get_quota_address(client.address.ip).bytes);
  RateLimiter& failure_limiter =
      failure_limiters_[load_big_endian(address_hash.data(), 2) % kFailureLimiterCount];

  const uint64_t unix_time = faces_->get_options().get_unix_time();
  std::optional<Token> token = parse_token(proof.token);
  TokenResult result;
  if (!client.proof_limiter.take_token(now, kMaxFaceProofsPerSecond) ||
      !RateLimiter(failure_limiter).take_token(now, kMaxAddressFailuresPerSecond)) {
    result.status = TokenStatus::kOverloaded;
  } else if (token) {
    result.status = verify_token(*token, proof, unix_time);
    if (result.status == TokenStatus::kWrongConsole || result.status == TokenStatus::kInvalid)
      failure_limiter.take_token(now, kMaxAddressFailuresPerSecond);
  }
  if (result.status == TokenStatus::kAccepted) {
    client.grant = {std::move(token->name_prefix), token->issuer_key};
    client.expiry_time = token->expiry_time;
    result.remaining_lifetime = 1us * static_cast<int64_t>(std::min<uint64_t>(token->expiry_time - unix_time,
                                                                              kMaxTokenLifetime / 1us));
  }
  ++result_counts_.at(static_cast<size_t>(result.status));
  send_message(face_id, result);
  observer_->handle_token_result(now, face_id);
}

// The cheapest checks come first.
TokenStatus TokenGate::verify_token(const Token& token, const TokenProof& proof, uint64_t unix_time) {
  if (!policy_->has_issuer(token.issuer_key)) return TokenStatus::kUnknownIssuer;
  if (unix_time >= token.expiry_time) return TokenStatus::kExpired;
  const std::optional<Digest> secret = server_key_->derive_shared_secret(token.console_key);
  if (!secret ||
      !is_equal_constant_time(proof.mac, compute_proof_mac(hmac_, *secret, proof.nonce, proof.token)))
    return TokenStatus::kWrongConsole;
  return verifier_.has_valid_signature(token) ? TokenStatus::kAccepted : TokenStatus::kInvalid;
}

void TokenGate::send_message(FaceId face_id, const TokenMessage& message) {
  faces_->send_message(face_id, MessageChannel::kEntitlement, encode_token_message(message),
                       MessageUrgency::kRoutine);
}

void TokenGate::collect_metrics(MetricList& metrics) const {
  const auto get_count = [this](TokenStatus status) {
    return result_counts_.at(static_cast<size_t>(status));
  };
  metrics.add_counter("rankcast_accepted_tokens_total", "Tokens of clients that were verified and accepted.",
                      get_count(TokenStatus::kAccepted));
  metrics.add_drop_counter("token_expired", get_count(TokenStatus::kExpired));
  metrics.add_drop_counter("token_unknown_issuer", get_count(TokenStatus::kUnknownIssuer));
  metrics.add_drop_counter("token_wrong_console", get_count(TokenStatus::kWrongConsole));
  metrics.add_drop_counter("token_invalid", get_count(TokenStatus::kInvalid));
  metrics.add_drop_counter("token_rate_limit", get_count(TokenStatus::kOverloaded));
  metrics.add_drop_counter("restricted_content", refused_generation_count_);
}

}  // namespace rankcast
