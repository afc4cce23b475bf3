// Sends one kDirectory request over all outgoing faces of a table at once, and repeats it on each face until
// that face's reply is accepted. Resolver and NameLister interpret the replies.
#pragma once

#include <map>

#include "base/random.hpp"
#include "content/trust_store.hpp"
#include "entitlement/token_presenter.hpp"
#include "names/directory_messages.hpp"

namespace rankcast {

/// A denial need not be signed, so the other paths have this long to refute it.
inline constexpr Duration kDenialConfirmationTime = 5s;

/// While no path has reached the origins, a path without a session has this long to connect.
inline constexpr Duration kPathConnectionTimeout = 2s;

/// An operation retries until it has a definite result, so the caller owns the timeout. Its handler runs
/// inside poll().
class DirectoryClient : public FaceListener {
 public:
  using ListingHandler = std::function<void(TimePoint, Result<std::vector<PublicationInfo>>)>;

  /// Registers itself with `faces`. Faces may be opened and closed at any time.
  DirectoryClient(FaceTable& faces, TrustStore trust_store, uint64_t first_request_id = 0);

  /// Applies to the next operation.
  void set_trust_store(TrustStore trust_store) { trust_store_ = std::move(trust_store); }

  /// `presenter` explains each refusal, or defers it. It must outlive the client.
  void set_token_presenter(TokenPresenter& presenter) { presenter_ = &presenter; }

  /// Call it before FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Returns whether poll() would change nothing: the result is settled, and no reply, change of a face or
  /// deadline has followed the last poll().
  [[nodiscard]] bool is_idle(TimePoint now) const;

  /// Asks every path again, after another client has replaced the request at the servers.
  void restart_request() {
    if (is_running_) start_request(request_);
  }

  /// Returns why the face has not produced a result, such as "no response" or "no route to an origin".
  [[nodiscard]] std::string get_path_status(FaceId face_id) const;

  /// Returns whether the server has said that it does not trust the name or the token, and so serves none of
  /// its content.
  [[nodiscard]] bool has_refused_name(FaceId face_id) const;

  /// Returns the code to report at the caller's timeout: kNotEntitled if a path has refused the token,
  /// otherwise kUntrusted if a path has sent a refused manifest, otherwise kNotFound if a path has denied the
  /// name, otherwise kUnavailable.
  [[nodiscard]] ErrorCode get_timeout_error_code() const;

  /// Returns false while the result rests only on the last records that the paths know.
  [[nodiscard]] bool is_confirmed_by_origins() const;

  /// Returns how many pages of a listing have arrived before the requested one.
  [[nodiscard]] size_t get_page_count() const { return page_count_; }

  /// Rises while a server that cannot list yet loads its catalog.
  [[nodiscard]] uint16_t get_load_progress() const { return load_progress_; }

  /// Returns whether any face has a session, and is not silent.
  [[nodiscard]] bool has_responsive_path() const;
  [[nodiscard]] bool is_path_responsive(FaceId face_id) const;

  /// Returns whether a server that is connected, and that reaches the origins, would send a newer record.
  /// A server whose reply was rejected does not count.
  [[nodiscard]] bool has_current_path() const;
  [[nodiscard]] bool is_path_current(FaceId face_id) const;

  void handle_face_up(TimePoint now, FaceId face_id) override;
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;

 protected:
  struct Path {
    TimePoint open_time;   ///< When the request first found the face.
    TimePoint start_time;  ///< Of the wait for a final reply.
    uint64_t request_id = 0;
    TimePoint request_time = TimePoint::min();  ///< When to send the next request.
    Duration retry_delay{};
    std::optional<DirectoryReply> reply;  ///< The latest.
    bool has_final_reply = false;
    Result<> result = make_error(ErrorCode::kUnavailable, "no response");
    TimePoint denial_deadline = kNoDeadline;
  };

  /// Replaces any earlier request.
  void start_request(DirectoryRequest request);

  /// Requests the next page of a listing, on each path as soon as it has answered the previous page.
  void continue_listing(const std::string& after_name);

