// The Transport over datagrams. It hands each arriving packet to the part that it concerns, and polls the
// parts.
#pragma once

#include "face/secure/path_validator.hpp"
#include "face/udp/control_sender.hpp"

namespace rankcast {

class UdpTransport final : public Transport {
 public:
  /// All references outlive the transport.
  UdpTransport(TimePoint now, FaceContext& context, FaceId face_id, FaceInfo& info, SecureChannel channel,
               Duration handshake_rtt, TransportListener& listener);

  /// Returns when the transport must be polled because of this packet.
  TimePoint handle_data_packet(TimePoint now, ByteSpan datagram, EcnCodepoint ecn,
                               std::optional<uint64_t> verified_number);
  void handle_control_packet(TimePoint now, const NetworkPath& path, ByteSpan datagram);

  /// Handles the reply to one of the session's Hellos.
  void handle_challenge(TimePoint now, Duration rtt);
  void set_uplink_estimator(const UplinkEstimator& estimator) { state_.uplink = estimator; }
  SecureChannel& get_channel() { return state_.output.channel; }

  /// Returns nullopt if this session has never requested Data.
  [[nodiscard]] std::optional<uint64_t> get_next_receive_sequence_number() const {
    return state_.receiver ? std::optional(state_.receiver->get_next_sequence_number()) : std::nullopt;
  }

  void prefetch_runs() const { state_.sender.prefetch_runs(); }

  void send_frame(TimePoint now, ByteSpan frame, FrameUrgency urgency) override;
  void send_message(TimePoint now, MessageChannel channel, ByteSpan message, MessageUrgency urgency) override;
  void set_receive_rate_limit(std::optional<double> rate_pps) override {
    get_receiver().set_rate_limit(rate_pps);
  }
  void set_coupled_rate(double goodput_pps) override { get_receiver().set_coupled_rate(goodput_pps); }
  void set_background(bool is_background) override {
    get_receiver().get_controller().set_background(is_background);
  }
  void resume_at_rate(double goodput_pps) override {
    get_receiver().get_controller().resume_at_rate(goodput_pps);
  }
  LinkEstimate get_link_estimate() override { return get_receiver().get_link_estimate(); }
  void poll(TimePoint now, DatagramSink& sink) override;
  [[nodiscard]] TimePoint get_deadline() const override;
  [[nodiscard]] Duration get_slack() const override;
  void send_close(TimePoint now, DatagramSink& sink) override { control_.send_close(now, sink); }
  [[nodiscard]] bool has_ended() const override { return state_.has_ended; }
  [[nodiscard]] size_t get_message_backlog() const override {
    return state_.streams.get_backlog_bytes(kMessageStream);
  }
  [[nodiscard]] size_t get_memory_bytes() const override {
    return state_.sender.get_memory_bytes() + state_.streams.get_memory_bytes();
  }

 private:
  DataReceiver& get_receiver();
  void handle_sender_status(TimePoint now, const ControlPacket& packet);
  void count_received_bytes(size_t size_bytes);
  void record_response(TimePoint now);
  void add_rtt_sample(TimePoint now, Duration rtt);
  bool handle_stream_section(TimePoint now, size_t stream, const StreamSection& section);
  bool handle_frame(TimePoint now, ByteSpan frame);
  void poll_liveness(TimePoint now);
  void send_burst(TimePoint now, DatagramSink& sink);
  [[nodiscard]] TimePoint get_liveness_time() const;

  FaceContext* context_;
  FaceId face_id_;
  FaceInfo* info_;
  TransportListener* listener_;
  UdpSessionState state_;
  ControlSender control_{state_};
  PathValidator path_validator_;
  uint64_t fetch_start_packet_count_ = 0;
};

}  // namespace rankcast
