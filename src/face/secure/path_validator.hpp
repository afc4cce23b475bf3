// Validates a new address of the initiator. Each packet from that address is answered with one small
// challenge; all other traffic goes to the old address until the initiator has returned the challenge.
#pragma once

#include <optional>
#include <utility>

#include "base/address.hpp"
#include "base/random.hpp"

namespace rankcast {

class PathValidator {
 public:
  struct Candidate {
    NetworkPath path;
    uint64_t challenge = 0;
  };

  /// Handles an authentic packet from a path that is not the current one. Returns whether `path` is valid.
  bool validate_path(const NetworkPath& path, std::optional<uint64_t> response, SecureRandom& random) {
    if (!candidate_ || candidate_->path != path) candidate_ = Candidate{path, random.generate_integer()};
    const bool is_valid = response == candidate_->challenge;
    is_challenge_due_ = !is_valid;
    if (is_valid) candidate_.reset();
    return is_valid;
  }

  /// Returns the challenge to send, if one is due.
  std::optional<Candidate> take_challenge() {
    return std::exchange(is_challenge_due_, false) ? candidate_ : std::nullopt;
  }

  [[nodiscard]] bool is_challenge_due() const { return is_challenge_due_; }

 private:
  std::optional<Candidate> candidate_;
  bool is_challenge_due_ = false;
};

}  // namespace rankcast
