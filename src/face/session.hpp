// One established association with a neighbor. It joins the two Data halves, the reliable streams and the
// timers. session.cpp has the operations of the layers above, session_receive.cpp the handling of packets,
// and session_send.cpp the timers and Control packets.
#pragma once

#include "face/liveness_monitor.hpp"
#include "face/rtt_estimator.hpp"
#include "face/secure/handshake.hpp"
#include "face/transfer/interest_throttle.hpp"
#include "face/udp/data_receiver.hpp"
#include "face/udp/data_sender.hpp"
#include "face/udp/repeat_policy.hpp"
#include "face/udp/stream_receiver.hpp"
#include "face/udp/stream_sender.hpp"
#include "face/udp/uplink_estimator.hpp"

namespace rankcast {

class Session {
 public:
  /// `info.is_outgoing` says whether this node is the initiator. `context` and `info` outlive the session.
  Session(TimePoint now, FaceContext& context, FaceId face_id, FaceInfo& info, const Confirm& confirm,
          const SessionKeys& keys);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  /// Returns when the session must be polled because of this packet.
  TimePoint handle_data_packet(TimePoint now, ByteSpan datagram, EcnCodepoint ecn);
  void handle_control_packet(TimePoint now, const NetworkPath& path, ByteSpan datagram);

  /// Returns whether this session sealed the Control packet that `reset` quotes.
  bool is_valid_reset(ByteSpan reset);
  void handle_handshake_rtt(TimePoint now, Duration rtt);

  /// Handles the reply to another of the session's Hellos.
  void handle_challenge(TimePoint now, Duration rtt);

  void poll(TimePoint now, DatagramSink& sink);
  void send_close(TimePoint now, DatagramSink& sink);

  /// Tells the Interest handler about every Interest that is still waiting. Call it when the session ends.
  void cancel_waiting_interests(TimePoint now);

  void send_message(TimePoint now, MessageChannel channel, ByteSpan message);
  void answer_interest(TimePoint now, RequestId request_id, std::shared_ptr<const SliceSource> source);
  void reject_interest(TimePoint now, RequestId request_id, const Nack& nack);
  void shed_answers(TimePoint now, size_t retained_count, const Nack& nack);
  std::optional<RequestId> send_interest(TimePoint now, const Interest& interest, uint64_t tag);
  void cancel_request(TimePoint now, RequestId request_id);
  void abandon_request(TimePoint now, RequestId request_id);
  void set_receive_rate_limit(std::optional<double> rate_pps);
  LinkEstimate get_link_estimate() { return get_receiver().get_link_estimate(); }

  [[nodiscard]] TimePoint get_deadline() const;
  [[nodiscard]] SessionToken get_remote_token() const { return output_.remote_token; }
  [[nodiscard]] size_t get_message_backlog() const {
    return stream_senders_[kMessageStream].get_backlog_bytes();
  }
  [[nodiscard]] const auto& get_open_interests() const { return sender_.get_interests(); }
  [[nodiscard]] size_t get_open_interest_count() const { return sender_.get_interests().size(); }

  /// Returns an estimate of the memory that the neighbor's requests occupy.
  [[nodiscard]] size_t get_queue_memory_bytes() const;

  /// Returns whether the responder is known to have the session.
  [[nodiscard]] bool is_confirmed() const { return confirm_prefix_.empty(); }

  /// Returns whether the session was closed by the neighbor, has expired or has exceeded a limit.
  [[nodiscard]] bool has_ended() const { return has_ended_; }

 private:
  // When a Control packet must leave. kRedundant sends it at once and repeats it, because no further traffic
  // would repair its loss before a timeout. kReply is immediate except on a slow link.
  enum class Urgency : uint8_t { kDelayed, kReply, kImmediate, kRedundant };

  struct PathValidation {
    NetworkPath path;
    uint64_t challenge = 0;
    bool is_challenge_due = false;
  };

