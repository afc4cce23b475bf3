#include "routing/resolver.hpp"

#include <utility>

#include "routing/directory_messages.hpp"

namespace rankcast {
namespace {

constexpr Duration kMinRetryDelay = 50ms;

/// Low enough for a fetch to start within 1 s of the return of its path.
constexpr Duration kMaxRetryDelay = 400ms;

/// The face delivers each request, but an overloaded server can drop its reply.
constexpr Duration kReplyTimeout = 6s;

/// A denial is not signed, so the other paths have this long to deliver a manifest that refutes it.
constexpr Duration kDenialConfirmationTime = 5s;

/// Bounds the memory that a server can make a listing use.
constexpr size_t kMaxListingRows = 2'000'000;

Error describe_failure(const DirectoryReply& reply) {
  const std::string_view state = reply.is_unpublished ? "the name was unpublished" : "the name is unknown";
  switch (reply.status) {
    case DirectoryStatus::kNotFound:
      return {.code = ErrorCode::kNotFound,
              .message = reply.is_unpublished
                             ? std::string(state)
                             : fmt::format("none of the {} origins has the name", reply.denial_count)};
    case DirectoryStatus::kUntrusted:
      return {.code = ErrorCode::kUntrusted, .message = "the server does not trust the publisher key"};
    case DirectoryStatus::kUnconfirmed:
      return {.code = ErrorCode::kUnavailable,
              .message =
                  reply.origin_count == 0
                      ? fmt::format("{}, but no origin with --origin-count has confirmed its absence", state)
                      : fmt::format("{}, but only {} of {} origins have confirmed its absence", state,
                                    reply.denial_count, reply.origin_count)};
    case DirectoryStatus::kLoading:
      return {.code = ErrorCode::kUnavailable, .message = "the server is loading its catalog"};
    case DirectoryStatus::kOverloaded:
      return {.code = ErrorCode::kUnavailable, .message = "the server is overloaded"};
    default:
      return {.code = ErrorCode::kUnavailable, .message = "no route to an origin"};
  }
}

/// A server sends one row per publisher key of a publication. The first accepted one is enough.
void append_row(std::vector<PublicationInfo>& rows, const PublicationInfo& row) {
  if (rows.empty() || rows.back().manifest.name != row.manifest.name ||
      rows.back().manifest.content_id != row.manifest.content_id) {
    rows.push_back(row);
  }
}

}  // namespace

class Resolver::Implementation final : public FaceListener {
 public:
  Implementation(FaceTable& faces, TrustStore trust_store)
      : faces_(&faces), trust_store_(std::move(trust_store)) {
    faces.add_listener(*this);
  }

  void start_operation(DirectoryRequest request, ListingHandler handler) {
    request.request_id = request_.request_id + 1;
    request_ = std::move(request);
    handler_ = std::move(handler);
    paths_.clear();
    rows_.clear();
    is_complete_ = false;
  }

  void cancel_operation() { handler_ = nullptr; }

  [[nodiscard]] bool is_record_confirmed() const { return is_complete_ && !handler_; }

  TimePoint poll(TimePoint now) {
    if (!handler_) return kNoDeadline;
    update_paths();
    if (is_complete_) {
      std::exchange(handler_, nullptr)(now, std::exchange(rows_, {}));
      return now;
    }
    if (const std::optional<Error> error = find_definite_error(now)) {
      std::exchange(handler_, nullptr)(now, tl::unexpected(*error));
      return now;
    }
    return send_requests(now);
  }

  [[nodiscard]] std::string get_path_status(FaceId face_id) const {
    const FaceInfo* face = faces_->find_face(face_id);
    if (face == nullptr) return "no response";
    if (face->state == FaceState::kConnecting && face->handshake_error != HandshakeError::kNone) {
      return std::string(describe_handshake_error(face->handshake_error));
    }
    const auto path = paths_.find(face_id);
    if (path == paths_.end()) return "no response";
    const Error& error = path->second.error;
    return face->state == FaceState::kUp || error.code != ErrorCode::kUnavailable ? error.message
                                                                                  : "no response";
  }

  [[nodiscard]] ErrorCode get_timeout_error_code() const {
    const Path* path = find_most_specific_failure();
    return path == nullptr ? ErrorCode::kUnavailable : path->error.code;
  }

  void handle_face_up(TimePoint /*now*/, FaceId face_id) override { paths_.erase(face_id); }

  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override {
    if (channel != MessageChannel::kDirectory || !handler_ || is_complete_ || !paths_.contains(face_id))
      return;
    Path& path = paths_.at(face_id);
    const std::optional<DirectoryReply> reply = parse_directory_reply(message);
    if (reply && reply->request_id != path.request_id) return;
    path.request_time = now;
    if (path.request_id != request_.request_id) return;  // A faster path has delivered this page.
    const Result<> result = reply
                                ? accept_reply(*reply)
                                : make_error(ErrorCode::kUntrusted, "the reply or its manifest is malformed");
    if (result) return;
    path.error = result.error();
    path.denial_deadline = path.error.code == ErrorCode::kNotFound
                               ? std::min(path.denial_deadline, now + kDenialConfirmationTime)
                               : kNoDeadline;
    path.request_time = now + path.retry_delay;
    path.retry_delay = std::min(2 * path.retry_delay, kMaxRetryDelay);
  }

 private:
  struct Path {
    uint64_t request_id = 0;
    TimePoint request_time = TimePoint::min();  ///< When to send the next request.
    Duration retry_delay = kMinRetryDelay;
    TimePoint denial_deadline = kNoDeadline;
    Error error{.code = ErrorCode::kUnavailable, .message = "no response"};
  };

