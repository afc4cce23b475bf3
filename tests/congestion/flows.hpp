// Endless transfers between two nodes, for tests of congestion control in virtual time.
#pragma once

#include <cmath>
#include <cstring>

#include "coding/generation.hpp"
#include "face/face_table.hpp"
#include "testbed/network/network.hpp"

namespace rankcast::testbed {

using ControllerFactory = decltype(ExperimentHooks::make_controller);

/// A real face table that answers every Interest. The network must use PayloadMode::kOmitted.
class FaceSender final : InterestHandler {
 public:
  explicit FaceSender(Network& network, Duration wall_clock_offset = {})
      : host_(network.add_host()),
        clock_(wall_clock_offset),
        faces_({.role = Role::kRouter,
                .identity = enroll_self({}, Role::kRouter),
                .random_seed = {1},
                .probe_clock = clock_,
                .hooks = {.payload_mode = PayloadMode::kOmitted}}) {
    faces_.set_interest_handler(*this);
    network.start_node(host_, faces_);
  }

  [[nodiscard]] HostId get_host() const { return host_; }

  /// Does what the Control packets between neighbors do.
  void follow_clock(const FaceSender& neighbor) {
    clock_.handle_neighbor_time(TimePoint{}, neighbor.clock_.get_time(TimePoint{}), 0ms);
  }

 private:
  void handle_interest(TimePoint /*now*/, FaceId face_id, RequestId request_id,
                       const Interest& /*interest*/) override {
    faces_.answer_interest(face_id, request_id, generation_);
  }
  void handle_cancel(TimePoint /*now*/, FaceId /*face_id*/, RequestId /*request_id*/,
                     const GenerationKey& /*key*/) override {}

  HostId host_;
  ProbeClock clock_;
  FaceTable faces_;
  std::shared_ptr<const Generation> generation_ =
      Generation::allocate(kGenerationBytes, PayloadMode::kOmitted);
};

/// Gives `node` a monotonic clock with a rate error.
class ScaledClockNode final : public Node {
 public:
  /// A `rate_error` of 0.1 makes the clock 10% fast.
  ScaledClockNode(Node& node, double rate_error) : node_(&node), rate_error_(rate_error) {}

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    node_->handle_datagram(to_node_time(now), path, datagram);
  }

  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    const TimePoint node_time = to_node_time(now);
    const TimePoint deadline = node_->poll(node_time, sink);
    if (deadline <= node_time) return now;
    if (deadline == kNoDeadline || rate_error_ == 0) return deadline;
    return now + from_seconds(to_seconds(deadline - node_time) / (1 + rate_error_)) + 2ns;
  }

 private:
  [[nodiscard]] TimePoint to_node_time(TimePoint now) const {
    return now + from_seconds(rate_error_ * to_seconds(now - kNetworkStartTime));
  }

  Node* node_;
  double rate_error_;
};

/// A real face table that keeps so many Interests open that its sender is never idle.
class FaceFlow final : FaceListener, SliceHandler {
 public:
  /// Without `shared_sender`, the flow has a sender of its own.
  FaceFlow(Network& network, const LinkParameters& parameters,
           const ControllerFactory& make_controller = make_congestion_controller,
           const FaceSender* shared_sender = nullptr, double clock_rate_error = 0)
      : sender_host_((shared_sender != nullptr ? *shared_sender : own_sender_.emplace(network)).get_host()),
        receiver_host_(network.add_host()),
        link_(network.add_link(receiver_host_, sender_host_, parameters)),
        receiver_({.random_seed = {2, static_cast<uint8_t>(link_)},
                   .hooks = {.payload_mode = PayloadMode::kOmitted, .make_controller = make_controller}}),
        receiver_node_(receiver_, clock_rate_error),
        face_id_(receiver_.open_face(network.get_uplink_path(link_))) {
    receiver_.add_listener(*this);
    receiver_.set_slice_handler(*this);
    network.start_node(receiver_host_, receiver_node_);
  }

  [[nodiscard]] LinkId get_link() const { return link_; }
  [[nodiscard]] HostId get_receiver_host() const { return receiver_host_; }
  /// Requires a session.
  void set_background(bool is_background) { receiver_.set_background(face_id_, is_background); }

  /// An idle flow sends no further Interests. Requires a session.
  void set_idle(bool is_idle) {
    is_idle_ = is_idle;
    send_interests();
  }

  [[nodiscard]] LinkEstimate get_estimate() const { return receiver_.get_link_estimate(face_id_); }

 private:
  void handle_face_up(TimePoint /*now*/, FaceId /*face_id*/) override {
    outstanding_count_ = 0;
    send_interests();
  }

