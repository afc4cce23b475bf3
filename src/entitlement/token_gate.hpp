// Verifies the tokens of the clients of one FaceTable, and decides what each may request. It has no timer:
// it checks the expiry and the address of a grant whenever a restricted request needs it.
#pragma once

#include <unordered_map>

#include "base/random.hpp"
#include "base/rate_limiter.hpp"
#include "entitlement/access_policy.hpp"
#include "entitlement/token_messages.hpp"
#include "face/face_table.hpp"

namespace rankcast {

enum class Access : uint8_t {
  kAllowed,
  kPending,  ///< The client has yet to answer a challenge.
  kRefused,
};

/// It observes its own thread's faces.
class AccessObserver {
 public:
  virtual ~AccessObserver() = default;

  /// A challenge has ended, whatever its result.
  virtual void handle_token_result(TimePoint now, FaceId face_id) = 0;

  /// A grant has expired. This runs inside any method of the gate.
  virtual void handle_token_expiry(FaceId face_id) = 0;
};

class TokenGate final : private FaceListener {
 public:
  /// Registers itself with `faces`, also as the filter of its clients' Interests.
  TokenGate(FaceTable& faces, std::shared_ptr<const AccessPolicy> policy, AccessObserver& observer);

  [[nodiscard]] bool is_restricted(std::string_view name) const {
    return !policy_->allows_name(nullptr, name);
  }

  // The face is that of a client.
  Access check_name(FaceId face_id, std::string_view name);
  bool allows_generation(FaceId face_id, const GenerationKey& key);

  /// Returns the prefix of the accepted token, or "/" without one.
  [[nodiscard]] std::string_view get_token_prefix(FaceId face_id) const;

  void collect_metrics(MetricList& metrics) const;

 private:
  struct Client {
    SocketAddress address;  ///< To which `nonce` was sent, and at which `grant` applies.
    std::optional<Digest> nonce;
    std::optional<Grant> grant;
    uint64_t expiry_time = 0;
    RateLimiter proof_limiter;
  };

  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) override;
  void handle_face_down(TimePoint /*now*/, FaceId face_id) override { clients_.erase(face_id); }

  /// Returns nullptr for a face that has sent no message. It first removes a grant that no longer applies.
  Client* update_client(FaceId face_id);
  void send_challenge(FaceId face_id, Client& client);
  void handle_proof(TimePoint now, FaceId face_id, Client& client, const TokenProof& proof);
  TokenStatus verify_token(const Token& token, const TokenProof& proof, uint64_t unix_time);
  void send_message(FaceId face_id, const TokenMessage& message);

  FaceTable* faces_;
  std::shared_ptr<const AccessPolicy> policy_;
  AccessObserver* observer_;
  SecureRandom random_;
  HmacContext hmac_;
  TokenVerifier verifier_;
  std::optional<ExchangeKey> server_key_;  ///< Created for the first challenge.
  std::unordered_map<FaceId, Client> clients_;
  std::vector<RateLimiter> failure_limiters_;  ///< Indexed by a keyed hash of the address.
  Digest address_hash_key_ = random_.generate_digest();
  std::array<uint64_t, static_cast<size_t>(TokenStatus::kOverloaded) + 1> result_counts_{};
  uint64_t refused_generation_count_ = 0;
};

}  // namespace rankcast
