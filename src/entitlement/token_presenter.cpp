#include "entitlement/token_presenter.hpp"

#include "base/timestamp.hpp"
#include "content/name.hpp"

namespace rankcast {
namespace {

/// Bounds the calls of a login service that fails, or that returns the same token.
constexpr Duration kMinRenewalInterval = 500ms;

constexpr Duration kOverloadRetryDelay = 1s;

std::string describe_status(TokenStatus status, const Token& token) {
  switch (status) {
    case TokenStatus::kExpired:
      return fmt::format("the token has expired at {}", format_timestamp(token.expiry_time));
    case TokenStatus::kAccepted:
      return fmt::format(
          "the token is valid only for {}; the name is a channel with a target outside that prefix, "
          "or the server does not trust the token's issuer for this name",
          token.name_prefix);
    case TokenStatus::kUnknownIssuer:
      return "the server does not trust the token's issuer for this name";
    case TokenStatus::kWrongConsole:
      return "the token was issued for another console key";
    case TokenStatus::kInvalid:
    case TokenStatus::kOverloaded:
      break;
  }
  return "the token has an invalid signature";
}

}  // namespace

void TokenPresenter::set_credentials(std::shared_ptr<Credentials> credentials) {
  credentials_ = std::move(credentials);
  state_ = {};
  is_token_needed_ = credentials_ && credentials_->get_use() == TokenUse::kAtOnce;
  revision_ = 0;
  expiry_time_ = renewal_time_ = kNoDeadline;
  next_refusal_renewal_time_ = TimePoint::min();
  if (credentials_ && !credentials_->get_state().token) request_renewal();
}

TimePoint TokenPresenter::poll(TimePoint now) {
  if (!is_token_needed_) return kNoDeadline;
  const uint64_t revision = credentials_->get_revision();
  if (now < deadline_ && revision == revision_) return deadline_;
  revision_ = revision;
  const std::shared_ptr<const Token> previous_token = std::exchange(state_, credentials_->get_state()).token;
  if (state_.token != previous_token) expiry_time_ = renewal_time_ = kNoDeadline;
  if (now >= renewal_time_) {
    // Each attempt leaves half of the remaining lifetime to the later ones.
    renewal_time_ =
        now < expiry_time_ ? now + std::max(kMinRenewalInterval, (expiry_time_ - now) / 2) : kNoDeadline;
    request_renewal();
  }
  deadline_ = std::min(renewal_time_, request_challenges(now));
  return deadline_;
}

void TokenPresenter::request_renewal() {
  credentials_->request_renewal();
  state_.is_renewing = true;  // The next poll() takes the outcome.
  revision_ = 0;
}

TimePoint TokenPresenter::request_challenges(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  for (auto& [face_id, session] : sessions_) {
    if (state_.token && (session.token != state_.token || now >= session.retry_time)) {
      session = {state_.token};
      faces_->send_message(face_id, MessageChannel::kEntitlement, encode_token_message(ChallengeRequest{}));
    }
    if (state_.token) deadline = std::min(deadline, session.retry_time);
  }
  return deadline;
}

void TokenPresenter::handle_face_up(TimePoint /*now*/, FaceId face_id) {
  sessions_[face_id] = {};
  deadline_ = TimePoint::min();
}

void TokenPresenter::handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) {
  if (channel != MessageChannel::kEntitlement || !sessions_.contains(face_id)) return;
  const std::optional<TokenMessage> message = parse_token_message(bytes);
  if (!message) return;
  Session& session = sessions_.at(face_id);
  if (const auto* challenge = std::get_if<TokenChallenge>(&*message)) {
    session = {state_.token};
    const TokenProof proof =
        state_.token ? credentials_->make_proof(*state_.token, *challenge) : TokenProof{challenge->nonce};
    faces_->send_message(face_id, MessageChannel::kEntitlement, encode_token_message(proof));
  } else if (const auto* result = std::get_if<TokenResult>(&*message)) {
    if (state_.token && session.token == state_.token) handle_result(now, session, *result);
  }
}

void TokenPresenter::handle_result(TimePoint now, Session& session, const TokenResult& result) {
  deadline_ = TimePoint::min();
  if (result.status == TokenStatus::kOverloaded) {
    session.retry_time = now + kOverloadRetryDelay;
    return;
  }
  // A session keeps its last accepted token beside a refused one, and reports the expiry of that.
  if (session.status && session.status != TokenStatus::kAccepted) {
    session = {.token = session.token, .retry_time = now};
    return;
  }
  const bool was_accepted = std::exchange(session.status, result.status) == TokenStatus::kAccepted;
  // A reload of the server can add the issuer.
  if (result.status == TokenStatus::kUnknownIssuer) session.retry_time = now + kRefusalRenewalInterval;
  if (result.status == TokenStatus::kAccepted) {
    expiry_time_ = std::min(expiry_time_, now + result.remaining_lifetime);
    renewal_time_ =
        std::min(renewal_time_, now + std::max(kMinRenewalInterval, result.remaining_lifetime / 2));
  } else if (result.status == TokenStatus::kExpired && (was_accepted || now >= next_refusal_renewal_time_)) {
    renew_refused_token(now);
  }
}

void TokenPresenter::renew_refused_token(TimePoint now) {
  next_refusal_renewal_time_ = now + kRefusalRenewalInterval;
  request_renewal();
}

std::optional<std::string> TokenPresenter::handle_refusal(TimePoint now, FaceId face_id,
                                                          std::string_view name) {
  is_token_needed_ = true;
  // Only poll() reads the credentials, and several refusals can precede it.
  if (revision_ == 0 || state_.is_renewing) return std::nullopt;
  if (std::optional<std::string> cause = find_prefix_mismatch(name)) return cause;
  const auto session = sessions_.find(face_id);
  if (state_.token &&
      (session == sessions_.end() || session->second.token != state_.token || !session->second.status))
    return std::nullopt;
  // By now, the login service can work again, or have a token of the next issuer.
  if (now >= next_refusal_renewal_time_) {
    renew_refused_token(now);
    return std::nullopt;
  }
  if (!state_.token) return fmt::format("no token is available: {}", state_.error_message);
  std::string description = describe_status(*session->second.status, *state_.token);
  if (!state_.error_message.empty()) description += ", and its renewal has failed: " + state_.error_message;
  return description;
}

std::optional<std::string> TokenPresenter::find_prefix_mismatch(std::string_view name) const {
  if (!state_.token || has_name_prefix(name, state_.token->name_prefix)) return std::nullopt;
  return fmt::format("the token is valid only for {}", state_.token->name_prefix);
}

}  // namespace rankcast