  /// Gives the paths that have answered with their last known record another chance to confirm it.
  void repeat_unconfirmed_requests(TimePoint now);
  void end_request() { is_running_ = false; }

  /// Returns whether a path says that the name is not found, with a proof if that is required.
  [[nodiscard]] bool has_denial() const;

  /// Returns the error that no path can refute any more, if there is one.
  [[nodiscard]] std::optional<Error> find_definite_error(TimePoint now) const;

  /// Adds the subject of the request to the kNotFound or kUntrusted error of a path.
  [[nodiscard]] Error describe_error(const Error& error) const;

  /// Returns whether there is a final reply, and no path with a session lacks one.
  [[nodiscard]] bool have_connected_paths_answered() const;

  /// Returns the time until which a path may still show a newer record than the others have.
  [[nodiscard]] TimePoint get_answer_deadline() const;

  /// With an empty trust store, every operation but kResolve accepts any key.
  [[nodiscard]] Result<> verify_key(const PublicKey& public_key, const std::string& name) const;

  /// A token can cover a channel, and not its target.
  [[nodiscard]] std::optional<Error> check_token_prefix(const std::string& name) const;
  [[nodiscard]] bool requires_denial_proof() const { return request_.denial_nonce != 0; }
  [[nodiscard]] Role get_role() const { return faces_->get_options().role; }
  [[nodiscard]] const DirectoryRequest& get_request() const { return request_; }
  [[nodiscard]] const std::map<FaceId, Path>& get_paths() const { return paths_; }

 private:
  /// Takes the rows of a reply of any status. The result matters only for DirectoryStatus::kOk.
  virtual Result<> accept_rows(const DirectoryReply& reply) = 0;

  /// Returns whether the result uses a newer record than one of `rows`, which their confirmation does not
  /// cover.
  [[nodiscard]] virtual bool has_outdated_row(std::span<const DirectoryRow> /*rows*/) const { return false; }

  /// Returns whether only a reply, a change of a face or a returned deadline can affect report_result().
  [[nodiscard]] virtual bool is_result_settled() const { return false; }

  /// Runs the handler if there is something to report. Returns the next deadline.
  virtual TimePoint report_result(TimePoint now) = 0;

  /// Takes the rows, and returns the path's result.
  Result<> accept_reply(const DirectoryReply& reply);
  void handle_refusal(TimePoint now, FaceId face_id, const DirectoryReply& reply);

  /// `reply` is empty if it was malformed.
  void handle_reply(TimePoint now, Path& path, std::optional<DirectoryReply> reply, const Result<>& result);

  /// Returns the networks of which one must prove a denial. Without any, none has to.
  [[nodiscard]] std::vector<PublicKey> list_root_keys() const;
  [[nodiscard]] Result<> check_proof(const DirectoryReply& reply) const;
  static void schedule_retry(TimePoint now, Path& path);
  void update_paths(TimePoint now);
  TimePoint send_requests(TimePoint now);
  [[nodiscard]] const Path* find_most_specific_failure() const;

  FaceTable* faces_;
  TokenPresenter* presenter_ = nullptr;
  TrustStore trust_store_;
  SecureRandom nonce_random_;
  DirectoryRequest request_;
  std::map<FaceId, Path> paths_;
  ErrorCode last_reply_code_ = ErrorCode::kUnavailable;  ///< It outlasts the session of that reply.
  bool is_running_ = false;
  TimePoint idle_end_time_ = TimePoint::min();
  uint64_t face_change_count_ = 0;             ///< FaceTable::get_change_count() at the last poll().
  TimePoint pathless_deadline_ = kNoDeadline;  ///< Of the wait for a first face, while there is none.
  bool is_waiting_for_answers_ = false;
  TimePoint wait_start_time_;  ///< Of the running wait for answers, or of the last poll().
  std::optional<std::vector<DirectoryRow>> confirmed_rows_;
  size_t page_count_ = 0;
  uint16_t load_progress_ = 0;
  bool has_unconfirmed_page_ = false;
};

}  // namespace rankcast
