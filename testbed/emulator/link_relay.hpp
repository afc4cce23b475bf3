// One emulated link in front of one UDP server, for use without a scenario.
#pragma once

#include <map>

#include "testbed/emulator/reactor.hpp"
#include "testbed/link/queued_link.hpp"

namespace rankcast::testbed {

struct LinkRelayOptions {
  SocketAddress listen_address;
  SocketAddress server_address;
  LinkParameters parameters;
  uint64_t seed = 0;
};

/// All clients share the link. Like a NAT, the relay gives each client address its own port towards the
/// server.
class LinkRelay {
 public:
  LinkRelay(Reactor& reactor, const LinkRelayOptions& options);
  LinkRelay(const LinkRelay&) = delete;
  LinkRelay& operator=(const LinkRelay&) = delete;

  [[nodiscard]] const SocketAddress& get_listen_address() const {
    return reactor_->get_local_address(listen_socket_index_);
  }

 private:
  struct Session {
    SocketAddress client_address;
    uint16_t socket_index = 0;
    TimePoint expiry_time;
    std::array<TimePoint, 2> last_send_times{};  ///< By Direction.
  };

  struct RelayDirection {
    QueuedLink link;
    std::multimap<TimePoint, LinkPacket> packets_in_flight;

    [[nodiscard]] TimePoint get_next_event_time() const {
      return std::min(link.get_next_event_time(),
                      packets_in_flight.empty() ? kNoDeadline : packets_in_flight.begin()->first);
    }
  };

  void send_datagram(RelayDirection& direction, TimePoint now, uint32_t tag, ByteSpan datagram,
                     EcnCodepoint ecn);
  void receive_from_client(TimePoint now, const SocketAddress& source, ByteSpan datagram, EcnCodepoint ecn);
  void open_session(const SocketAddress& client_address);
  void deliver_packets(TimePoint now);
  void close_expired_sessions(TimePoint now);

  Reactor* reactor_;
  SocketAddress server_address_;
  uint16_t listen_socket_index_;
  RelayDirection downlink_;
  RelayDirection uplink_;
  std::map<uint32_t, Session> sessions_;  ///< By their tag, which is their packets' flow ID.
  std::map<SocketAddress, uint32_t> session_tags_;
  uint32_t next_tag_ = 0;
  Timer delivery_timer_{.callback = [this](TimePoint now) { deliver_packets(now); }};
  Timer expiry_timer_{.callback = [this](TimePoint now) { close_expired_sessions(now); }, .min_interval = 1s};
};

}  // namespace rankcast::testbed