  void update_paths() {
    std::erase_if(paths_, [this](const auto& item) { return faces_->find_face(item.first) == nullptr; });
    for (const FaceId face_id : faces_->list_faces()) {
      if (faces_->find_face(face_id)->is_outgoing) paths_.try_emplace(face_id);
    }
  }

  TimePoint send_requests(TimePoint now) {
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

  [[nodiscard]] Result<> verify_manifest(const Manifest& manifest) const {
    if (request_.operation != DirectoryOperation::kList && !matches_reference(manifest, request_.reference)) {
      return make_error(ErrorCode::kUntrusted, "the server sent the manifest of {}@{}", manifest.name,
                        to_string(manifest.content_id));
    }
    if (!trust_store_.is_empty() || request_.operation == DirectoryOperation::kResolve) {
      return trust_store_.verify_manifest(manifest);
    }
    TrustStore embedded_key;
    embedded_key.add_key(manifest.publisher_key);
    return embedded_key.verify_manifest(manifest);
  }

  Result<> accept_reply(const DirectoryReply& reply) {
    if (reply.status != DirectoryStatus::kOk) return tl::unexpected(describe_failure(reply));
    if (request_.operation == DirectoryOperation::kList) return accept_page(reply);
    Result<> result = make_error(ErrorCode::kUntrusted, "the reply has no manifest");
    for (const PublicationInfo& row : reply.rows) {
      result = verify_manifest(row.manifest);
      if (result) append_row(rows_, row);
    }
    is_complete_ = !rows_.empty();
    return is_complete_ ? Result<>{} : result;
  }

  Result<> accept_page(const DirectoryReply& reply) {
    const auto get_name = [](const PublicationInfo& row) -> const std::string& { return row.manifest.name; };
    const bool is_advancing =
        reply.rows.empty() ? !reply.has_next_page : get_name(reply.rows.front()) > request_.after_name;
    if (!is_advancing || !std::ranges::is_sorted(reply.rows, {}, get_name)) {
      return make_error(ErrorCode::kUntrusted, "the listing is not in ascending order");
    }
    if (rows_.size() >= kMaxListingRows) {
      return make_error(ErrorCode::kUnavailable, "the listing has more than {} rows", kMaxListingRows);
    }
    for (const PublicationInfo& row : reply.rows) {
      if (verify_manifest(row.manifest)) append_row(rows_, row);
      request_.after_name = row.manifest.name;
    }
    ++request_.request_id;
    is_complete_ = !reply.has_next_page;
    return {};
  }

  /// Prefers kUntrusted to kNotFound, and that to kUnavailable.
  [[nodiscard]] const Path* find_most_specific_failure() const {
    const auto path =
        std::ranges::max_element(paths_, {}, [](const auto& item) { return item.second.error.code; });
    return path == paths_.end() ? nullptr : &path->second;
  }

  /// A refused manifest is definite only when no path is left that could deliver a trusted one.
  [[nodiscard]] std::optional<Error> find_definite_error(TimePoint now) const {
    const Path* failed_path = find_most_specific_failure();
    if (failed_path == nullptr) return std::nullopt;
    const Error& error = failed_path->error;
    const bool has_undecided_path = std::ranges::any_of(
        paths_, [](const auto& item) { return item.second.error.code == ErrorCode::kUnavailable; });
    if (has_undecided_path && now < failed_path->denial_deadline) return std::nullopt;
    const std::string subject = request_.operation == DirectoryOperation::kList
                                    ? request_.name_prefix
                                    : to_string(request_.reference);
    return Error{.code = error.code,
                 .message = fmt::format("{} is {}: {}", subject,
                                        error.code == ErrorCode::kNotFound ? "not found" : "not trusted",
                                        error.message)};
  }

  FaceTable* faces_;
  TrustStore trust_store_;
  DirectoryRequest request_;
  ListingHandler handler_;  ///< Empty while no operation is running.
  std::map<FaceId, Path> paths_;
  std::vector<PublicationInfo> rows_;
  bool is_complete_ = false;
};

Resolver::Resolver(FaceTable& faces, TrustStore trust_store)
    : implementation_(std::make_unique<Implementation>(faces, std::move(trust_store))) {}

Resolver::~Resolver() = default;

void Resolver::resolve_name(const ContentReference& reference, ManifestHandler handler) {
  implementation_->start_operation(
      {.operation = DirectoryOperation::kResolve, .reference = reference},
      [handler = std::move(handler)](TimePoint now, const Result<std::vector<PublicationInfo>>& result) {
        handler(now, result.map([](const std::vector<PublicationInfo>& rows) {
          return std::make_shared<const Manifest>(rows.front().manifest);
        }));
      });
}

bool Resolver::is_record_confirmed() const { return implementation_->is_record_confirmed(); }

void Resolver::describe_name(const ContentReference& reference, ListingHandler handler) {
  implementation_->start_operation({.operation = DirectoryOperation::kDescribe, .reference = reference},
                                   std::move(handler));
}

void Resolver::list_names(const std::string& name_prefix, ListingHandler handler) {
  DirectoryRequest request;
  request.operation = DirectoryOperation::kList;
  request.name_prefix = name_prefix;
  implementation_->start_operation(std::move(request), std::move(handler));
}

void Resolver::cancel_operation() { implementation_->cancel_operation(); }

TimePoint Resolver::poll(TimePoint now) { return implementation_->poll(now); }

std::string Resolver::get_path_status(FaceId face_id) const {
  return implementation_->get_path_status(face_id);
}

ErrorCode Resolver::get_timeout_error_code() const { return implementation_->get_timeout_error_code(); }

}  // namespace rankcast
