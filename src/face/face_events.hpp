// The callbacks of a FaceTable. They run inside handle_datagram() and poll(), and may call any other method
// of the table. No other method of the table invokes a callback.
#pragma once

#include <functional>

#include "base/address.hpp"
#include "wire/protocol.hpp"
#include "wire/slice.hpp"

namespace rankcast {

enum class FaceState : uint8_t {
  kConnecting,  ///< An outgoing face without a session. It repeats its handshake until it is closed.
  kUp,
  kSilent,  ///< No response for a few round trips. The session, its requests and its messages are intact.
};

/// What the loss of a message's packet costs.
enum class MessageUrgency : uint8_t {
  kCritical,  ///< A fetch waits for the message, so a session with a client repeats it at once.
  kRoutine,   ///< The message can wait for a retransmission timeout.
};

class FaceListener {
 public:
  virtual ~FaceListener() = default;

  /// A session has started. The neighbor has no state from any earlier session.
  virtual void handle_face_up(TimePoint /*now*/, FaceId /*face_id*/) {}

  /// The session has ended, with its requests and undelivered messages. An outgoing face that was not closed
  /// keeps its FaceId and reconnects; any other face no longer exists.
  virtual void handle_face_down(TimePoint /*now*/, FaceId /*face_id*/) {}

  /// The neighbor has reloaded its identity, and FaceInfo::remote_certificate has changed.
  virtual void handle_certificate_change(FaceId /*face_id*/) {}

  /// The face has changed between kUp and kSilent.
  virtual void handle_face_liveness(TimePoint /*now*/, FaceId /*face_id*/, FaceState /*state*/) {}

  /// Messages of one session arrive once and in order. Every listener sees every channel. The table has
  /// already refused channels that the neighbor's role may not use.
  virtual void handle_message(TimePoint /*now*/, FaceId /*face_id*/, MessageChannel /*channel*/,
                              ByteSpan /*message*/) {}

  /// The neighbor has answered a Hello with a referral. Unless it is closed, the face continues its handshake
  /// with RedirectPolicy::kRefuse.
  virtual void handle_redirect(TimePoint /*now*/, FaceId /*face_id*/, ByteSpan /*referral*/) {}
};

/// Whether the neighbor may answer the Hello of a UDP face with a referral instead of a session.
enum class RedirectPolicy : uint8_t { kRefuse, kAccept };

/// Returns the referral for a client that should start elsewhere. Nothing has validated `client_ip`.
using Redirector = std::function<std::optional<Bytes>(TimePoint now, const IpAddress& client_ip)>;

/// Returns whether a client may have the generation. It may send messages, and change nothing else of the
/// table.
using ClientFilter = std::function<bool(FaceId face_id, const GenerationKey& key)>;

/// The serving side of a node.
class InterestHandler {
 public:
  virtual ~InterestHandler() = default;

  /// Called once per Interest, however often it is repeated. The handler calls answer_interest() or
  /// reject_interest(), now or later. If later, the face tells the requester that the Interest is waiting.
  virtual void handle_interest(TimePoint now, FaceId face_id, RequestId request_id,
                               const Interest& interest) = 0;

  /// An Interest that was still waiting was cancelled or lost its session. `request_id` is no longer valid.
  virtual void handle_cancel(TimePoint now, FaceId face_id, RequestId request_id,
                             const GenerationKey& key) = 0;
};

/// The requesting side of a node. `tag` is the value given to send_interest().
class SliceHandler {
 public:
  virtual ~SliceHandler() = default;

  virtual void handle_slice(TimePoint now, uint64_t tag, const ReceivedSlice& slice) = 0;

  /// A slice has arrived for a request that has ended.
  virtual void handle_late_slice(FaceId face_id) = 0;

  /// A slice of `key` has arrived beyond the count of its request.
  virtual void handle_spare_slice(FaceId face_id, const GenerationKey& /*key*/,
                                  const ReceivedSlice& /*slice*/) {
    handle_late_slice(face_id);
  }

  /// The neighbor cannot answer yet.
  virtual void handle_request_waiting(TimePoint now, uint64_t tag) = 0;

  /// The neighbor has queued the answer to a request that was waiting.
  virtual void handle_request_ready(TimePoint now, uint64_t tag) = 0;

  /// The request has ended before all of its slices arrived.
  virtual void handle_nack(TimePoint now, uint64_t tag, const Nack& nack) = 0;
};

}  // namespace rankcast
