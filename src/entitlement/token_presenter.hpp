// Presents a client's token in each of its sessions, and renews it. It takes the time of a renewal from the
// servers, so the clock of the console does not matter.
#pragma once

#include <map>

#include "entitlement/credentials.hpp"
#include "face/face_table.hpp"

namespace rankcast {

class TokenPresenter final : private FaceListener {
 public:
  /// Registers itself with `faces`.
  explicit TokenPresenter(FaceTable& faces) : faces_(&faces) { faces.add_listener(*this); }

  /// `credentials` can be nullptr.
  void set_credentials(std::shared_ptr<Credentials> credentials);

  /// Call it before the directory requests are sent. Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Call it after a pause, in which the token of the last renewal can have expired without being presented.
  void permit_renewal() { next_refusal_renewal_time_ = TimePoint::min(); }

  [[nodiscard]] bool has_credentials() const { return credentials_ != nullptr; }

  /// Returns why the server refuses `name`, or no value while a new token or a proof can change that.
  std::optional<std::string> handle_refusal(TimePoint now, FaceId face_id, std::string_view name);

  /// Returns a cause if there is a token, and its prefix does not cover `name`.
  [[nodiscard]] std::optional<std::string> find_prefix_mismatch(std::string_view name) const;

 private:
  struct Session {
    std::shared_ptr<const Token> token;  ///< That of the last request for a challenge, or of the last proof.
    std::optional<TokenStatus> status;   ///< Empty during an exchange.
    TimePoint retry_time = kNoDeadline;
  };

  void handle_face_up(TimePoint now, FaceId face_id) override;
  void handle_face_down(TimePoint /*now*/, FaceId face_id) override { sessions_.erase(face_id); }
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) override;
  void handle_result(TimePoint now, Session& session, const TokenResult& result);
  void request_renewal();
  void renew_refused_token(TimePoint now);

  /// Starts an exchange in each session that lacks the current token.
  TimePoint request_challenges(TimePoint now);

  FaceTable* faces_;
  std::shared_ptr<Credentials> credentials_;
  Credentials::State state_;
  uint64_t revision_ = 0;
  bool is_token_needed_ = false;
  std::map<FaceId, Session> sessions_;
  TimePoint deadline_ = kNoDeadline;
  TimePoint expiry_time_ = kNoDeadline;  ///< The earliest that a server has stated for the current token.
  TimePoint renewal_time_ = kNoDeadline;

  /// A login service whose new tokens are refused must end the fetch, and not be called in a loop.
  TimePoint next_refusal_renewal_time_ = TimePoint::min();
};

}  // namespace rankcast