  DataReceiver& get_receiver();
  void send_frame(TimePoint now, const TransferFrame& frame, Urgency urgency);
  void check_backlog(size_t stream);
  void end_with_error(FaceDropReason reason);
  [[nodiscard]] size_t get_request_limit() const;

  void add_rtt_sample(TimePoint now, Duration rtt);
  void count_packet(size_t size_bytes);
  void record_response(TimePoint now);
  void apply_latest_state(TimePoint now, const NetworkPath& path, const ControlPacket& packet);
  void validate_path(TimePoint now, const NetworkPath& path, const ControlPacket& packet);
  bool handle_stream_section(TimePoint now, size_t stream, const StreamSection& section);
  bool handle_message(TimePoint now, ByteSpan record);
  bool handle_frame(TimePoint now, const ContentFrame& frame);
  bool handle_frame(TimePoint now, InterestFrame frame);
  bool handle_frame(TimePoint now, const CancelFrame& frame);
  bool handle_frame(TimePoint now, const LossReportFrame& frame);
  bool handle_frame(TimePoint now, const WaitingFrame& frame);
  bool handle_frame(TimePoint now, const ReadyFrame& frame);
  bool handle_frame(TimePoint now, const NackFrame& frame);
  [[nodiscard]] std::optional<uint64_t> find_tag(RequestId request_id) const;

  void schedule_control_packet(TimePoint now, Urgency urgency);
  void poll_liveness(TimePoint now);
  void poll_data(TimePoint now, DatagramSink& sink);
  void poll_control(TimePoint now, DatagramSink& sink);
  void send_control_packet(TimePoint now, DatagramSink& sink);
  void transmit_packet(TimePoint now, DatagramSink& sink, const NetworkPath& path, ControlPacket packet);
  [[nodiscard]] TimePoint get_liveness_time() const;
  [[nodiscard]] TimePoint get_control_time() const;
  [[nodiscard]] TimePoint get_retransmission_time() const;
  [[nodiscard]] TimePoint get_tail_probe_time() const;
  [[nodiscard]] Duration get_ack_delay() const;
  [[nodiscard]] bool is_sender_stalled() const;
  [[nodiscard]] bool is_reply_pending() const;
  [[nodiscard]] bool is_receiving_data() const { return receiver_ && receiver_->is_sender_active(); }
  [[nodiscard]] bool is_serving_client() const { return is_anonymous_ && !info_->is_outgoing; }

  FaceContext* context_;
  FaceId face_id_;
  FaceInfo* info_;
  bool is_anonymous_;
  bool has_ended_ = false;
  SessionOutput output_;
  PacketProtection receive_protection_;
  LivenessMonitor liveness_;
  RepeatPolicy repeats_;
  std::unique_ptr<DataReceiver> receiver_;  // Created on first use: a router never requests from a client.
  DataSender sender_;
  RttEstimator rtt_;
  UplinkEstimator uplink_;
  std::array<StreamSender, kStreamCount> stream_senders_;
  std::array<StreamReceiver, kStreamCount> stream_receivers_;
  ContentId sent_content_id_;
  ContentId received_content_id_;
  Bytes confirm_prefix_;

  uint64_t next_send_number_ = 0;
  uint64_t next_receive_number_ = 0;
  uint32_t remote_timestamp_ = 0;
  TimePoint remote_timestamp_arrival_time_;
  std::optional<PathValidation> path_validation_;
  std::optional<uint64_t> path_response_;

  TimePoint control_time_ = kNoDeadline;
  TimePoint stream_pause_end_time_;
  InterestThrottle interest_throttle_;
  TimePoint tail_probe_base_time_;
  int tail_probe_count_ = 0;
  int retransmission_count_ = 0;  // Since the last packet from the neighbor.
  bool is_ping_due_ = true;
};

/// Parses a Control packet and verifies its tag.
std::optional<ControlPacket> open_control_packet(ByteSpan datagram, PacketProtection& protection);

}  // namespace rankcast
