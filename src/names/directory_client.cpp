#include "names/directory_client.hpp"

#include <utility>

#include "names/denial_proof.hpp"

namespace rankcast {
namespace {

constexpr Duration kMinRetryDelay = 50ms;

/// Low enough for a fetch to start within 1 s of the return of its path.
constexpr Duration kMaxRetryDelay = 400ms;

/// The face delivers each request, but an overloaded server can drop its reply.
constexpr Duration kReplyTimeout = 6s;

/// A wait for answers covers the faces that are opened in this time after its start. A path that cannot
/// confirm its record keeps opening faces, each of which would otherwise prolong the wait.
constexpr Duration kLateFaceTime = 1s;

/// Bounds a wait for a face whose session keeps restarting.
constexpr Duration kMaxAnswerWait = kLateFaceTime + kPathConnectionTimeout + kReplyTimeout;

Result<> check_status(const DirectoryRequest& request, const DirectoryReply& reply) {
  const bool is_unknown = reply.rows.empty();
  const std::string_view state = is_unknown ? "the name is unknown" : "the name was unpublished";
  switch (reply.status) {
    case DirectoryStatus::kOk:
      return {};
    case DirectoryStatus::kNotFound:
      return make_error(ErrorCode::kNotFound, "{}",
                        is_unknown ? "the origins have no record of the name" : state);
    case DirectoryStatus::kUntrusted:
      return make_error(ErrorCode::kUntrusted, "the server does not trust the publisher key");
    case DirectoryStatus::kNotEntitled:
      return make_error(ErrorCode::kNotEntitled, "no token was given (--token)");
    case DirectoryStatus::kUnconfirmed:
      break;
    case DirectoryStatus::kLoading:
      return make_error(ErrorCode::kUnavailable, "the server is waiting for the catalogs of the origins");
    case DirectoryStatus::kOverloaded:
      return make_error(ErrorCode::kUnavailable, "the server is overloaded");
    case DirectoryStatus::kUndecided:
      return make_error(ErrorCode::kUnavailable,
                        "the last change of the name is not known to have reached a majority of the origins");
    case DirectoryStatus::kNoRoute:
      return make_error(ErrorCode::kUnavailable, "no route to an origin");
  }
  if (request.operation == DirectoryOperation::kList) {
    return make_error(ErrorCode::kUnavailable,
                      "only {} of {} origins have confirmed that the catalog is complete",
                      reply.confirmation_count, reply.origin_count);
  }
  if (reply.origin_count == 0)
    return make_error(ErrorCode::kUnavailable,
                      "{}, but no origin with --origin-count has confirmed its absence", state);
  return make_error(ErrorCode::kUnavailable, "{}, but only {} of {} origins have confirmed its absence",
                    state, reply.confirmation_count, reply.origin_count);
}

/// A face without a session is not waited for if another transport reaches the same server.
std::vector<FaceId> list_queried_faces(const FaceTable& faces) {
  const std::vector<FaceId> all_ids = faces.list_faces();
  std::vector<FaceId> queried_ids;
  for (const FaceId face_id : all_ids) {
    const FaceInfo& face = *faces.find_face(face_id);
    const auto is_substitute = [&](FaceId other_id) {
      const FaceInfo& other = *faces.find_face(other_id);
      return other.state == FaceState::kUp && other.path.copy_with_protocol(face.path.protocol) == face.path;
    };
    if (face.is_outgoing &&
        (face.state != FaceState::kConnecting || std::ranges::none_of(all_ids, is_substitute)))
      queried_ids.push_back(face_id);
  }
  return queried_ids;
}

}  // namespace

DirectoryClient::DirectoryClient(FaceTable& faces, TrustStore trust_store, uint64_t first_request_id)
    : faces_(&faces),
      trust_store_(std::move(trust_store)),
      nonce_random_(compute_hmac(faces.get_options().random_seed, as_byte_span("denial nonce"))),
      request_{.request_id = first_request_id} {
  faces.add_listener(*this);
}

void DirectoryClient::start_request(DirectoryRequest request) {
  request.request_id = request_.request_id + 1;
  request_ = std::move(request);
  if (!list_root_keys().empty()) request_.denial_nonce = nonce_random_.generate_integer() | kProofQueryFlag;
  paths_.clear();
  last_reply_code_ = ErrorCode::kUnavailable;
  idle_end_time_ = TimePoint::min();
  is_running_ = true;
  is_waiting_for_answers_ = false;
  confirmed_rows_.reset();
  page_count_ = 0;
  load_progress_ = 0;
  has_unconfirmed_page_ = false;
  pathless_deadline_ = kNoDeadline;
}

void DirectoryClient::continue_listing(const std::string& after_name) {
  request_.after_name = after_name;
  ++request_.request_id;
  ++page_count_;
  has_unconfirmed_page_ |= !std::exchange(confirmed_rows_, std::nullopt);
  for (auto& [face_id, path] : paths_) {
    if (path.request_time == kNoDeadline) path.request_time = TimePoint::min();
  }
}

TimePoint DirectoryClient::poll(TimePoint now) {
  if (!is_running_) return kNoDeadline;
  if (is_idle(now)) return idle_end_time_;
  face_change_count_ = faces_->get_change_count();
  update_paths(now);
  if (!is_waiting_for_answers_) wait_start_time_ = now;
  is_waiting_for_answers_ = now < get_answer_deadline();
  const TimePoint deadline = report_result(now);
  idle_end_time_ = is_running_ ? std::min(deadline, send_requests(now)) : now;
  return idle_end_time_;
}

bool DirectoryClient::is_idle(TimePoint now) const {
  return now < idle_end_time_ && face_change_count_ == faces_->get_change_count() && is_result_settled();
}

void DirectoryClient::handle_face_up(TimePoint now, FaceId face_id) {
  if (const auto path = paths_.find(face_id); path != paths_.end())
    path->second = {.open_time = path->second.open_time, .start_time = now};
}

void DirectoryClient::handle_message(TimePoint now, FaceId face_id, MessageChannel channel,
                                     ByteSpan message) {
  if (channel != MessageChannel::kDirectory || !is_running_ || !paths_.contains(face_id) ||
      !is_directory_reply(message))
    return;
  idle_end_time_ = TimePoint::min();
  Path& path = paths_.at(face_id);
  std::optional<DirectoryReply> reply = parse_directory_reply(message);
  if (reply && reply->request_id != path.request_id) return;
  path.request_time = now;
  if (path.request_id != request_.request_id) return;  // A faster path has delivered this page.

  if (reply && reply->status == DirectoryStatus::kOverloaded) {
    // The path has said nothing about the name, so it still counts as not having answered.
    if (!path.reply) path.result = check_status(request_, *reply);
    schedule_retry(now, path);
  } else if (reply && reply->status == DirectoryStatus::kNotEntitled) {
    handle_refusal(now, face_id, *reply);
  } else {
    const Result<> result = reply
                                ? accept_reply(*reply)
                                : make_error(ErrorCode::kUntrusted, "the reply or its manifest is malformed");
    handle_reply(now, path, std::move(reply), result);
  }
}

void DirectoryClient::handle_refusal(TimePoint now, FaceId face_id, const DirectoryReply& reply) {
  Path& path = paths_.at(face_id);
  Result<> result = check_status(request_, reply);
  if (presenter_ != nullptr && presenter_->has_credentials()) {
    const std::optional<std::string> cause = presenter_->handle_refusal(
        now, face_id,
        request_.operation == DirectoryOperation::kList ? request_.name_prefix : request_.reference.name);
    if (!cause) {
      if (!path.reply) path.result = make_error(ErrorCode::kUnavailable, "waiting for a token");
      schedule_retry(now, path);
      return;
    }
    result.error().message = *cause;
  } else if (request_.operation == DirectoryOperation::kResolve &&
             trust_store_.find_restriction(request_.reference.name) == nullptr) {
    // A fetch ignores its token for a name that its own keys do not restrict.
    result.error().message = "it needs the prefix's own publisher.pub (--trust), and a token (--token)";
  }
  handle_reply(now, path, DirectoryReply{reply.request_id, reply.status}, result);
}

Result<> DirectoryClient::accept_reply(const DirectoryReply& reply) {
  Result<> proof_result = check_proof(reply);
  // An unproven denial still has signed records, but an unproven page is of no use.
  if (!proof_result && request_.operation == DirectoryOperation::kList) return proof_result;
  Result<> row_result = accept_rows(reply);
  if (confirmed_rows_ && has_outdated_row(*confirmed_rows_)) confirmed_rows_.reset();
  if (row_result && reply.freshness == Freshness::kConfirmed && !has_outdated_row(reply.rows))
    confirmed_rows_ = reply.rows;
  RANKCAST_RETURN_IF_ERROR(proof_result);
  RANKCAST_RETURN_IF_ERROR(check_status(request_, reply));
  return row_result;
}

void DirectoryClient::handle_reply(TimePoint now, Path& path, std::optional<DirectoryReply> reply,
                                   const Result<>& result) {
  if (reply && reply->status == DirectoryStatus::kLoading && request_.operation == DirectoryOperation::kList)
    load_progress_ = std::max(load_progress_, reply->confirmation_count);
  const bool is_final = !reply || reply->freshness != Freshness::kProvisional;
  // The provisional reply to a repeated request says less than the final reply to the previous one.
  if (!is_final && (result || path.result) && std::exchange(path.has_final_reply, false))
    path.start_time = now;
  if (is_final || !path.has_final_reply) {
    path.result = result;
    path.reply = std::move(reply).value_or(DirectoryReply{});
  }
  path.has_final_reply |= is_final;
  last_reply_code_ = path.result ? ErrorCode::kUnavailable : path.result.error().code;
  const bool is_denial = !path.result && path.result.error().code == ErrorCode::kNotFound;
  path.denial_deadline =
      is_denial ? std::min(path.denial_deadline, now + kDenialConfirmationTime) : kNoDeadline;
  if (!is_final) {
    path.request_time = now + kReplyTimeout;
  } else if (!result && (result.error().code == ErrorCode::kUnavailable ||
                         request_.operation != DirectoryOperation::kResolve ||
                         path.reply->status == DirectoryStatus::kOk)) {
    schedule_retry(now, path);
  } else if (path.request_id == request_.request_id) {
    path.request_time = kNoDeadline;  // The server sends any later record by itself.
  }
}

std::vector<PublicKey> DirectoryClient::list_root_keys() const {
  if (request_.operation != DirectoryOperation::kList)
    return trust_store_.list_root_keys(request_.reference.name);
  // The origins prove only what a client may see.
  if (faces_->get_options().role != Role::kClient) return {};
  return trust_store_.list_overlapping_root_keys(request_.name_prefix);
}

Result<> DirectoryClient::check_proof(const DirectoryReply& reply) const {
  if (!requires_denial_proof() || !denies_names(request_, reply) ||
      std::ranges::any_of(list_root_keys(), [&](const PublicKey& root_key) {
        return verify_denial_proof(request_, reply, *make_root_of_trust(root_key));
      }))
    return {};
  return make_error(ErrorCode::kUnavailable,
                    "the server {}, but without a proof by the origins of the trusted network (--trust)",
                    request_.operation == DirectoryOperation::kList ? "sends a listing" : "denies the name");
}

void DirectoryClient::schedule_retry(TimePoint now, Path& path) {
  path.retry_delay = std::clamp(2 * path.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  path.request_time = now + path.retry_delay;
}

void DirectoryClient::repeat_unconfirmed_requests(TimePoint now) {
  for (auto& [face_id, path] : paths_) {
    if (path.request_time == kNoDeadline && path.reply->freshness == Freshness::kLastKnown)
      schedule_retry(now, path);
  }
}

void DirectoryClient::update_paths(TimePoint now) {
  const std::vector<FaceId> face_ids = list_queried_faces(*faces_);
  std::erase_if(paths_, [&](const auto& item) { return std::ranges::count(face_ids, item.first) == 0; });
  for (const FaceId face_id : face_ids) {
    // A new Path formats its error, which is too slow for each poll.
    if (!paths_.contains(face_id)) paths_.emplace(face_id, Path{.open_time = now, .start_time = now});
  }
  pathless_deadline_ =
      paths_.empty() ? std::min(pathless_deadline_, now + kPathConnectionTimeout) : kNoDeadline;
}

TimePoint DirectoryClient::send_requests(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  for (auto& [face_id, path] : paths_) {
    if (path.denial_deadline > now) deadline = std::min(deadline, path.denial_deadline);
    if (faces_->find_face(face_id)->state != FaceState::kUp) continue;
    if (now >= path.request_time) {
      faces_->send_message(face_id, MessageChannel::kDirectory, encode_directory_request(request_));
      path.request_id = request_.request_id;
      path.request_time = now + kReplyTimeout;
    }
    deadline = std::min(deadline, path.request_time);
  }
  return deadline;
}

bool DirectoryClient::have_connected_paths_answered() const {
  bool has_answer = false;
  for (const auto& [face_id, path] : paths_) {
    if (!path.has_final_reply && faces_->find_face(face_id)->state == FaceState::kUp) return false;
    has_answer |= path.has_final_reply;
  }
  return has_answer;
}

TimePoint DirectoryClient::get_answer_deadline() const {
  if (paths_.empty()) return pathless_deadline_;
  TimePoint deadline = TimePoint::min();
  for (const auto& [face_id, path] : paths_) {
    if (path.open_time > wait_start_time_ + kLateFaceTime) continue;
    const bool is_up = faces_->find_face(face_id)->state == FaceState::kUp;
    // A confirmation is not signed, so it does not replace the answers of the other responding paths.
    if (is_confirmed_by_origins() && !has_denial() ? is_up && !path.reply : !path.has_final_reply)
      deadline = std::max(deadline, path.start_time + (is_up ? kReplyTimeout : kPathConnectionTimeout));
  }
  return std::min(deadline, wait_start_time_ + kMaxAnswerWait);
}

Result<> DirectoryClient::verify_key(const PublicKey& public_key, const std::string& name) const {
  if (trust_store_.is_empty() && request_.operation != DirectoryOperation::kResolve) return {};
  return trust_store_.verify_key(public_key, name);
}

std::optional<Error> DirectoryClient::check_token_prefix(const std::string& name) const {
  if (presenter_ == nullptr || trust_store_.find_restriction(name) == nullptr) return std::nullopt;
  const std::optional<std::string> cause = presenter_->find_prefix_mismatch(name);
  if (!cause) return std::nullopt;
  return Error{ErrorCode::kNotEntitled, fmt::format("{} is restricted: {}", name, *cause)};
}

std::string DirectoryClient::get_path_status(FaceId face_id) const {
  const FaceInfo* face = faces_->find_face(face_id);
  if (face == nullptr) return "no response";
  if (face->state == FaceState::kConnecting && face->handshake_error != HandshakeError::kNone) {
    return std::string(describe_handshake_error(face->handshake_error));
  }
  const auto path = paths_.find(face_id);
  if (path == paths_.end()) return "no response";
  if (path->second.result)
    return face->state == FaceState::kUp && path->second.request_time == kNoDeadline ? "" : "no response";
  const Error& error = path->second.result.error();
  return face->state == FaceState::kUp || error.code != ErrorCode::kUnavailable ? error.message
                                                                                : "no response";
}

bool DirectoryClient::has_refused_name(FaceId face_id) const {
  const auto path = paths_.find(face_id);
  return path != paths_.end() && path->second.reply &&
         (path->second.reply->status == DirectoryStatus::kUntrusted ||
          path->second.reply->status == DirectoryStatus::kNotEntitled);
}

bool DirectoryClient::has_denial() const {
  return std::ranges::any_of(paths_,
                             [](const auto& item) { return item.second.denial_deadline != kNoDeadline; });
}

bool DirectoryClient::is_confirmed_by_origins() const {
  // The confirmation of a record stays true only while a server would send a newer one.
  return confirmed_rows_ && !has_unconfirmed_page_ &&
         (request_.operation != DirectoryOperation::kResolve || has_current_path());
}

bool DirectoryClient::has_current_path() const {
  return std::ranges::any_of(paths_, [this](const auto& item) { return is_path_current(item.first); });
}

bool DirectoryClient::has_responsive_path() const {
  return std::ranges::any_of(paths_, [this](const auto& item) { return is_path_responsive(item.first); });
}

bool DirectoryClient::is_path_responsive(FaceId face_id) const {
  const FaceInfo* face = faces_->find_face(face_id);
  return face != nullptr && face->state == FaceState::kUp;
}

bool DirectoryClient::is_path_current(FaceId face_id) const {
  const auto path = paths_.find(face_id);
  const FaceInfo* face = faces_->find_face(face_id);
  return path != paths_.end() && face != nullptr && face->state == FaceState::kUp && path->second.reply &&
         path->second.reply->freshness == Freshness::kConfirmed &&
         (path->second.result || path->second.result.error().code == ErrorCode::kNotFound);
}

ErrorCode DirectoryClient::get_timeout_error_code() const {
  const Path* path = find_most_specific_failure();
  return path == nullptr ? last_reply_code_ : std::max(last_reply_code_, path->result.error().code);
}

/// The order of preference is kNotEntitled, kUntrusted, kNotFound and kUnavailable.
const DirectoryClient::Path* DirectoryClient::find_most_specific_failure() const {
  const Path* failed_path = nullptr;
  for (const auto& [face_id, path] : paths_) {
    if (!path.result &&
        (failed_path == nullptr || path.result.error().code > failed_path->result.error().code))
      failed_path = &path;
  }
  return failed_path;
}

std::optional<Error> DirectoryClient::find_definite_error(TimePoint now) const {
  const Path* failed_path = find_most_specific_failure();
  if (failed_path == nullptr) return std::nullopt;
  for (const auto& [face_id, path] : paths_) {
    if (path.result) return std::nullopt;
    const bool is_undecided = !path.has_final_reply || path.result.error().code == ErrorCode::kUnavailable;
    if (is_undecided && now < failed_path->denial_deadline) return std::nullopt;
  }
  return describe_error(failed_path->result.error());
}

Error DirectoryClient::describe_error(const Error& error) const {
  const std::string subject =
      request_.operation == DirectoryOperation::kList ? request_.name_prefix : to_string(request_.reference);
  const char* state = error.code == ErrorCode::kNotFound ? "not found" : "not trusted";
  if (error.code == ErrorCode::kNotEntitled) state = "restricted";
  return Error{.code = error.code, .message = fmt::format("{} is {}: {}", subject, state, error.message)};
}

}  // namespace rankcast
