// The boundary between the transfer layer and a transport. A transport owns loss detection, pacing,
// congestion control, liveness and reliable delivery. It knows nothing of names, contents or generations.
#pragma once

#include "base/node.hpp"
#include "face/face_options.hpp"
#include "face/slice_batch.hpp"

namespace rankcast {

/// What the delay or loss of a frame costs. A transport may use it to batch or to duplicate frames.
enum class FrameUrgency : uint8_t {
  kDeferrable,  ///< It may wait for other traffic.
  kNormal,      ///< It leaves at once.
  kCritical,    ///< It leaves at once, and a transfer stalls until it arrives.
};

/// The transfer layer, as its transport sees it. The transport does not call it from its constructor.
class TransportListener {
 public:
  virtual ~TransportListener() = default;

  /// Frames arrive once and in order, and so do messages. Both calls return false on a protocol violation,
  /// after which the transport ends.
  virtual bool handle_frame(TimePoint now, ByteSpan frame) = 0;
  virtual bool handle_message(TimePoint now, MessageChannel channel, ByteSpan message) = 0;

  /// Before this time, the transport delivers no frames, and makes the neighbor keep them.
  [[nodiscard]] virtual TimePoint get_frame_resume_time() const = 0;

  /// Slices arrive at most once, in any order.
  virtual void handle_slice(TimePoint now, RequestId request_id, const ReceivedSlice& slice) = 0;

  /// Returns whether this node waits for slices.
  [[nodiscard]] virtual bool has_open_requests() const = 0;

  [[nodiscard]] virtual size_t get_queued_slice_count() const = 0;

  /// Dequeues from 1 to `max_count` slices. Requires that one is queued. The transport later reports each
  /// slice as delivered or as lost; a reliable transport does so as soon as it has written them.
  virtual SliceBatch take_slices(size_t max_count) = 0;
  virtual void handle_slices_delivered(TimePoint now, const SliceRun& run) = 0;
  virtual void handle_slices_lost(const SliceRun& run) = 0;
};

/// One established association with a neighbor. It keeps the state, round-trip times and byte counts of its
/// FaceInfo current, and calls FaceListener::handle_face_liveness(). Input reaches it through its own type.
class Transport {
 public:
  virtual ~Transport() = default;

  /// Queues a frame of at most kMaxFrameBytes. Queued messages do not delay it.
  virtual void send_frame(TimePoint now, ByteSpan frame, FrameUrgency urgency) = 0;
  virtual void send_message(TimePoint now, MessageChannel channel, ByteSpan message,
                            MessageUrgency urgency) = 0;

  /// Limits the rate at which the neighbor sends slices. nullopt removes the limit.
  virtual void set_receive_rate_limit(std::optional<double> rate_pps) = 0;

  /// See FaceTable::set_coupled_rate().
  virtual void set_coupled_rate(double goodput_pps) = 0;
  virtual void set_background(bool is_background) = 0;

  /// See CongestionController::resume_at_rate(). The kernel decides the rate at which TCP resumes.
  virtual void resume_at_rate(double /*goodput_pps*/) {}
  virtual LinkEstimate get_link_estimate() = 0;

  /// Runs the timers that are due, and sends. It is called at get_deadline(), and after any other operation
  /// on the session.
  virtual void poll(TimePoint now, DatagramSink& sink) = 0;
  [[nodiscard]] virtual TimePoint get_deadline() const = 0;

  /// Returns how long after its deadline a poll may wait, to share a wake-up with another face.
  [[nodiscard]] virtual Duration get_slack() const { return {}; }

  /// Tells the neighbor that the session ends. It is the last call.
  virtual void send_close(TimePoint now, DatagramSink& sink) = 0;

  /// Returns whether the session was closed by the neighbor, has expired or has exceeded a limit.
  [[nodiscard]] virtual bool has_ended() const = 0;

  /// Returns the bytes of messages that are not known to be delivered.
  [[nodiscard]] virtual size_t get_message_backlog() const = 0;

  /// Returns an estimate of the memory that the transport's queues occupy.
  [[nodiscard]] virtual size_t get_memory_bytes() const = 0;
};

using TransportFactory = std::function<std::unique_ptr<Transport>(TransportListener&)>;

}  // namespace rankcast
