#include "testbed/emulator/link_relay.hpp"

namespace rankcast::testbed {
namespace {

/// Keeps the relay within the usual limit of 1,024 descriptors.
constexpr size_t kMaxSessionCount = 1000;

}  // namespace

LinkRelay::LinkRelay(Reactor& reactor, const LinkRelayOptions& options)
    : reactor_(&reactor),
      server_address_(options.server_address),
      listen_socket_index_(
          reactor.open_socket(options.listen_address,
                              make_message_receiver(std::bind_front(&LinkRelay::receive_from_client, this)))),
      downlink_{.link = {options.parameters.downlink, 2 * options.seed}},
      uplink_{.link = {options.parameters.uplink, (2 * options.seed) + 1}} {
  reactor.limit_tick(kMinTick);
}

void LinkRelay::receive_from_client(TimePoint now, const SocketAddress& source, ByteSpan datagram,
                                    EcnCodepoint ecn) {
  reactor_->schedule_timer(expiry_timer_, now);
  if (!session_tags_.contains(source)) {
    if (sessions_.size() == kMaxSessionCount) {
      ++reactor_->get_counters().unintended_drop_count;
      return;
    }
    open_session(source);
  }
  const uint32_t tag = session_tags_.at(source);
  sessions_.at(tag).expiry_time = now + kNatTimeout;
  send_datagram(uplink_, now, tag, datagram, ecn);
}

void LinkRelay::send_datagram(RelayDirection& direction, TimePoint now, uint32_t tag, ByteSpan datagram,
                              EcnCodepoint ecn) {
  // Kernel timestamps can decrease slightly, which would reorder the session's packets.
  TimePoint& send_time = sessions_.at(tag).last_send_times[&direction == &uplink_ ? 1 : 0];
  send_time = std::max(send_time, now);
  direction.link.add_packet({.time = send_time,
                             .datagram = SharedBytes(datagram),
                             .ip_size_bytes = static_cast<uint32_t>(datagram.size() + kIpOverheadBytes),
                             .flow_id = tag,
                             .ecn = ecn});
  reactor_->schedule_timer(delivery_timer_, direction.get_next_event_time());
}

void LinkRelay::open_session(const SocketAddress& client_address) {
  const uint32_t tag = next_tag_++;
  const uint16_t socket_index =
      reactor_->open_socket({}, make_message_receiver([this, tag](TimePoint now, const SocketAddress& source,
                                                                  ByteSpan datagram, EcnCodepoint ecn) {
                              if (source != server_address_) return;
                              send_datagram(downlink_, now, tag, datagram, ecn);
                            }));
  sessions_[tag] = {.client_address = client_address, .socket_index = socket_index};
  session_tags_[client_address] = tag;
}

void LinkRelay::deliver_packets(TimePoint now) {
  for (RelayDirection* direction : {&uplink_, &downlink_}) {
    auto& packets = direction->packets_in_flight;
    direction->link.run_until(now, [&](LinkPacket packet) {
      const TimePoint arrival_time = packet.time;
      packets.emplace_hint(packets.end(), arrival_time, std::move(packet));
    });
    for (; !packets.empty() && packets.begin()->first <= now; packets.erase(packets.begin())) {
      const LinkPacket& packet = packets.begin()->second;
      const auto session = sessions_.find(packet.flow_id);
      if (session == sessions_.end()) continue;
      if (direction == &uplink_) {
        reactor_->send_datagram(session->second.socket_index, server_address_, packet.datagram.get_bytes(),
                                packet.ecn);
      } else {
        reactor_->send_datagram(listen_socket_index_, session->second.client_address,
                                packet.datagram.get_bytes(), packet.ecn);
      }
    }
    reactor_->schedule_timer(delivery_timer_, direction->get_next_event_time());
  }
}

void LinkRelay::close_expired_sessions(TimePoint now) {
  std::erase_if(sessions_, [&](const auto& entry) {
    const Session& session = entry.second;
    if (session.expiry_time > now) return false;
    reactor_->close_socket(session.socket_index);
    session_tags_.erase(session.client_address);
    return true;
  });
}

}  // namespace rankcast::testbed
