// A session between a client and a router over one TCP connection. The kernel retransmits, so every slice
// that is written counts as delivered. On a full link, StreamController limits it to one share. See
// journal/tcp-transport.md.
#pragma once

#include "congestion/stream_controller.hpp"
#include "face/feedback_writer.hpp"
#include "face/liveness_monitor.hpp"
#include "face/rtt_estimator.hpp"
#include "face/tcp/arrival_meter.hpp"
#include "face/tcp/probe_connection_policy.hpp"
#include "face/tcp/tcp_sender.hpp"

namespace rankcast {

class TcpTransport final : public Transport {
 public:
  /// `info.path` names the connection, and `info.min_rtt` is an estimate. The references outlive the
  /// transport.
  TcpTransport(TimePoint now, FaceContext& context, FaceId face_id, FaceInfo& info,
               TransportListener& listener);

  void handle_datagram(TimePoint now, ByteSpan datagram);
  void handle_event(ConnectionEvent::Kind kind);

  // TcpEndpoint owns the probe connection.
  ProbeConnectionPolicy& get_probe_policy() { return probe_policy_; }
  void handle_probe_datagram(TimePoint now, ByteSpan datagram);

  void send_frame(TimePoint now, ByteSpan frame, FrameUrgency urgency) override;
  void send_message(TimePoint now, MessageChannel channel, ByteSpan message, MessageUrgency urgency) override;
  void set_receive_rate_limit(std::optional<double> rate_pps) override {
    feedback_writer_.set_rate_limit(rate_pps);
  }
  void set_coupled_rate(double goodput_pps) override { controller_.set_coupled_rate(goodput_pps); }
  void set_background(bool is_background) override { controller_.set_background(is_background); }
  LinkEstimate get_link_estimate() override;
  void poll(TimePoint now, DatagramSink& sink) override;
  [[nodiscard]] TimePoint get_deadline() const override;
  [[nodiscard]] Duration get_slack() const override { return sender_.get_slack(); }
  void send_close(TimePoint now, DatagramSink& sink) override;
  [[nodiscard]] bool has_ended() const override { return has_ended_; }
  [[nodiscard]] size_t get_message_backlog() const override { return sender_.get_message_backlog(); }
  [[nodiscard]] size_t get_memory_bytes() const override;

 private:
  // These return false on a protocol violation.
  bool handle_packet(TimePoint now, const TcpFrame& frame);
  bool handle_packet(TimePoint now, const TcpMessage& message);
  bool handle_packet(TimePoint now, const TcpMessagePart& part);
  bool handle_packet(TimePoint now, const TcpPing& ping);
  bool handle_packet(TimePoint now, const TcpPong& pong);
  bool handle_packet(TimePoint now, const TcpData& data);
  static bool handle_packet(TimePoint /*now*/, const auto& /*ignored_packet*/) { return true; }

  void poll_liveness(TimePoint now);
  void send_ping(TimePoint now);
  void check_backlog(size_t size_bytes);
  void end_with_error(FaceDropReason reason);
  [[nodiscard]] TimePoint get_ping_time() const;
  [[nodiscard]] TimePoint get_client_expiry_time() const;

  FaceContext* context_;
  FaceId face_id_;
  FaceInfo* info_;
  TransportListener* listener_;
  TcpSender sender_;
  LivenessMonitor liveness_;
  RttEstimator rtt_;
  ArrivalMeter arrival_meter_;
  TcpPacketQueue deferred_frames_;  ///< Received before TransportListener::get_frame_resume_time().
  Bytes partial_message_;
  StreamController controller_;
  FeedbackWriter feedback_writer_;
  TimestampExpander timestamps_;
  ProbeConnectionPolicy probe_policy_;
  TimePoint last_ping_time_;
  bool is_receiving_ = false;  ///< A request was open at the last frame or slice.
  bool is_feedback_urgent_ = false;
  bool has_ended_ = false;
};

}  // namespace rankcast
