#include "rollout/survey_node.hpp"

namespace rankcast {
namespace {

/// After the first session, the other addresses have this long to connect before the first survey.
constexpr Duration kOtherSessionsDelay = 200ms;

}  // namespace

SurveyNode::SurveyNode(SurveyOptions options, ResultHandler handle_result)
    : options_(std::move(options)),
      handle_result_(std::move(handle_result)),
      faces_(options_.faces),
      random_(compute_hmac(options_.faces.random_seed, as_byte_span("survey IDs"))) {
  if (options_.starts_prefetch) prefetch_id_ = PrefetchId{random_.generate_integer()};
  for (const SocketAddress& address : options_.addresses) faces_.open_face({.remote = address});
}

TimePoint SurveyNode::poll(TimePoint now, DatagramSink& sink) {
  if (result_) return faces_.poll(now, sink);
  TimePoint deadline = survey_start_time_ ? kNoDeadline : start_survey_if_connected(now);
  deadline = std::min(deadline, relay_.poll(now));
  if (!replies_.empty() && replies_.back().is_last) {
    finish_survey(now);
    deadline = now;
  }
  if (result_) faces_.close_all_faces();
  return std::min(deadline, faces_.poll(now, sink));
}

TimePoint SurveyNode::start_survey_if_connected(TimePoint now) {
  size_t session_count = 0;
  size_t refusal_count = 0;
  for (const FaceId face_id : faces_.list_faces()) {
    const FaceInfo& face = *faces_.find_face(face_id);
    session_count += face.state == FaceState::kUp ? 1 : 0;
    refusal_count += is_authentication_error(face.handshake_error) ? 1 : 0;
  }
  if (session_count == 0) {
    connection_deadline_ = std::min(connection_deadline_, now + options_.timeout);
    if (now >= connection_deadline_ || refusal_count == options_.addresses.size())
      result_ = tl::unexpected(describe_connection_failure());
    return connection_deadline_;
  }
  connection_deadline_ = kNoDeadline;
  if (next_survey_time_ == kNoDeadline)
    next_survey_time_ = now + (session_count < options_.addresses.size() ? kOtherSessionsDelay : 0s);
  if (now < next_survey_time_) return next_survey_time_;
  start_survey(now);
  return kNoDeadline;
}

void SurveyNode::start_survey(TimePoint now) {
  const Identity& identity = *options_.faces.identity;
  SurveyRequest request{SurveyId{random_.generate_integer()}, options_.name, prefetch_id_};
  request.signature = {identity.get_certificate_der(), identity.sign_message(make_signed_bytes(request))};
  survey_start_time_ = now;
  next_survey_time_ = now + options_.interval;
  relay_.start_survey(now, request, [this](const SurveyReply& reply) { replies_.push_back(reply); });
}

void SurveyNode::finish_survey(TimePoint now) {
  SurveyResult result = make_survey_result(std::exchange(replies_, {}));
  result.elapsed_time = now - *std::exchange(survey_start_time_, std::nullopt);
  if (!handle_result_(now, std::move(result))) result_ = Result<>{};
}

Error SurveyNode::describe_connection_failure() const {
  Error error{ErrorCode::kUnavailable,
              "no node has accepted a session (see --timeout, --identity and --network-key)"};
  for (const FaceId face_id : faces_.list_faces()) {
    const FaceInfo& face = *faces_.find_face(face_id);
    if (is_authentication_error(face.handshake_error)) error.code = ErrorCode::kUntrusted;
    error.message += fmt::format("\n  via {}: {}", face.path.remote.to_string(),
                                 describe_handshake_error(face.handshake_error));
  }
  return error;
}

}  // namespace rankcast