  void handle_slice(TimePoint /*now*/, uint64_t /*tag*/, const ReceivedSlice& /*slice*/) override {
    --outstanding_count_;
    send_interests();
  }

  void send_interests() {
    const double horizon_s = 0.3 + (8 * to_seconds(receiver_.find_face(face_id_)->smoothed_rtt));
    Interest interest;
    interest.counts.fill(kGenerationSize);
    while (!is_idle_ && outstanding_count_ < 500 + (horizon_s * get_estimate().delivery_rate_pps) &&
           receiver_.send_interest(face_id_, interest, 0)) {
      outstanding_count_ += static_cast<double>(sum_counts(interest.counts));
    }
  }

  void handle_late_slice(FaceId /*face_id*/) override {}
  void handle_request_waiting(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_request_ready(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_nack(TimePoint /*now*/, uint64_t /*tag*/, const Nack& /*nack*/) override {}

  std::optional<FaceSender> own_sender_;
  HostId sender_host_;
  HostId receiver_host_;
  LinkId link_;
  FaceTable receiver_;
  ScaledClockNode receiver_node_;
  FaceId face_id_;
  double outstanding_count_ = 0;
  bool is_idle_ = false;
};

/// A model of TCP CUBIC's window. The receiver acknowledges each packet, and nothing is retransmitted.
class CubicFlow {
 public:
  CubicFlow(Network& network, const LinkParameters& parameters) {
    const HostId sender_host = network.add_host();
    receiver_host_ = network.add_host();
    link_ = network.add_link(receiver_host_, sender_host, parameters);
    receiver_.sender_path = network.get_uplink_path(link_);
    network.start_node(sender_host, sender_);
    network.start_node(receiver_host_, receiver_);
  }

  [[nodiscard]] LinkId get_link() const { return link_; }
  [[nodiscard]] HostId get_receiver_host() const { return receiver_host_; }

 private:
  static void send_number(DatagramSink& sink, const NetworkPath& path, size_t size_bytes, uint64_t number) {
    const MutableByteSpan datagram = sink.allocate_datagrams(path, size_bytes, 1);
    std::ranges::fill(datagram, 0);
    store_big_endian(datagram.data(), number, sizeof number);
  }

  struct Receiver final : Node {
    void handle_datagram(TimePoint /*now*/, const NetworkPath& /*path*/, ByteSpan datagram) override {
      unacknowledged_numbers.push_back(load_big_endian(datagram.data(), sizeof(uint64_t)));
    }

    TimePoint poll(TimePoint /*now*/, DatagramSink& sink) override {
      for (const uint64_t number : unacknowledged_numbers) {
        send_number(sink, sender_path, 24, number);
      }
      unacknowledged_numbers.clear();
      return kNoDeadline;
    }

    NetworkPath sender_path;
    std::vector<uint64_t> unacknowledged_numbers{0};  ///< Number 0 opens the connection.
  };

  struct Sender final : Node {
    void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
      receiver_path = path;
      const uint64_t number = load_big_endian(datagram.data(), sizeof number);
      if (number > acknowledged_number + 1 && acknowledged_number >= recovery_number) {
        recovery_number = sent_number;
        loss_time = now;
        window_at_loss = window;
        reno_window = window = std::max(2.0, 0.7 * window);
      } else if (recovery_number == 0) {
        ++window;
      } else {
        reno_window += 0.53 / window;
        const double time_s = to_seconds(now - loss_time) - std::cbrt(window_at_loss * 0.3 / 0.4);
        window = std::max(reno_window, window_at_loss + (0.4 * time_s * time_s * time_s));
      }
      acknowledged_number = number;
      timeout_time = now + 1s;
    }

    TimePoint poll(TimePoint now, DatagramSink& sink) override {
      while (receiver_path &&
             (static_cast<double>(sent_number - acknowledged_number) < window || now >= timeout_time)) {
        send_number(sink, *receiver_path, 1472, ++sent_number);
        timeout_time = now + 1s;
      }
      return timeout_time;
    }

    std::optional<NetworkPath> receiver_path;
    uint64_t sent_number = 0;
    uint64_t acknowledged_number = 0;
    uint64_t recovery_number = 0;
    double window = 10;
    double reno_window = 0;
    double window_at_loss = 0;
    TimePoint loss_time;
    TimePoint timeout_time = kNoDeadline;
  };

  HostId receiver_host_{};
  LinkId link_{};
  Sender sender_;
  Receiver receiver_;
};

}  // namespace rankcast::testbed
