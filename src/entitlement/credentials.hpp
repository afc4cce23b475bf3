// A console's key and its current token. It is thread-safe, so that a slow login service never blocks the
// thread of the network.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "entitlement/token_messages.hpp"

namespace rankcast {

/// Between two renewals of a refused token. It is longer than a refusal takes to end a fetch.
inline constexpr Duration kRefusalRenewalInterval = 10s;

enum class TokenUse : uint8_t {
  kAtOnce,
  kAfterRefusal,  ///< For a client that cannot tell whether its name is restricted.
};

class Credentials {
 public:
  struct State {
    std::shared_ptr<const Token> token;  ///< The pointer changes only with the token.
    bool is_renewing = false;
    std::string error_message;  ///< Of the last renewal.
  };

  explicit Credentials(const ConsoleKey& console_key, TokenUse use = TokenUse::kAtOnce)
      : use_(use), console_key_(console_key), exchange_key_(console_key.bytes) {}

  /// Call it while no other thread can request a renewal. Each call of `start_renewal` must be followed by
  /// one of finish_renewal(), on any thread.
  void set_renewal_handler(std::function<void()> start_renewal) { start_renewal_ = std::move(start_renewal); }

  /// Does nothing without a handler, or while a renewal runs.
  void request_renewal();

  /// Replaces the token. After an error, or for a token of another console key, the previous one stays.
  void finish_renewal(const Result<Token>& token);

  [[nodiscard]] State get_state() const;
  [[nodiscard]] TokenUse get_use() const { return use_; }

  /// Rises with each change of the state. It takes no lock.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }
  [[nodiscard]] const SealingKey& get_public_key() const { return exchange_key_.get_public_key(); }
  [[nodiscard]] TokenProof make_proof(const Token& token, const TokenChallenge& challenge) const;

  /// Returns the keys with which a mirror encrypts `name`, if the token covers that name.
  [[nodiscard]] std::optional<NameKeys> find_name_keys(std::string_view name) const;

 private:
  TokenUse use_;
  ConsoleKey console_key_;
  ExchangeKey exchange_key_;
  std::function<void()> start_renewal_;
  mutable std::mutex mutex_;
  State state_;
  std::atomic<uint64_t> revision_ = 1;
};

}  // namespace rankcast
