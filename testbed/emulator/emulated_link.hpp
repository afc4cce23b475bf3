// Both directions of one link, its NAT, its faults and its counters. Its owner attaches the downstream end.
#pragma once

#include "testbed/emulator/delay_line.hpp"
#include "testbed/emulator/port.hpp"
#include "testbed/record/meters.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// What the links and clients of one emulator thread share.
struct WorkerContext {
  Reactor reactor;
  TcpProxy tcp_proxy{reactor};  ///< For the upstream ends of links.
  PacketPools packet_pools;
  TimeSeries series;
  TimePoint time_zero = kNoDeadline;

  /// The result is negative during setup.
  [[nodiscard]] double get_time_s(TimePoint time) const { return to_seconds(time - time_zero); }
};

/// IP bytes, by Direction.
struct LinkTraffic {
  std::array<uint64_t, 2> bytes_sent{};
  std::array<uint64_t, 2> bytes_delivered{};
};

using PortFactory = std::function<std::unique_ptr<Port>(PortReceiver)>;

class EmulatedLink {
 public:
  /// The link schedules `timer` for each arrival, and its callback must deliver both directions.
  EmulatedLink(WorkerContext& context, const ScenarioLink& link, PortFactory make_upstream_port, Timer& timer,
               PortReceiver downstream_receiver);

  /// A link has a socket only while it is open.
  void open_link();
  void close_link() { upstream_port_.reset(); }

  /// Sends the packets of link `link_index` to `forward_packet` instead of its own queues. They must return
  /// to receive_routed_packet().
  void set_route(size_t link_index, QueuedLink::PacketReceiver forward_packet);
  void receive_routed_packet(LinkPacket&& packet);

  /// Applies to a link without a route.
  void set_rate_factor(double rate_factor);

  /// Reports the packets of the downstream host to `meter`.
  void set_meter(ClientMeter& meter, size_t interface_index);
  void clear_meter() { meter_ = nullptr; }

  void send_uplink(TimePoint now, ByteSpan datagram, EcnCodepoint ecn);
  void deliver_uplink(TimePoint now);

  /// Delivers the packets that arrive by `end_time`, each with its modelled arrival time.
  void deliver_downlink(TimePoint now, TimePoint end_time);
  [[nodiscard]] TimePoint get_next_downlink_time() const { return downlink_.get_next_arrival_time(); }
  [[nodiscard]] TimePoint get_next_uplink_time() const { return uplink_.get_next_arrival_time(); }

  /// Schedules the timer for the packets that are still in flight.
  void schedule_delivery();

  void apply_fault(const Fault& fault, Direction direction, bool is_revert);

  /// Starts the rate cycles and the traffic counters at the context's time 0.
  void start_measurement();

  /// Returns the traffic since the last call.
  LinkTraffic take_traffic();

 private:
  void send_datagram(Direction direction, TimePoint now, ByteSpan datagram, EcnCodepoint ecn);
  void schedule_arrival(Direction direction, TimePoint arrival_time, Duration queue_delay);
  DelayLine& get_line(Direction direction) { return direction == Direction::kDownlink ? downlink_ : uplink_; }
  LinkModel& get_model(Direction direction) { return get_line(direction).get_model(); }

  WorkerContext* context_;
  const LinkParameters* parameters_;
  PortFactory make_upstream_port_;
  Timer* timer_;
  PortReceiver downstream_receiver_;
  DelayLine downlink_;
  DelayLine uplink_;
  std::unique_ptr<Port> upstream_port_;
  QueuedLink::PacketReceiver forward_packet_;
  size_t link_index_ = 0;
  ClientMeter* meter_ = nullptr;
  size_t interface_index_ = 0;
  std::array<TimePoint, 2> last_send_times_{};  ///< By Direction. Kernel timestamps can decrease slightly.
  bool has_nat_;
  TimePoint nat_expiry_time_;
  LinkTraffic reported_traffic_;
};

/// A link whose downstream host is a process, which sends to get_address().
class ProcessLink {
 public:
  /// The link of a client also accepts TCP connections.
  ProcessLink(WorkerContext& context, const ScenarioLink& link, PortFactory make_upstream_port,
              HostRole downstream_role = HostRole::kRouter);

  [[nodiscard]] EmulatedLink& get_link() { return link_; }
  [[nodiscard]] const SocketAddress& get_address() const { return port_.get_local_address(); }

 private:
  Timer timer_;
  EmulatedLink link_;
  std::unique_ptr<TcpProxy> tcp_proxy_;
  SocketPort port_;
};

}  // namespace rankcast::testbed
