// Owns the faces of a table: their indexes, their sessions' life cycle, and the queue of their deadlines.
#pragma once

#include <deque>
#include <unordered_set>

#include "base/address_usage_table.hpp"
#include "face/client_memory_table.hpp"
#include "face/deadline_queue.hpp"
#include "face/face_index.hpp"
#include "face/secure/tls_exchange.hpp"
#include "face/session.hpp"
#include "face/udp/udp_transport.hpp"

namespace rankcast {

struct Face {
  FaceId id{};
  FaceInfo info;
  std::unique_ptr<Session> session;
  UdpTransport* udp_transport = nullptr;  ///< The transport of `session`, if it runs over UDP.
  uint64_t session_number = 0;            ///< Of `session`. It is positive, and unique in the table.
  DeadlineKey timer;
  Duration slack{};                         ///< See Transport::get_slack().
  std::optional<SessionToken> local_token;  ///< Unset between a session and the next Hello.

  IpAddress admitted_address;  ///< The address whose quota an incoming client face uses.
  std::optional<double> receive_rate_limit_pps;
  size_t charged_bytes = 0;
  std::shared_ptr<const NodeCertificate>
      handshake_certificate;  ///< Stays if the neighbor reloads its identity.
  bool is_closing = false;
  bool is_revoked = false;  ///< The next poll ends the session. An outgoing face then tries to reconnect.
  FaceInput new_input;

  // The handshake of an outgoing face.
  Hello hello;
  RedirectPolicy redirect_policy = RedirectPolicy::kRefuse;
  TimePoint first_hello_time = kNoDeadline;
  TimePoint nonce_time;
  TimePoint next_hello_time;
  TimePoint connection_race_time;
  std::unique_ptr<TlsExchange> tls_exchange;  ///< While it is set, its flights replace the Hellos.
};

class FaceRegistry {
 public:
  explicit FaceRegistry(FaceContext& context);

  /// An incoming client requires can_admit_client(). In a full table, it replaces a face of a heavier prefix.
  Face& add_face(const FaceInfo& info);

  /// Adds the face of a UDP handshake, with its token.
  Face& add_incoming_face(const NetworkPath& path, const Confirm& confirm);

  /// Requires that the face has no session.
  void remove_face(Face& face);

  /// Returns false if another face has the token.
  bool assign_token(Face& face, SessionToken token);
  void release_token(Face& face);

  /// Makes an outgoing face start again with a Hello, after a delay unless `error` is kNone.
  void abandon_handshake(TimePoint now, Face& face, HandshakeError error);

  /// Creates the session and notifies the listeners.
  void start_session(TimePoint now, Face& face, const TransportFactory& make_transport);
  void start_udp_session(TimePoint now, Face& face, SecureChannel channel, Duration handshake_rtt);

  /// Destroys the session, removes the face unless it reconnects, and notifies the handlers.
  void end_session(TimePoint now, Face& face);

  /// Updates the charge for a client's session. Over the table's limit, the heaviest sessions are closed.
  void charge_memory(Face& face);

  /// Sets the face's deadline. Faces with equal deadlines are served in the order of these calls.
  void set_deadline(Face& face, TimePoint deadline);

  /// Lowers the face's deadline to `deadline`, but not below `now`, which would overtake faces that are due.
  void advance_deadline(TimePoint now, Face& face, TimePoint deadline) {
    deadline = std::max(deadline, now);
    if (deadline < face.timer.deadline) set_deadline(face, deadline);
  }

  [[nodiscard]] TimePoint get_next_deadline() const {
    return timers_.is_empty() ? kNoDeadline : timers_.get_first_entry().key.deadline;
  }
  [[nodiscard]] size_t get_face_count() const { return faces_.get_size(); }
  [[nodiscard]] Face& get_next_due_face() const { return *timers_.get_first_entry().value; }

  /// Calls `visit_face` for the first `max_face_count` faces that are due at `now`, in their order.
  void visit_due_faces(TimePoint now, size_t max_face_count, const auto& visit_face) const {
    timers_.visit_entries([&](const auto& timer) {
      if (timer.key.deadline > now || max_face_count-- == 0) return false;
      visit_face(*timer.value);
      return true;
    });
  }

  /// Returns the latest of the next `max_face_count` deadlines that is within the slack of all earlier ones,
  /// so that one wake-up serves them all. A face that is due at `now` does not wait.
  [[nodiscard]] TimePoint get_wake_time(TimePoint now, size_t max_face_count) const;

  [[nodiscard]] Face* find_face(FaceId face_id) const { return faces_.find_pointer(face_id).get(); }
  [[nodiscard]] Face* find_by_local_token(SessionToken token) const {
    return faces_by_local_token_.find_pointer(token);
  }

  /// Returns the face whose session sent the Control packet that `reset` quotes.
  [[nodiscard]] Face* find_by_reset(SessionToken remote_token, ByteSpan reset) const;
  [[nodiscard]] std::vector<FaceId> list_faces() const;

  /// Returns the faces that have a session with a certified neighbor.
  [[nodiscard]] std::vector<Face*> list_node_faces() const;

  /// Returns whether a session has, or within a cookie's lifetime had, this token. A replayed Confirm would
  /// otherwise start a second session with the same keys.
  bool is_token_used(TimePoint now, SessionToken token);
  [[nodiscard]] bool can_admit_client(const IpAddress& address) const;

 private:
  void shed_client_face(FaceId face_id, FaceDropReason reason);
  void set_charge(Face& face, size_t charge_bytes);
  void retire_token(TimePoint now, const Face& face);

  FaceContext* context_;
  uint64_t next_face_id_ = 1;
  FaceIndex<FaceId, std::unique_ptr<Face>> faces_;
  FaceIndex<SessionToken, Face*> faces_by_local_token_;
  std::map<std::pair<SessionToken, FaceId>, Face*> resettable_faces_;
  DeadlineQueue<Face*> timers_;
  AddressUsageTable<FaceId> client_faces_;
  ClientMemoryTable client_memory_;
  std::unordered_set<SessionToken> retired_tokens_;
  std::deque<std::pair<TimePoint, SessionToken>> retirement_queue_;
};

}  // namespace rankcast
