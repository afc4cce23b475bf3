// The parts of a UDP session that both its input (UdpTransport) and its output (ControlSender) use.
#pragma once

#include "face/liveness_monitor.hpp"
#include "face/udp/data_receiver.hpp"
#include "face/udp/data_sender.hpp"
#include "face/udp/reliable_streams.hpp"
#include "face/udp/repeat_policy.hpp"
#include "face/udp/uplink_estimator.hpp"

namespace rankcast {

struct UdpSessionState {
  UdpSessionState(TimePoint now, FaceContext& context, FaceInfo& info, SecureChannel channel,
                  TransportListener& listener);
  UdpSessionState(const UdpSessionState&) = delete;
  UdpSessionState& operator=(const UdpSessionState&) = delete;

  /// Ends the session if the stream's backlog exceeds its limit.
  void write_record(size_t stream, ByteSpan prefix, ByteSpan suffix = {});
  void end_with_error(FaceDropReason reason);

  [[nodiscard]] bool is_receiving_data() const { return receiver && receiver->is_sender_active(); }
  [[nodiscard]] bool is_data_flowing() const { return sender.has_queued_slices() || is_receiving_data(); }
  [[nodiscard]] uint64_t get_data_packet_count() const {
    return sender.get_next_sequence_number() + (receiver ? receiver->get_next_sequence_number() : 0);
  }
  [[nodiscard]] TimePoint get_tail_probe_time() const {
    return liveness.is_silent() ? kNoDeadline : sender.get_tail_probe_time(rtt.get_timeout());
  }

  PacketOutput output;
  LivenessMonitor liveness;
  RepeatPolicy repeats;
  std::unique_ptr<DataReceiver> receiver;  ///< Created on first use: a router never requests from a client.
  DataSender sender;
  RttEstimator rtt;
  UplinkEstimator uplink;
  ReliableStreams streams;
  bool has_ended = false;
};

}  // namespace rankcast
