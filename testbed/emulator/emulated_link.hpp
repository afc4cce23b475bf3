// The ends of one link, with its NAT, its faults and its counters. Its owner attaches the downstream end. If
// the ends are in different shards, each shard has an object, and uses one end of it.
#pragma once

#include "testbed/emulator/port.hpp"
#include "testbed/link/queued_link.hpp"
#include "testbed/record/meters.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// What the links and clients of one emulator thread share.
struct WorkerContext {
  Reactor reactor;
  TcpProxy tcp_proxy{reactor};  ///< For the upstream ends of links.
  TimeSeries series;
  TimePoint time_zero = kNoDeadline;

  /// The result is negative during setup.
  [[nodiscard]] double get_time_s(TimePoint time) const { return to_seconds(time - time_zero); }
};

/// IP bytes, by Direction. The end that sends counts `bytes_sent`, and the other end `bytes_delivered`.
struct LinkTraffic {
  std::array<uint64_t, 2> bytes_sent{};
  std::array<uint64_t, 2> bytes_delivered{};
};

using PortFactory = std::function<std::unique_ptr<Port>(MessageReceiver)>;

struct EmulatedLinkOptions {
  size_t link_index = 0;
  bool has_hops = false;

  /// Takes the sent packets, and passes them to EmulatedLink::receive_packet() of the other end. It may be
  /// empty if the link has no hops and both ends are local.
  QueuedLink::PacketReceiver forward_packet;

  /// Opens the upstream end for its first packet.
  PortFactory make_upstream_port;

  /// Like a mapping of a NAT, the upstream end closes after this time without a packet. The second applies
  /// while all its packets have been within half of that time.
  std::optional<Duration> idle_timeout;
  std::optional<Duration> initial_idle_timeout;
};

/// Shortens the reactor's tick to what the link needs.
void limit_tick(Reactor& reactor, const LinkParameters& parameters);

class EmulatedLink {
 public:
  EmulatedLink(WorkerContext& context, const ScenarioLink& link, EmulatedLinkOptions options);
  EmulatedLink(const EmulatedLink&) = delete;
  EmulatedLink& operator=(const EmulatedLink&) = delete;

  /// The link puts each packet for the downstream end into `arrivals`, with `tag`, and schedules `timer` for
  /// it.
  void attach_downstream_end(ArrivalQueue& arrivals, Timer& timer, uint64_t tag = 0);

  /// Closes the socket of the upstream end for good.
  void close_link();

  /// Applies to a link without hops.
  void set_rate_factor(double rate_factor);

  /// Reports the packets of the downstream host to `meter`.
  void set_meter(ClientMeter& meter, size_t interface_index);
  void clear_meter() { meter_ = nullptr; }

  /// Sends the datagrams of `datagram_bytes` each that `bytes` consists of. The last can be shorter.
  void send_uplink(TimePoint now, const SharedBytes& bytes, size_t datagram_bytes, EcnCodepoint ecn);

  /// Takes a packet that has crossed the link's hops, if it has any.
  void receive_packet(LinkPacket&& packet);

  /// Counts a packet that the downstream end takes from its queue at `now`. Returns false if the NAT drops
  /// it.
  bool accept_downlink_packet(TimePoint now, const LinkPacket& packet);

  /// Sends the packets that have arrived at the upstream end. The link's own timer calls it.
  void deliver_uplink(TimePoint now);

  void apply_fault(const Fault& fault, Direction direction, bool is_revert);

  /// Starts the rate cycles and the traffic counters at the context's time 0.
  void start_measurement();

  /// Returns the traffic since the last call.
  LinkTraffic take_traffic() { return std::exchange(traffic_, {}); }

 private:
  void send_datagrams(Direction direction, TimePoint now, const SharedBytes& bytes, size_t datagram_bytes,
                      EcnCodepoint ecn);
  void transmit_packet(LinkModel& model, LinkPacket&& packet);
  void send_downlink(TimePoint now, const ReceivedMessage& message);
  void close_idle_port(TimePoint now);
  LinkModel& get_model(Direction direction) { return models_[static_cast<size_t>(direction)]; }

  WorkerContext* context_;
  EmulatedLinkOptions options_;
  bool has_nat_;
  bool is_udp_blocked_;
  bool is_closed_ = false;
  std::array<size_t, 2> mtu_bytes_;             ///< By Direction, without faults.
  std::array<TimePoint, 2> last_send_times_{};  ///< By Direction. Kernel timestamps can decrease slightly.
  TimePoint last_upstream_time_;                ///< Of the last packet at the upstream end.
  TimePoint upstream_open_time_;
  TimePoint nat_expiry_time_;
  LinkTraffic traffic_;
  ClientMeter* meter_ = nullptr;
  size_t interface_index_ = 0;
  ArrivalQueue* downlink_arrivals_ = nullptr;
  Timer* downlink_timer_ = nullptr;
  uint64_t downlink_tag_ = 0;
  ArrivalQueue uplink_arrivals_;
  Timer uplink_timer_;
  Timer idle_timer_;  ///< Separate, because each earlier deadline of a timer leaves an entry in the reactor.
  std::unique_ptr<Port> upstream_port_;
  std::array<LinkModel, 2> models_;  ///< By Direction.
};

/// The downstream end of a link whose downstream host is a process, which sends to get_address().
class ProcessEnd {
 public:
  /// The link of a client also accepts TCP connections.
  ProcessEnd(Reactor& reactor, EmulatedLink& link, HostRole downstream_role);

  [[nodiscard]] const SocketAddress& get_address() const { return port_.get_local_address(); }

 private:
  Timer timer_;
  ArrivalQueue arrivals_;
  std::unique_ptr<TcpProxy> tcp_proxy_;
  SocketPort port_;
};

}  // namespace rankcast::testbed
